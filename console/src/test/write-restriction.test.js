import assert from 'node:assert/strict';
import { saveScreenshots, waitForText } from './browser.js';
import { startSuite } from './suite.js';

const { cluster, openTab, testPage } = await startSuite([
  { name: 'ledger', rpo: '5s', rpo_policy: 'strict' },
  { name: 'orders', rpo: '5s' },
]);

/** @param {string[]} names */
function writeBlock(...names) {
  return cluster.writeDisks(names.map((group) => ({ region: 'north', group, byteCount: 4096 })));
}

async function scrapeNorth() {
  const headers = { authorization: `Bearer ${cluster.operatorToken}` };
  const scrapes = cluster
    .listNodes('north')
    .map(async (node) => (await fetch(`${node.api_url}/metrics`, { headers })).text());
  return (await Promise.all(scrapes)).join('');
}

testPage('names the held groups in a command that releases their writes', '', async (page) => {
  await cluster.runLocalCommand('link', 'cut');
  await writeBlock('orders', 'ledger');
  await waitForText(page, 'Writes are held in 1 group.');
  await waitForText(page, 'The RPO of 1 group is suspended by a cut between the regions.');
  assert.deepEqual((await cluster.runCommand('status')).suspended_groups, { cut: ['orders'] });
  await saveScreenshots(page, 'rpo-suspension');
  const heldWrite = writeBlock('ledger');
  const groupPage = await openTab('groups?id=ledger');
  await waitForText(groupPage, 'custody mirror pause ledger');
  const notice = page.getByRole('alert').filter({ hasText: 'Writes are held' });
  const command = await notice.locator('code').innerText();
  assert.equal(command, 'custody mirror pause ledger');
  assert.deepEqual((await cluster.runCommand('status')).held_groups, ['ledger']);
  assert.match(await scrapeNorth(), /^custody_write_restricted_groups\{group="ledger",.*restriction="held"} 1/m);

  await cluster.runCommand(...command.split(' ').slice(1), '--yes');

  await heldWrite;
  await notice.waitFor({ state: 'hidden' });
});
