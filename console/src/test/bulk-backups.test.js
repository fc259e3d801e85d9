import assert from 'node:assert/strict';
import { join } from 'node:path';
import { findButton, saveScreenshots, waitForText } from './browser.js';
import { startSuite } from './suite.js';

/** @import { Page } from 'playwright-core' */

const GROUP_NAMES = ['billing', 'idle', 'orders'];
const { cluster, testPage } = await startSuite(GROUP_NAMES.map((name) => ({ name })));

testPage('holds, copies and deletes the selected backups of both regions', 'backups', async (page) => {
  await createBackups();
  await waitForText(page, '3 of 3 backups');

  await page.getByLabel('Content').selectOption('Empty');
  await page.getByLabel('Select all 1 matching').check();
  await runAction(page, 'Delete', 'Done:', 'delete 1');
  assert.deepEqual(await listBackups(), ['billing south', 'orders north']);

  await page.getByLabel('Content').selectOption('Any');
  await page.getByLabel('Select all 2 matching').check();
  await page.getByText('Commands to verify or export').click();
  await waitForText(page, 'custody backup export --output-directory DIR --created-by incident');
  await runAction(page, 'Copy to the other region', 'Done:');
  await runAction(page, 'Hold', 'Done:');
  assert.deepEqual(await listBackups(), ['billing north', 'billing south held', 'orders north held', 'orders south']);

  await page.getByLabel('Select all 4 matching').check();
  await runAction(page, 'Delete', 'Done for only 2 of 4 backups:', 'delete 4');
  assert.deepEqual(await listBackups(), ['billing south held', 'orders north held']);
  await waitForText(page, '2 of 2 backups');
  await saveScreenshots(page, 'bulk-backups');

  await runAction(page, 'Remove hold', 'Done:');
  assert.deepEqual(await listBackups(), ['billing south', 'orders north']);
});

/** South stands down for billing, and north for the others. Nobody writes to idle. */
async function createBackups() {
  await cluster.runJob('south', 'takeover', GROUP_NAMES, { force: true });
  await cluster.writeDisks([
    { region: 'north', group: 'orders', byteCount: 4096 },
    { region: 'south', group: 'billing', byteCount: 4096 },
  ]);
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
  await page.getByRole('dialog').getByRole('button', { name: label, exact: true }).click();
  await waitForText(page.getByLabel('Outcome', { exact: true }), expectedOutcome);
}

/** Describes each stored copy by its group, region and hold. */
async function listBackups() {
  /** @type {Schema<'BackupList'>[]} */
  const lists = await Promise.all(['north', 'south'].map((region) => cluster.callApi(region, '/backups')));
  return lists
    .flatMap((list) => list.backups)
    .map((backup) => `${backup.group} ${backup.stored_in}${backup.held ? ' held' : ''}`)
    .sort();
}
