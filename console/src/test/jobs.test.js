// What the job pages and the overview state about resyncs. Each test resolves its own split groups.
import assert from 'node:assert/strict';
import { findButton, findRow, listSuccessTexts, openSection, saveScreenshots, waitForText } from './browser.js';
import { applyReviewedPlan, reviewChoices } from './plans.js';
import { startSuite } from './suite.js';

/** @import { Page } from 'playwright-core' */

const GROUP_NAMES = ['contested', 'refused', 'orders', 'billing'];
const DELTA_BYTES = 32 << 20;

// The faults hit one transfer with split mirroring, and one without.
const { cluster, openTab, testPage } = await startSuite(
  GROUP_NAMES.map((name) => ({ name, split_mirroring: name !== 'billing' })),
);

/** @param {Page} page @param {Record<string, number>} priorityByGroup */
async function waitForPriorities(page, priorityByGroup) {
  for (const [group, priority] of Object.entries(priorityByGroup)) {
    await findRow(page, group)
      .getByRole('cell', { name: String(priority), exact: true })
      .waitFor();
  }
}

testPage('shows nothing green to the tab whose opposite plan was refused', 'split', async (page) => {
  await cluster.runJob('south', 'takeover', GROUP_NAMES, { force: true });
  await reviewChoices(page, { contested: 'north' });
  await waitForText(page, 'Both regions would accept the plan');
  const winningPage = await openTab('split');
  await reviewChoices(winningPage, { contested: 'south' });
  await applyReviewedPlan(winningPage);
  await waitForText(winningPage.locator('.notice.good'), '1 of 1 group.');

  await applyReviewedPlan(page);
  await waitForText(page, 'This job did not stand down 1 group.');
  assert.deepEqual(await listSuccessTexts(page), []);
  await waitForText(page, 'Reprotected by this job: 0 of 1 group.');
  await page.getByRole('region', { name: 'south did not stand down' }).waitFor();
  await waitForText(page.getByRole('table', { name: 'Groups of the resync' }), /Refused: \w+north\s*south/);
  await saveScreenshots(page, 'job-contested');
});

testPage('reports no transfer for a resync that was wholly refused', 'jobs?id=refused', async (page) => {
  await cluster.runJob('south', 'resync', ['refused'], { request_id: 'refused' });
  await findRow(page, 'no_newer_custody').waitFor();
  assert.deepEqual(await listSuccessTexts(page), []);
  await waitForText(page, 'Nothing was transferred.');
});

testPage('follows a plan with mixed survivors as one running job, and sets priorities', 'split', async (page) => {
  await cluster.runLocalCommand('link', 'set', '--link-rate', '500kbit');
  await cluster.writeDisks([
    { region: 'north', group: 'orders', byteCount: DELTA_BYTES },
    { region: 'south', group: 'billing', byteCount: DELTA_BYTES },
  ]);
  await reviewChoices(page, { orders: 'north', billing: 'south' });
  await applyReviewedPlan(page);
  await page.getByRole('link', { name: /^orders\.e2/ }).waitFor();
  await page.getByRole('link', { name: /^billing\.e1/ }).waitFor();
  await openSection(page, 'Jobs');
  const newestRow = page.getByRole('table', { name: 'Jobs' }).locator('tbody tr').first();
  assert.match(await newestRow.innerText(), /Resync\s+north, south\s+Running/);
  assert.equal(await newestRow.locator('.good').count(), 0);

  await openSection(page, 'Overview');
  const card = page.getByRole('region', { name: 'Resync of 2 groups' });
  await waitForText(card, '2 resyncing');
  await saveScreenshots(page, 'overview-resync');
  await card.getByRole('link', { name: 'Show job' }).click();
  await page.getByLabel('Link priority of the whole job').fill('3');
  await findButton(page, 'Set').click();
  await waitForPriorities(page, { orders: 3, billing: 3 });
  await page.getByLabel('Select orders').click();
  await page.getByLabel('Link priority of 1 selected group').fill('1');
  await findButton(page, 'Set').click();
  await waitForPriorities(page, { orders: 1, billing: 3 });
  await saveScreenshots(page, 'job-running');
  await findButton(page, 'Reset').click();
  await waitForPriorities(page, { orders: 3, billing: 3 });
});

testPage('reports a cut during the transfers', 'jobs', async (page) => {
  await cluster.runLocalCommand('link', 'cut');
  const row = findRow(page, '2 waiting for the link').filter({ hasText: 'Running' });
  await row.waitFor();
  await saveScreenshots(page, 'jobs-link-cut');
  await row.getByRole('link').click();
  await waitForText(page, 'The surviving region cannot be reached for 1 group.');
  await findRow(page, 'orders').filter({ hasText: 'Waiting for the link' }).waitFor();
});

testPage('reports no transfer for a resync that was cancelled', 'jobs?id=cancelled', async (page) => {
  // During the cut, the stand-down waits for the peer's answer.
  await cluster.callApi('north', '/jobs', {
    request_id: 'cancelled',
    action: 'resync',
    groups: { names: ['refused'] },
  });
  await cluster.callApi('north', '/jobs/cancelled/cancel', {});
  await waitForText(page, '1 cancelled');
  assert.deepEqual(await listSuccessTexts(page), []);
  await waitForText(page, 'Nothing was transferred.');
});

testPage(
  'names stalled transfers, and keeps the job on the overview until its last group is protected',
  'overview',
  async (page) => {
    const card = page.getByRole('region', { name: 'Resync of 2 groups' });
    await waitForText(card, '2 waiting for the link');
    await waitForText(page, 'Transfers of 1 group have stalled in north: orders.');
    await cluster.runLocalCommand('link', 'set', '--link-rate', '10gbit');
    await cluster.healLink();
    await card.waitFor({ state: 'detached' });
    await findRow(page, '2 reprotected').filter({ hasText: 'Done' }).waitFor();
  },
);
