import { waitForText } from './browser.js';
import { startSuite } from './suite.js';

const server = {
  name: 'db',
  driver: 'order-entry',
  hosts: { north: 'north-3' },
  disks: [{ name: 'data', size: '1GiB' }],
};
const { cluster, testPage } = await startSuite([{ name: 'orders', servers: [server] }]);

testPage('names a managed server whose host does not answer', 'groups?id=orders', async (page) => {
  await waitForText(page, 'Running servers');
  await cluster.runLocalCommand('node', 'kill', 'north-3');
  await waitForText(page, 'Server db may not be running on north-3:');

  await cluster.runLocalCommand('node', 'start', 'north-3');
  await page.getByText('Server db ').waitFor({ state: 'detached' });
});
