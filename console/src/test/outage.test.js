// What the console states while more and more nodes fail. Each test continues from the previous one's failures.
import assert from 'node:assert/strict';
import { findButton, findRow, listSuccessTexts, openSection, saveScreenshots, waitForText } from './browser.js';
import { startSuite } from './suite.js';

const { cluster, testPage } = await startSuite([
  { name: 'orders', active_region: 'south' },
  { name: 'billing', active_region: 'south' },
]);

testPage('reports no protection and no empty list while neither region answers', 'overview', async (page) => {
  await waitForText(page, '2 of 2 groups are protected');
  await page.context().setOffline(true);
  await waitForText(page, 'north is unreachable.');
  await waitForText(page, 'south is unreachable.');
  assert.equal(await page.locator('.headline').innerText(), 'The state of the groups is unknown');
  assert.deepEqual(await listSuccessTexts(page), []);
  await saveScreenshots(page, 'overview-unknown');
  await openSection(page, 'Groups');
  await findRow(page, 'orders')
    .filter({ hasText: /Unknown.*Last seen active, epoch 2/ })
    .waitFor();
  assert.deepEqual(await listSuccessTexts(page), []);
  const nounBySection = { 'Split-brain': 'split', Jobs: 'job', Backups: 'matching backup', Audit: 'matching event' };
  for (const [section, noun] of Object.entries(nounBySection)) {
    await openSection(page, section);
    await waitForText(page, `No ${noun} is known, but there is no complete answer from north or south.`);
  }
});

testPage(
  'stops reporting protection once the answers have expired, although no query has failed',
  'overview',
  async (page) => {
    await page.clock.install();
    await page.reload();
    await waitForText(page, '2 of 2 groups are protected');
    // A hidden tab sends no queries.
    await page.evaluate(() => Object.defineProperty(document, 'hidden', { value: true }));
    await page.clock.fastForward('01:00');
    await waitForText(page, 'The state of the groups is unknown');
  },
);

testPage('shows a lost ZooKeeper member, and no cached state once the quorum is lost', 'overview', async (page) => {
  await cluster.runJob('north', 'takeover', ['orders'], { force: true });
  const { results } = await cluster.runJob('south', 'resync', ['orders']);
  // The next test needs a backup that only south stores.
  await cluster.deleteSecondCopy(/** @type {string} */ (results[0].backup_id), 'north');
  // The tab stays on the last node, whose cache still lists south-2 as up.
  await page.route(`${cluster.listNodes('south')[1].api_url}/**`, (route) => route.abort());
  await cluster.killNodes('south-3');
  let overviewText = '';
  while (!overviewText.includes('2 of 3 nodes up')) {
    await waitForText(page, '2 of 3 nodes up');
    overviewText = await page.locator('main').innerText();
  }
  assert.match(overviewText, /ZooKeeper members serving in south: .*south-3 is unreachable/);
  // If south-3 was the leader, the other members elect first.
  await waitForText(page, 'Only 2 of 3 ZooKeeper members serving in south: south-3 is unreachable');
  await waitForText(page, 'One more failure ends the quorum');
  await openSection(page, 'Nodes');
  await findRow(page, 'south-2').filter({ hasText: 'Up' }).waitFor();
  await cluster.killNodes('south-2');
  await findRow(page, 'south-2').filter({ hasText: 'Unknown' }).waitFor();
  await waitForText(page, /south has no ZooKeeper quorum\. .* from a cache that is \d+ s old/);
  await waitForText(page, /south: stale/);
  await saveScreenshots(page, 'nodes-no-quorum');
  await page.reload();
  await waitForText(page, 'south has no ZooKeeper quorum.');
});

testPage('does not deny the backups of a dead region', 'groups?id=orders', async (page) => {
  await cluster.killNodes('south-1');
  await waitForText(page, 'south is unreachable.');
  assert.equal(await page.getByText('The group has no backup.').count(), 0);
  await waitForText(page, 'No backup is known, but there is no complete answer from south.');
});

testPage('states no rate and no lag of a group that is active in a dead region', 'groups', async (page) => {
  const row = findRow(page, 'billing');
  await waitForText(page, 'south is unreachable.');

  assert.doesNotMatch(await row.innerText(), /B\/s/);

  await row.getByRole('link', { name: 'billing' }).click();
  const card = page.getByRole('region', { name: 'Lag', exact: true });
  await waitForText(card, 'The record of south is missing or outdated');
  assert.doesNotMatch(await card.innerText(), /write: 0 s/);
});

testPage('skips a group that is already active in a takeover', 'groups', async (page) => {
  const readEpoch = async () => (await cluster.callApi('north', '/groups/orders')).group.status.epoch;
  const epoch = await readEpoch();
  await page.getByLabel('Select all 2 matching').check();
  await findButton(page, 'Take over in north…').click();
  await page.getByLabel('Type north to confirm').fill('north');

  await findButton(page, 'Take over in north').click();

  const outcome = page.getByLabel('Outcome', { exact: true });
  await waitForText(outcome, /^Done/);
  assert.equal(await readEpoch(), epoch);
  await waitForText(outcome, 'skipped, because orders is already active in north');
});

testPage(
  'states neither the custody of a dead region nor a lag after a takeover',
  'groups?id=billing',
  async (page) => {
    await waitForText(page.getByRole('region', { name: 'north', exact: true }), 'Active, epoch 3');
    assert.equal(await page.getByText('Both regions hold custody').count(), 0);
    await waitForText(page, 'Possibly split');
    await waitForText(page, /Lag\s*Unknown/);
    await saveScreenshots(page, 'group-possibly-split');
    await openSection(page, 'Overview');
    await waitForText(page, /groups (is|are) possibly split/);
    await waitForText(page, /Oldest unmirrored write\s*(Unknown|At least)/);
  },
);
