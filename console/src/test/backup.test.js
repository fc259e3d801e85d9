// One backup's page. Each test continues from the copies that the previous one left.
import assert from 'node:assert/strict';
import { findButton, listSuccessTexts, saveScreenshots, waitForText } from './browser.js';
import { startSuite } from './suite.js';

const LEDGER = { name: 'ledger', recovery_points: [{ every: '5s', keep: '1h' }] };
const { cluster, testPage } = await startSuite([{ name: 'orders' }, LEDGER]);

/** Follows the first link of the Backups page, and returns the backup's ID. @param {import('playwright-core').Page} page */
async function openBackup(page) {
  const link = page.getByRole('link', { name: /^orders\.e1/ }).first();
  const backupId = await link.innerText();
  await link.click();
  await page.getByRole('region', { name: 'Label' }).waitFor();
  return backupId;
}

testPage('shows a copy that another client has started, until it has arrived', 'backups', async (page) => {
  await cluster.deleteSecondCopy(await cluster.createBackup('orders', 16 << 20), 'south');
  const backupId = await openBackup(page);
  await cluster.runLocalCommand('link', 'set', '--link-rate', '500kbit');
  await cluster.runCommand('backup', 'copy', backupId, '--to', 'south', '--no-wait');
  await waitForText(page, 'A copy from north is running.');
  assert.equal(await findButton(page, 'Copy to south…').count(), 0);
  await saveScreenshots(page, 'backup-copying');
  await cluster.runLocalCommand('link', 'set', '--link-rate', '10gbit');
  await waitForText(page, 'Stored in south');
  await page.getByText('A copy from north is running.').waitFor({ state: 'detached' });
});

testPage(
  'shows an overwrite among the recovery points, and restores the point before it',
  'groups?id=ledger',
  async (page) => {
    const card = page.getByRole('region', { name: 'Recovery points in north' });
    await card.waitFor();
    await cluster.writeDisks([{ region: 'north', group: 'ledger', byteCount: 8 << 20 }]);
    await card
      .getByTitle(/up to [0-9.]+ MiB changed/)
      .first()
      .waitFor();
    await card.getByTitle('the oldest').click();
    const pointId = await card.getByRole('link').innerText();
    await saveScreenshots(page, 'recovery-points');
    await findButton(page, 'Restore in place…').click();
    await waitForText(page, `The result would be: restored from backup ${pointId}`);
    await page.getByLabel('Type ledger to confirm').fill('ledger');
    await findButton(page, 'Restore in place').click();
    await card.locator('.notice.good').waitFor();
    const { backups } = await cluster.runCommand('backup', 'list', 'ledger');
    assert.deepEqual(
      backups.map((/** @type {Schema<'BackupView'>} */ backup) => backup.replaced_by),
      [pointId],
    );
    await cluster.runCommand('backup', 'delete', backups[0].id, '--yes');
  },
);

testPage('restores nothing in place if the group gains a disk under the dialog', 'groups?id=ledger', async (page) => {
  const card = page.getByRole('region', { name: 'Recovery points in north' });
  await card.getByTitle('the oldest').click();
  await findButton(page, 'Restore in place…').click();
  await waitForText(page, 'The result would be: restored from backup');
  const disks = ['data', 'logs'].map((name) => ({ name, size: '1GiB' }));
  await cluster.callApi('north', '/groups/apply', {
    groups: [{ ...LEDGER, active_region: 'north', servers: [{ name: 'db', disks }] }],
  });
  await page.getByLabel('Type ledger to confirm').fill('ledger');
  await findButton(page, 'Restore in place').click();
  await waitForText(page, 'changed after the restore was confirmed');
  assert.deepEqual((await cluster.runCommand('backup', 'list', 'ledger')).backups, []);
});

testPage('links a restore to the new group, also on its job’s page', 'backups', async (page) => {
  await openBackup(page);
  await findButton(page, 'Restore as new group…').first().click();
  await page.getByLabel('Name of the new group').fill('recovered');
  await findButton(page, 'Restore as new group').click();
  await page.locator('.notice.good').getByRole('link', { name: 'recovered' }).waitFor();
  await page.getByRole('link', { name: 'Show job' }).click();
  await page.getByRole('heading', { name: 'Restore as group' }).waitFor();
  await page.getByRole('link', { name: 'recovered' }).click();
  await waitForText(page.getByRole('group', { name: 'Custody history' }), 'Create');
});

