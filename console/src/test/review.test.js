// What the review of one split states, and how long its choices last.
import assert from 'node:assert/strict';
import { findButton, findRow, openSection, saveScreenshots, signIn, waitForText } from './browser.js';
import { applyReviewedPlan, reviewChoices } from './plans.js';
import { startSuite } from './suite.js';

const GROUP_NAMES = ['late', 'reload-1', 'reload-2'];
const MIB = 1 << 20;

const { cluster, testPage } = await startSuite(GROUP_NAMES.map((name) => ({ name })));

testPage(
  'reviews the current figures, and withdraws the confirmation when a warning appears',
  'split',
  async (page) => {
    await cluster.splitGroups(GROUP_NAMES);
    await reviewChoices(page, { late: 'south', 'reload-1': 'south' });
    await waitForText(page, 'peer_unreachable');
    await cluster.writeDisks([{ region: 'north', group: 'late', byteCount: 2 * MIB }]);
    await cluster.healLink();
    await findButton(page, 'Check again').click();
    await waitForText(page, /To backups\s*2\.0 MiB/);
    await waitForText(page, /only the side that stands down has been written since the fork: late\./);

    await page.getByRole('checkbox').check();
    await cluster.writeDisks([{ region: 'north', group: 'reload-1', byteCount: MIB }]);
    await waitForText(page, /since the fork: late, reload-1\./);
    assert.ok(await findButton(page, 'Apply to 2 groups').isDisabled());
    await waitForText(page, /To backups\s*3\.0 MiB/);
  },
);

testPage('withdraws the result of the check during a cut, and states the rate of its time', 'split', async (page) => {
  await reviewChoices(page, { late: 'north' });
  const acceptance = page.getByText('Both regions would accept the plan');
  await acceptance.waitFor();
  await cluster.runLocalCommand('link', 'cut');
  try {
    await acceptance.waitFor({ state: 'detached' });
    await waitForText(page, 'The regions cannot reach each other for 1 group.');
  } finally {
    await cluster.healLink();
  }
  await acceptance.waitFor();
  await waitForText(page, /^Time if sent at [\d.]+ \w+\/s$/);
  await waitForText(page, 'The transfer time is unknown until it runs');
});

testPage('lists the side that each group keeps, and can keep the written side', 'split', async (page) => {
  await reviewChoices(page, { late: 'north', 'reload-1': 'south', 'reload-2': 'south' });
  const rows = page.getByRole('table', { name: 'Plan' }).locator('tbody tr');
  await rows.first().waitFor();
  assert.deepEqual(
    (await rows.allInnerTexts()).map((text) => text.trim().split(/\s*\t\s*/)),
    [
      ['reload-1', 'south', '0 B', 'north', '1.0 MiB', 'Only north has written'],
      ['late', 'north, after a takeover', '2.0 MiB', 'south', '0 B'],
      ['reload-2', 'south', '0 B', 'north', '0 B'],
    ],
  );
  await saveScreenshots(page, 'review');
  await findButton(page, 'Keep the written side instead').click();
  await waitForText(page, 'Keep north for 2 groups');
  assert.equal(await page.getByText('Only north has written').count(), 0);
});

testPage(
  'keeps the choices across a sign-out, and across a reload when only one region has the plan',
  'split',
  async (page) => {
    await reviewChoices(page, { 'reload-1': 'north', 'reload-2': 'north' });
    await waitForText(page, 'Both regions would accept the plan');
    const southUrls = cluster.listNodes('south').map((node) => `${node.api_url}/v1/jobs`);
    await page.route(
      (url) => southUrls.includes(url.href),
      (route) => route.abort(),
    );
    await Promise.all([page.waitForResponse('**/v1/jobs'), applyReviewedPlan(page)]);
    await page.reload();
    await page.unrouteAll();
    await openSection(page, 'Split-brain');
    await findRow(page, 'reload-1').filter({ hasText: 'Active, epoch 3' }).waitFor();
    await findRow(page, 'reload-2').filter({ hasText: 'Active, epoch 3' }).waitFor();
    assert.equal(await findButton(page, 'Keep north for reload-1').getAttribute('aria-pressed'), 'true');
    await waitForText(page, 'The last Apply has not finished for 2 split groups.');

    await openSection(page, 'Jobs');
    await findRow(page, '2 without a result').filter({ hasText: 'Unconfirmed' }).getByRole('link').click();
    await waitForText(page, 'No region has reported a stand-down for 2 groups of the plan.');

    await openSection(page, 'Split-brain');
    await findButton(page, 'Sign out').click();
    await signIn(page, cluster.operatorToken);
    await findButton(page, 'Review 2 groups').click();
    await waitForText(page.getByRole('region', { name: 'Keep north for 2 groups' }), /Takeovers\s*0/);
    await applyReviewedPlan(page);
    await waitForText(page, '2 of 2 groups.');
    const activeRegions = await cluster.readActiveRegions();
    assert.deepEqual([activeRegions['reload-1'], activeRegions['reload-2']], ['north', 'north']);
  },
);

testPage('finishes a plan with a takeover after its tab has closed', 'split', async (page) => {
  await reviewChoices(page, { late: 'north' });
  await waitForText(page, 'Both regions would accept the plan');
  const submissions = ['north', 'south'].map((region) =>
    page.waitForResponse((response) =>
      cluster
        .listNodes(region)
        .some((node) => response.url() === `${node.api_url}/v1/jobs` && response.request().method() === 'POST'),
    ),
  );

  await Promise.all([...submissions, applyReviewedPlan(page)]);
  await page.goto('about:blank');

  await cluster.runCommand('group', 'wait', 'late', '--for', 'protected');
  assert.equal((await cluster.readActiveRegions()).late, 'north');
});

testPage('restores in place a backup that only the standby stores', 'backups', async (page) => {
  const backupId = (await cluster.listBackupCopies()).find((backup) => backup.group === 'late')?.id ?? '';
  await cluster.deleteSecondCopy(backupId, 'north');
  await page.getByRole('link', { name: backupId }).first().click();
  await findButton(page, 'Copy to north…').waitFor();

  await findButton(page, 'Restore in place…').click();
  await page.getByLabel('Type late to confirm').fill('late');
  await waitForText(page, 'north would accept this');
  await findButton(page, 'Restore in place').click();

  await waitForText(page, /^Done:$/);
});
