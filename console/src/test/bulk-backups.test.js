import assert from 'node:assert/strict';
import { join } from 'node:path';
import { findButton, findRow, saveScreenshots, waitForText } from './browser.js';
import { reviewChoices } from './plans.js';
import { startSuite } from './suite.js';

/** @import { Page } from 'playwright-core' */

const GROUP_NAMES = ['billing', 'idle', 'orders'];
const ALL_COPIES = ['billing north', 'billing south', 'orders north', 'orders south'];
const { cluster, openTab, testPage } = await startSuite(GROUP_NAMES.map((name) => ({ name })));

testPage('shows that each side of a split has reached the other region', 'split', async (page) => {
  await cluster.splitGroups(GROUP_NAMES);
  await cluster.writeDisks([
    { region: 'north', group: 'orders', byteCount: 4096 },
    { region: 'south', group: 'billing', byteCount: 4096 },
  ]);
  await waitForText(findRow(page, 'orders'), '4.0 KiB unsent');
  await cluster.healLink();
  await waitForText(findRow(page, 'orders'), 'all sent');
  await saveScreenshots(page, 'split-mirrored');
  const overviewPage = await openTab('overview');
  assert.doesNotMatch(await overviewPage.getByText('Both regions hold custody').innerText(), /nothing is mirrored/);
  await reviewChoices(page, { orders: 'north' });
  await waitForText(page, /To send\s*0 B/);
  await page.getByRole('link', { name: 'orders' }).click();
  await waitForText(page.getByRole('region', { name: 'north', exact: true }), /Held by the other region\s*4\.0 KiB/);
});

testPage('holds, copies and deletes the selected backups of both regions', 'backups', async (page) => {
  await createBackups();
  await waitForText(page, '3 of 3 backups');
  for (const group of GROUP_NAMES) {
    await waitForText(findRow(page, group), /north, south|south, north/);
  }

  await page.getByLabel('Content').selectOption('Empty');
  await page.getByLabel('Select all 1 matching').check();
  await runAction(page, 'Delete', 'Done:', 'delete 1');
  assert.deepEqual(await listBackups(), ALL_COPIES);

  await page.getByLabel('Content').selectOption('Any');
  const [billingId, ordersId] = new Set((await cluster.listBackupCopies()).map((backup) => backup.id).sort());
  await cluster.runCommand('backup', 'delete', ordersId, '--region=south', '--yes');
  await findRow(page, 'orders').getByRole('cell', { name: 'north', exact: true }).waitFor();
  await page.getByLabel('Select all 2 matching').check();
  await page.getByText('Commands to verify or export').click();
  await waitForText(page, 'custody backup export --output-directory DIR --created-by incident');
  await runAction(page, 'Copy to the other region', 'Done:');
  await waitForText(findRow(page, 'orders'), 'north, south');
  const [holdRequest] = await Promise.all([
    page.waitForRequest((request) => request.postDataJSON()?.action === 'hold_backup'),
    runAction(page, 'Hold', 'Done:'),
  ]);
  assert.equal(holdRequest.postDataJSON().target.all_copies, true);
  assert.deepEqual(
    await listBackups(),
    ALL_COPIES.map((copy) => `${copy} held`),
  );
  await runAction(page, 'Remove hold', 'Done:');
  assert.deepEqual(await listBackups(), ALL_COPIES);

  await cluster.runCommand('backup', 'hold', billingId, '--region=south');
  await waitForText(findRow(page, 'billing'), 'Held in south');
  await runAction(page, 'Delete', 'Done for only 2 of 4 backup copies:', 'delete 2');
  assert.deepEqual(await listBackups(), ['billing north', 'billing south held']);
  await waitForText(page, '1 of 1 backup');
  await saveScreenshots(page, 'bulk-backups');
});

testPage('deletes both copies after a hold is removed under the dialog', 'backups', async (page) => {
  const backupId = await createCopiedBackup('orders');
  await cluster.runCommand('backup', 'hold', backupId, '--region=north');
  await waitForText(findRow(page, 'orders'), 'Held in north');
  await openDeletion(page, 'orders');
  await waitForText(page.getByRole('dialog'), 'would be refused now');
  await cluster.runCommand('backup', 'unhold', backupId);
  await findButton(page, 'Check again').click();
  await waitForText(page.getByRole('dialog'), 'would accept this');
  await submitAction(page, 'Delete');
  await waitForText(page.getByLabel('Outcome', { exact: true }), 'Done:');
  assert.deepEqual(await listBackups(), ['billing north', 'billing south held']);
});

