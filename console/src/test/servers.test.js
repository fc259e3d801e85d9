import assert from 'node:assert/strict';
import { findRow, saveScreenshots, waitForText } from './browser.js';
import { startSuite } from './suite.js';

const server = {
  name: 'db',
  driver: 'order-entry',
  hosts: { north: 'north-3' },
  disks: [{ name: 'data', size: '1GiB' }],
};
const { cluster, testPage } = await startSuite([{ name: 'orders', servers: [server] }, { name: 'billing' }]);

testPage('names a managed server whose host does not answer', 'groups?id=orders', async (page) => {
  await waitForText(page, 'Running servers');
  await cluster.runLocalCommand('node', 'kill', 'north-3');
  await waitForText(page, 'Server db may not be running on north-3:');

  await cluster.runLocalCommand('node', 'start', 'north-3');
  await page.getByText('Server db ').waitFor({ state: 'detached' });
});

testPage('refuses to migrate a process, and restarts it on another node', 'groups?id=orders', async (page) => {
  await submitChange(page, 'Migrate', 'north-2');
  await waitForText(page, 'only a virtual machine can be migrated');
  assert.match(await page.getByRole('dialog').locator('.notice').innerText(), /^Refused/);
  await page.getByRole('button', { name: 'Close' }).click();

  await submitChange(page, 'Restart', 'north-2');

  await page.getByRole('row', { name: /order-entry north-2 Running Restart on north-2/ }).scrollIntoViewIfNeeded();
  await saveScreenshots(page, 'servers');
  await page.getByRole('button', { name: 'Logs' }).click();
  await page.getByRole('dialog').locator('pre').waitFor();
});

testPage('lists a server’s restart in its group’s audit trail', 'audit?group=orders', async (page) => {
  await findRow(page, 'create').first().waitFor();

  assert.match(await page.locator('tbody').innerText(), /groups\/orders\/servers\/db · action: restart/);
});

testPage('declares and cancels a handover', 'groups?id=billing', async (page) => {
  await submitChange(page, 'Hand over', 'north-2');
  await waitForText(page, 'Handover to north-2 pending');

  await submitChange(page, 'Cancel handover');

  await waitForText(page, 'Handover to north-2 cancelled');
});

testPage('draws the lag, and keeps a breach after it has ended', 'groups?id=ledger', async (page) => {
  await cluster.createGroups([{ name: 'ledger', rpo: '1s' }]);
  await cluster.runJob('north', 'pause_mirror', ['ledger']);
  await cluster.writeDisks([{ region: 'north', group: 'ledger', byteCount: 4096 }]);
  await waitForText(page, 'Breach in north at');
  await cluster.runJob('north', 'resume_mirror', ['ledger']);
  await cluster.runCommand('group', 'wait', 'ledger', '--for', 'protected');

  await page.reload();

  await page.getByRole('list', { name: 'Breaches' }).getByText(': paused').scrollIntoViewIfNeeded();
  assert.notEqual(await page.locator('.lag-chart .breach').count(), 0);
  await saveScreenshots(page, 'lag');
});

testPage('gives a group’s first point no fork time', 'groups?id=archive', async (page) => {
  await cluster.createGroups([{ name: 'archive', recovery_points: [{ every: '5s', keep: '1h' }] }]);
  const timeline = page.getByRole('region', { name: 'Recovery points in north' });
  await timeline.getByLabel('Recovery point', { exact: true }).selectOption({ index: 1 });

  await timeline.getByRole('link').click();

  assert.match(await page.getByRole('region', { name: 'Label' }).innerText(), /Fork \(UTC\)\s*–.*Diverged\s*0 B/s);
});

testPage('names a failed dependency, and overrides it', 'groups?id=web', async (page) => {
  const brokenServer = { ...server, disks: [] };
  const storage = { name: 'storage', disks: server.disks };
  // The order-entry server exits if it has no disk, so the apply fails after it has created the groups.
  await assert.rejects(
    cluster.createGroups([
      { name: 'directory', servers: [brokenServer, storage] },
      { name: 'web', start_after: ['directory'], servers: [server] },
    ]),
  );
  await waitForText(page, 'Server db is blocked by a dependency on north-3:');
  await waitForText(page, 'start_after directory: server db on north-3: crashed');

  await page.getByRole('button', { name: 'Start anyway…' }).click();
  await page.getByRole('dialog').getByRole('button', { name: 'Start servers' }).click();

  await page.getByRole('row', { name: /order-entry north-3 Running/ }).waitFor();
});

/** @param {import('playwright-core').Page} page @param {string} label @param {string} [node] */
async function submitChange(page, label, node) {
  await page.getByRole('button', { name: `${label}…` }).click();
  if (node) {
    await page.getByRole('dialog').getByRole('combobox').selectOption(node);
  }
  await page.getByRole('dialog').getByRole('button', { name: label }).click();
}
