// What dialogs, the history and the audit trail state about changes.
import assert from 'node:assert/strict';
import { findButton, findRow, listSuccessTexts, openSection, saveScreenshots, waitForText } from './browser.js';
import { startSuite } from './suite.js';

/** @import { Page } from 'playwright-core' */

const FLEET_NAMES = ['fleet-1', 'fleet-2', 'fleet-3', 'fleet-4', 'fleet-5'];
const BACKUP_OWNERS = ['held', 'partial', 'restored'];

const { cluster, testPage } = await startSuite([...FLEET_NAMES, ...BACKUP_OWNERS].map((name) => ({ name })));

/** Returns the text that explains the dialog's disabled submit button. @param {Page} page */
async function readBlocker(page) {
  const id = await page.locator('dialog [type=submit]:disabled').getAttribute('aria-describedby');
  return id && page.locator(`#${id}`).textContent();
}

/** Fails every request to south, and discards the page's last answers. @param {Page} page */
async function reloadWithoutSouth(page) {
  for (const node of cluster.listNodes('south')) {
    await page.route(`${node.api_url}/**`, (route) => route.abort());
  }
  await page.reload();
}

testPage('does not report a failover of one of five selected groups as done', 'groups', async (page) => {
  await cluster.runJob('north', 'pause_mirror', FLEET_NAMES.slice(1));
  await page.getByLabel('Filter').fill('fleet');
  await page.getByLabel('Select all 5 matching').click();
  await findButton(page, 'Fail over to south…').click();
  await page.getByLabel('Type south to confirm').fill('south');
  await findButton(page, 'Fail over to south').click();
  await waitForText(page, /^Done/);
  assert.equal(await page.locator('.notice.good').count(), 0);
  await waitForText(page, 'Done for only 1 of 5 groups');
  assert.equal(await findRow(page, 'mirroring is paused').count(), 4);
  await saveScreenshots(page, 'failover-partial');
  await openSection(page, 'Jobs');
  await findRow(page, '4 refused').waitFor();
  await findRow(page, 'north → south').waitFor();
});

testPage('explains why a dialog cannot be submitted, and checks again', 'groups', async (page) => {
  await page.getByLabel('Select fleet-2').click();
  await findButton(page, 'Fail over to south…').click();
  await page.getByLabel('Type south to confirm').fill('South');
  await waitForText(page, '1 group would be refused');
  assert.equal(await readBlocker(page), 'north would accept this for no group.');
  await saveScreenshots(page, 'dialog-blocked');
  await cluster.runJob('north', 'resume_mirror', ['fleet-2']);
  await cluster.runCommand('group', 'wait', 'fleet-2', '--for', 'protected');
  await findButton(page, 'Check again').click();
  await waitForText(page, 'north would accept this for 1 group.');
  assert.equal(await readBlocker(page), 'Enter exactly “south” above.');
});

testPage('names a selected group that a failover skips', 'groups', async (page) => {
  await page.getByLabel('Select fleet-1').click();
  await page.getByLabel('Select fleet-2').click();
  await findButton(page, 'Fail over to south…').click();
  await page.getByLabel('Type south to confirm').fill('south');
  await findButton(page, 'Fail over to south').click();
  await waitForText(page, /^Done/);
  assert.equal(await page.locator('.notice.good').count(), 0);
  const outcome = page.getByLabel('Outcome', { exact: true });
  await waitForText(outcome, 'Done for only 1 of 2 groups');
  await waitForText(outcome, 'skipped, because north is already the standby of fleet-1');
});

for (const [group, region, label] of [
  ['fleet-4', 'south', 'Take over in south'],
  ['fleet-5', 'north', 'Fail over to south'],
]) {
  testPage(`refuses "${label}" for a group whose custody changes under the dialog`, 'groups', async (page) => {
    await cluster.runJob('north', 'resume_mirror', [group]);
    await cluster.runCommand('group', 'wait', group, '--for', 'protected');
    if (region === 'south') {
      await cluster.runJob('north', 'release', [group]);
    }
    await page.getByLabel(`Select ${group}`).click();
    await findButton(page, `${label}…`).click();
    await waitForText(page, `${region} would accept this for 1 group.`);
    const [{ epoch }] = (await cluster.runJob(region, 'takeover', [group])).results;
    await cluster.runCommand('group', 'wait', group, '--for', 'protected');

    await page.getByLabel('Type south to confirm').fill('south');
    await findButton(page, label).click();

    await waitForText(page, /^(Done|Did not succeed):$/);
    const { status } = (await cluster.callApi(region, `/groups/${group}`)).group;
    assert.deepEqual([status.state, status.epoch], ['active', epoch]);
    await waitForText(page, 'Refused: epoch_changed');
  });
}

testPage('does not draw a standby as released while the peer does not answer', 'groups?id=fleet-1', async (page) => {
  const drawing = page.getByRole('group', { name: 'Custody history' });
  await waitForText(drawing, 'Takeover');
  assert.equal(await drawing.locator('.lane.released').count(), 1);
  await reloadWithoutSouth(page);
  await waitForText(drawing, 'No answer');
  assert.equal(await drawing.locator('.lane.released').count(), 0);
  await waitForText(drawing, 'Released or standby');
  await saveScreenshots(page, 'group-without-peer');
});