testPage('deletes nothing after a copy is held under the dialog during a cut', 'backups', async (page) => {
  const backupId = await createCopiedBackup('idle');
  await waitForText(findRow(page, 'idle'), /north, south/);
  await openDeletion(page, 'idle');
  await waitForText(page.getByRole('dialog'), 'would accept this for 2 backup copies');
  await cluster.runLocalCommand('link', 'cut');
  await cluster.runCommand('backup', 'hold', backupId, '--region=north');
  await submitAction(page, 'Delete');
  await waitForText(page.getByRole('dialog'), 'did not answer, and may hold a copy');
  assert.deepEqual(await listBackups(), ['billing north', 'billing south held', 'idle north held', 'idle south']);
});

testPage('refuses to delete or release backups while a region is silent', 'backups', async (page) => {
  await cluster.killNodes('south-1', 'south-2', 'south-3');
  await page.reload();
  await page.getByLabel('Select all 2 matching').check();
  for (const label of ['Delete', 'Remove hold']) {
    await findButton(page, `${label}…`).click();
    await waitForText(page.getByRole('dialog'), 'The check failed.');
    assert.match(await page.getByRole('dialog').innerText(), /use a backup’s own page/);
    assert.ok(await page.getByRole('dialog').getByRole('button', { name: label, exact: true }).isDisabled());
    await findButton(page, 'Cancel').click();
  }
});

testPage('holds the copies of the answering region while the other is silent', 'backups', async (page) => {
  await findRow(page, 'billing').getByRole('checkbox').check();
  await findButton(page, 'Hold…').click();
  await waitForText(page.getByRole('dialog'), /The check failed|would accept this/);
  assert.match(await page.getByRole('dialog').innerText(), /north would accept this for 1 backup copy/);

  await submitAction(page, 'Hold');

  const outcome = page.getByLabel('Outcome', { exact: true });
  await waitForText(outcome, 'Done for only 1 of 2 backup copies');
  await waitForText(outcome, 'south did not answer');
  const { backups } = await cluster.callApi('north', '/backups');
  assert.ok(backups.every((/** @type {Schema<'BackupView'>} */ backup) => backup.held));
});

/** Returns the ID of north's new backup, once south stores it too. @param {string} group */
async function createCopiedBackup(group) {
  await cluster.runCommand('failover', group, '--to=north', '--yes');
  const backupId = await cluster.createBackup(group);
  await cluster.runCommand('backup', 'copy', backupId, '--to=south');
  return backupId;
}

/** @param {Page} page @param {string} group */
async function openDeletion(page, group) {
  await findRow(page, group).getByRole('checkbox').check();
  await findButton(page, 'Delete…').click();
  await page.getByLabel('Type delete 1 to confirm').fill('delete 1');
}

/** @param {Page} page @param {string} label */
function submitAction(page, label) {
  return page.getByRole('dialog').getByRole('button', { name: label, exact: true }).click();
}

/** South stands down for billing, and north for the others. Nobody writes to idle. */
async function createBackups() {
  const file = join(cluster.directory, 'plan.csv');
  await cluster.runCommand('resync', 'plan', '--all', '--keep=south', '--override=north:billing', '-o', file);
  await cluster.runCommand('resync', 'apply', file, '--yes', '--request-id=incident');
}

/** @param {Page} page @param {string} label @param {string} expectedOutcome @param {string} [confirmationText] */
async function runAction(page, label, expectedOutcome, confirmationText) {
  await findButton(page, `${label}…`).click();
  if (confirmationText) {
    await page.getByLabel(`Type ${confirmationText} to confirm`).fill(confirmationText);
  }
  await submitAction(page, label);
  await waitForText(page.getByLabel('Outcome', { exact: true }), expectedOutcome);
}

/** Describes each stored copy by its group, region and hold. */
async function listBackups() {
  return (await cluster.listBackupCopies())
    .map((backup) => `${backup.group} ${backup.stored_in}${backup.held ? ' held' : ''}`)
    .sort();
}