testPage('restores the fork of a backup, and offers no deletion of it', 'backups', async (page) => {
  const backupId = await openBackup(page);
  await page
    .getByRole('link', { name: `${backupId}-fork` })
    .first()
    .click();
  await waitForText(page, 'This is the last state that both sides of a split shared.');
  await findButton(page, 'Restore as new group…').first().waitFor();
  assert.equal(await findButton(page, 'Delete…').count(), 0);
  await saveScreenshots(page, 'backup-fork');
  await findButton(page, 'Restore as new group…').first().click();
  await page.getByLabel('Name of the new group').fill('at-fork');
  await findButton(page, 'Restore as new group').click();
  await page.locator('.notice.good').getByRole('link', { name: 'at-fork' }).waitFor();
});

testPage('keeps the last copy if the other one is deleted while the dialog is open', 'backups', async (page) => {
  const backupId = await openBackup(page);
  await cluster.runLocalCommand('link', 'set', '--link-rate', '10gbit');
  await waitForText(page, 'Stored in south');
  await page.getByRole('region', { name: 'Stored in north' }).getByRole('button', { name: 'Delete…' }).click();
  await waitForText(page, 'north would accept this');
  await cluster.runJob('south', 'delete_backup', ['orders'], { target: { backup_id: backupId } });
  await page.getByLabel('Type orders to confirm').fill('orders');
  await findButton(page, 'Delete').click();
  await waitForText(page, /^(Done|Did not succeed):$/);
  const backups = await cluster.listBackupCopies();
  assert.deepEqual(
    backups.map((backup) => backup.stored_in),
    ['north'],
  );
  await waitForText(page, 'Refused: no_peer_copy');
  assert.deepEqual(await listSuccessTexts(page), []);
});

testPage('restores nothing in place that the other region takes over under the dialog', 'backups', async (page) => {
  await cluster.runCommand('failover', 'orders', '--to', 'north', '--yes');
  // Until its next poll, the page would offer the restore in south.
  await page.reload();
  await openBackup(page);
  await findButton(page, 'Restore in place…').click();
  await waitForText(page, 'north would accept this');
  await cluster.splitGroups(['orders']);
  await page.getByLabel('Type orders to confirm').fill('orders');
  await findButton(page, 'Restore in place').click();
  await waitForText(page, 'south has taken orders over.');
  assert.equal((await cluster.listBackupCopies()).length, 1);
});

testPage('restores no twin of a group that the other region has created during a cut', 'backups', async (page) => {
  await openBackup(page);
  const servers = [{ name: 'db', disks: [{ name: 'data', size: '16MiB' }] }];
  await cluster.callApi('south', '/groups/apply', { groups: [{ name: 'taken', active_region: 'south', servers }] });
  await findButton(page, 'Restore as new group…').click();
  await page.getByLabel('Name of the new group').fill('taken');
  await waitForText(page, 'Group taken exists in south.');
  assert.ok(await findButton(page, 'Restore as new group').isDisabled());
});

testPage('creates a backup on a group’s page', 'backups', async (page) => {
  await page.getByRole('link', { name: 'orders', exact: true }).first().click();
  await findButton(page, 'Create backup in south…').click();
  await findButton(page, 'Create backup').click();
  await page
    .getByRole('table', { name: 'Backups' })
    .getByText(/^south, epoch/)
    .waitFor();
  await saveScreenshots(page, 'backup-created');
});

testPage('locks a backup, and then offers neither its release nor its deletion', 'backups', async (page) => {
  await openBackup(page);
  await findButton(page, 'Lock…').click();
  await page.getByLabel('Days to hold it').fill('91');
  await waitForText(page, /max_hold_duration/);
  await page.getByLabel('Days to hold it').fill('30');
  await page.getByLabel('Type orders to confirm').fill('orders');
  await findButton(page, 'Lock').click();
  await waitForText(page, /No request can end this hold/);
  assert.equal(await page.getByRole('button', { name: /^(Remove hold|Delete)…$/ }).count(), 0);
  await saveScreenshots(page, 'backup-locked');
});