testPage('does not report a job as done while the refusing region does not answer', 'jobs?id=both', async (page) => {
  const backupId = await cluster.createBackup('partial');
  const unknownId = backupId.replace('partial', 'fleet-1');
  await cluster.runJob('north', 'hold_backup', ['partial'], { request_id: 'both', target: { backup_id: backupId } });
  await cluster.runJob('south', 'hold_backup', ['fleet-1'], { request_id: 'both', target: { backup_id: unknownId } });
  await waitForText(page, 'Incomplete');
  await reloadWithoutSouth(page);
  await findRow(page, 'partial').waitFor();
  assert.equal(await page.getByText('Unconfirmed').count(), 1);
  await waitForText(page, 'south may have a part of this job.');
  await openSection(page, 'Jobs');
  assert.match(await findRow(page, 'both').innerText(), /Unconfirmed/);
});

testPage('does not report a job as done after the other region has deleted its part', 'jobs?id=old', async (page) => {
  await cluster.runJob('north', 'pause_mirror', ['fleet-3'], { request_id: 'old' });
  await findRow(page, 'fleet-3').waitFor();
  await page.getByText('Done', { exact: true }).first().waitFor();
  assert.equal(await page.getByText('Unconfirmed').count(), 0);
  for (const node of cluster.listNodes('south')) {
    await page.route(
      (url) => url.origin === node.api_url && url.pathname === '/v1/jobs/old',
      async (route) => route.fulfill({ response: await route.fetch(), json: { error: 'expired_job', message: '' } }),
    );
  }
  await waitForText(page, 'south may have a part of this job.');
  assert.equal(await page.getByText('Unconfirmed').count(), 1);
});

testPage('audits the refused deletion of a held backup as refused', 'audit?request_id=erase', async (page) => {
  const target = { backup_id: await cluster.createBackup('held') };
  await cluster.runJob('north', 'hold_backup', ['held'], { target });
  await cluster.runJob('north', 'delete_backup', ['held'], { target, request_id: 'erase' });
  await findRow(page, 'submit_job').waitFor();
  assert.deepEqual(await listSuccessTexts(page), []);
  await findRow(page, 'backup_held').filter({ hasText: 'refused' }).getByRole('link', { name: 'Show job' }).click();
  await page.getByRole('heading', { name: 'Delete backup' }).waitFor();
  /** @type {{events: Schema<'AuditEvent'>[]}} */
  const { events } = await cluster.runCommand('audit', 'list', '--request-id', 'erase');
  assert.deepEqual(events.map(({ action, outcome }) => `${action} ${outcome}`).sort(), [
    'delete_backup refused',
    'submit_job accepted',
  ]);
  await openSection(page, 'Audit');
  await findRow(page, 'hold_backup').first().waitFor();
  await saveScreenshots(page, 'audit');
});

testPage(
  'draws restores and forks with their epochs, without their backups and after 40 more events',
  'groups?id=restored',
  async (page) => {
    const drawing = page.getByRole('group', { name: 'Custody history' });
    /** @param {number} epoch the group's current one */
    async function readDrawing(epoch) {
      await page.reload();
      await waitForText(drawing, `Standby, epoch ${epoch}`);
      return drawing.locator('text:not(.time, .current, .note, a *)').allTextContents();
    }
    const expectedTexts = [
      ...['Split', 'Fork', 'epoch 1', 'Create', 'Stand down'],
      ...['epoch 2', 'Takeover', 'epoch 4', 'Restore in place'],
    ];
    const backupId = await cluster.createBackup('restored');
    await cluster.runJob('north', 'copy_backup', ['restored'], { target: { backup_id: backupId } });
    await cluster.runJob('south', 'restore_in_place', ['restored'], { target: { backup_id: backupId } });
    const withBackups = await readDrawing(4);

    const backups = (await cluster.listBackupCopies()).filter((backup) => backup.group === 'restored');
    for (const { id, stored_in: region } of backups) {
      await cluster.runJob(region, 'delete_backup', ['restored'], { target: { backup_id: id } });
    }
    const withoutBackups = await readDrawing(4);
    await waitForText(page, 'The group has no backup.');
    await saveScreenshots(page, 'group-deleted-backups');

    const laterEpochs = Array.from({ length: 40 }, (_, index) => 6 + 2 * index);
    for (const epoch of laterEpochs) {
      await cluster.runJob('south', 'takeover', ['restored'], { request_id: `epoch-${epoch}` });
    }
    assert.deepEqual(
      { withBackups, withoutBackups, extended: await readDrawing(84) },
      {
        withBackups: expectedTexts,
        withoutBackups: expectedTexts,
        extended: [...expectedTexts, ...laterEpochs.flatMap((epoch) => [`epoch ${epoch}`, 'Takeover'])],
      },
    );
  },
);
