import assert from 'node:assert/strict';
import { findButton, findRow, saveScreenshots, waitForText } from './browser.js';
import { startSuite } from './suite.js';

const { cluster, testPage } = await startSuite([{ name: 'billing' }, { name: 'orders' }]);

testPage('lists the groups that lack a copy until their node has caught up', 'overview', async (page) => {
  await waitForText(page, '2 of 2 groups are protected');

  await cluster.killNodes('north-3');

  await waitForText(page, '2 groups with 2 of 3 copies in sync in north: billing, orders');
  await saveScreenshots(page, 'overview-missing-replicas');
  assert.deepEqual(
    (await cluster.runCommand('status')).regions.north.missing_replicas,
    ['billing', 'orders'].map((group) => ({ group, in_sync_count: 2, out_of_sync_nodes: ['north-3'], repairs: [] })),
  );
  await page.getByRole('link', { name: 'List the missing replicas' }).click();
  const row = findRow(page, 'orders').filter({ hasText: 'north-3' });
  await row.waitFor();
  await saveScreenshots(page, 'nodes-missing-replicas');

  await cluster.runLocalCommand('node', 'start', 'north-3');

  await row.waitFor({ state: 'hidden' });
});

testPage('shows the bandwidth of each group', 'groups', async (page) => {
  await findButton(page, 'Bandwidth').click();
  await cluster.writeDisks([{ region: 'north', group: 'orders', byteCount: 1 << 20 }]);

  await waitForText(findRow(page, 'orders'), 'KiB/s');
  await waitForText(findRow(page, 'billing'), '0 B/s');
  await saveScreenshots(page, 'groups-rates');
});

testPage('tells a refused maintenance from an unconfirmed one', 'nodes', async (page) => {
  const notice = page.getByRole('dialog').locator('.notice');
  let unansweredCount = 0;
  await page.route('**/maintenance?*', (route) =>
    unansweredCount-- > 0
      ? route.abort()
      : route.fulfill({
          status: 403,
          headers: { 'Access-Control-Allow-Origin': '*' },
          json: { error: 'forbidden', message: `refusal ${unansweredCount}` },
        }),
  );
  await findRow(page, 'south-2').getByRole('button').click();

  await findButton(page, 'Start maintenance').click();
  assert.match(await notice.innerText(), /^Refused/);

  unansweredCount = 2;
  await findButton(page, 'Start maintenance').click();
  await waitForText(notice, 'The region did not confirm the change.');
});

testPage('shows the space of a node, and starts and ends its maintenance', 'nodes', async (page) => {
  const readEndTimes = async () => (await cluster.runCommand('status')).regions.south.maintenance_end_millis_by_node;
  const row = findRow(page, 'south-2');
  assert.match(await row.innerText(), /\d [KMGT]iB\s+[\d.]+ [KMGT]iB/);
  const startMillis = Date.now();

  await row.getByRole('button').click();
  await page.getByLabel('Hours from now').fill('3');
  await saveScreenshots(page, 'nodes-maintenance-dialog');
  await findButton(page, 'Start maintenance').click();

  await waitForText(row, 'Until');
  await saveScreenshots(page, 'nodes-maintenance');
  assert.equal(Math.round(((await readEndTimes())['south-2'] - startMillis) / 3_600_000), 3);

  await row.getByRole('button').click();
  await findButton(page, 'End maintenance').click();

  await waitForText(row, 'Start…');
  assert.deepEqual(await readEndTimes(), {});
});
