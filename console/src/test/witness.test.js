import { waitForText } from './browser.js';
import { startSuite } from './suite.js';

const { cluster, testPage } = await startSuite([{ name: 'ledger', on_isolation: 'hold' }], '--witness');

testPage('shows a region without a lease, and its held groups', '', async (page) => {
  await page.getByText('Witness reached').nth(1).waitFor();

  await cluster.runLocalCommand('witness', 'cut', '--region', 'north');
  await cluster.runLocalCommand('link', 'cut');

  await waitForText(page, 'north has no lease at the witness');
  await waitForText(page, 'Writes are held without a lease in 1 group.');
});
