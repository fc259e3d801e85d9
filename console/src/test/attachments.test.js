import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { findRow, saveScreenshots, waitForText } from './browser.js';
import { startSuite } from './suite.js';

const { cluster, testPage } = await startSuite([{ name: 'orders' }, { name: 'billing' }]);

testPage('names a stale client, and clears its entry', 'groups?id=billing', async (page) => {
  const client = spawn('qemu-io', ['-f', 'raw', `${cluster.listNodes('north')[0].nbd_url}/billing/data`]);
  try {
    await waitForText(page, 'Clients without @EPOCH are connected or may reconnect in north');
  } finally {
    client.kill();
  }
  await waitForText(page, 'No connection is open, but the clients named above may reconnect.');
  await cluster.runJob('north', 'failover', ['billing']);
  await waitForText(page, 'Stale clients may remain in north');
  await saveScreenshots(page, 'stale-clients');

  await page.getByRole('button', { name: 'Clear entries…' }).click();
  await page
    .getByRole('dialog')
    .getByText(/cleared in north: 127\.0\.0\.1:\d+ \(disk data\)/)
    .waitFor();
  await page.getByRole('dialog').getByRole('textbox').fill('stopped');
  await page.getByRole('dialog').getByRole('button', { name: 'Clear entries' }).click();

  await waitForText(page, 'No client is attached.');
});

testPage('lists attached clients, and names a node that does not answer', 'groups?id=orders', async (page) => {
  await waitForText(page, 'No client is attached.');
  const gateway = cluster.listNodes('north')[2];

  const client = spawn('qemu-io', ['-f', 'raw', `${gateway.nbd_url}/orders/data@1`]);
  try {
    const row = await findRow(page, 'orders/data@1').innerText();
    assert.match(row, /north\s+north-3\s+127\.0\.0\.1:\d+\s+Read-write\s+Unmanaged/);
    await findRow(page, 'orders/data@1').scrollIntoViewIfNeeded();
    await saveScreenshots(page, 'attachments');
  } finally {
    client.kill();
  }
  await waitForText(page, 'No client is attached.');

  await cluster.runLocalCommand('node', 'kill', gateway.name);
  await waitForText(page, 'No answer from north-3.');
  assert.equal(await page.getByText('No client is attached.').count(), 0);
});
