// Resolves an incident of 600 among 4,000 groups in the console, with mixed survivors, and prints the timings as JSON.
import assert from 'node:assert/strict';
import {
  findButton,
  launchBrowser,
  openConsole,
  openSection,
  saveScreenshots,
  signIn,
  waitForText,
} from './browser.js';
import { Cluster } from './cluster.js';

/** @import { Locator, Page } from 'playwright-core' */

const GROUP_COUNT = 4000;
const SPLIT_GROUP_COUNT = 600;
const REPETITION_COUNT = 5;
const SERVICES = ['orders', 'billing', 'search', 'mail', 'web', 'stock', 'ledger'];
const TIERS = ['gold', 'silver', 'bronze'];

const groups = Array.from({ length: GROUP_COUNT }, (_, index) => ({
  name: `${SERVICES[index % SERVICES.length]}-${String(index).padStart(4, '0')}`,
  labels: { tier: TIERS[index % TIERS.length] },
}));
const splitGroups = groups.slice(0, SPLIT_GROUP_COUNT);

/** @type {Record<string, number[]>} */
const millisByStep = {};

/** @param {string} step @param {number} millis */
const recordTime = (step, millis) => (millisByStep[step] ??= []).push(Math.round(millis));

/** Includes the test driver's own latency. @param {string} step @param {() => Promise<unknown>} runStep */
async function timeStep(step, runStep) {
  const startMillis = performance.now();
  await runStep();
  recordTime(step, performance.now() - startMillis);
}

/**
 * Times, inside the page, a click or an input until the next frame has been painted.
 * @param {string} step @param {Locator} control @param {string} [text] to enter instead of clicking
 */
async function timeInteraction(step, control, text) {
  recordTime(
    step,
    await control.evaluate(async (/** @type {HTMLInputElement} */ element, value) => {
      const startMillis = performance.now();
      if (value === undefined) {
        element.click();
      } else {
        element.value = value;
        element.dispatchEvent(new Event('input'));
      }
      await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
      return performance.now() - startMillis;
    }, text),
  );
}

/** @param {Cluster} cluster */
async function createIncident(cluster) {
  await cluster.createGroups(groups);
  await cluster.splitGroups(splitGroups.map(({ name }) => name));
  // A few groups are far busier than the rest, and each group is busier on the side that should survive.
  await cluster.writeDisks(
    splitGroups.flatMap(({ name, labels }, index) =>
      ['north', 'south'].map((region) => {
        const blockCount = Math.ceil(4000 / (1 + ((index * 37) % 100)));
        const survives = (region === 'north') === (labels.tier === 'gold');
        return { region, group: name, byteCount: 4096 * (survives ? blockCount : Math.ceil(blockCount / 8)) };
      }),
    ),
  );
  await cluster.runLocalCommand('link', 'heal');
  await cluster.runCommand(
    'group',
    'wait',
    ...groups.slice(SPLIT_GROUP_COUNT).map(({ name }) => name),
    '--for',
    'protected',
  );
}

/** @param {Page} page */
async function measureFleetPages(page) {
  for (let repetition = 0; repetition < REPETITION_COUNT; repetition++) {
    await openSection(page, 'Overview');
    await timeStep('load_overview', () => page.reload().then(() => waitForText(page, '600 of 4,000 groups are split')));
    await waitForText(page, '3 of 3 nodes up');
    await saveScreenshots(page, 'overview');
    await openSection(page, 'Groups');
    await timeInteraction('filter_4000_groups', page.getByLabel('Filter'), 'tier=gold');
    await waitForText(page, '1,334 of 4,000 groups');
    await page.getByLabel('Filter').fill('');
    await timeInteraction('sort_4000_groups', findButton(page, 'Group'));
    await timeInteraction('select_4000_groups', page.getByLabel('Select all 4,000 matching'));
    await waitForText(page, '4,000 selected');
  }
  await saveScreenshots(page, 'groups');
}

/** @param {Page} page */
async function resolveIncident(page) {
  await openSection(page, 'Split-brain');
  for (let repetition = 0; repetition < REPETITION_COUNT; repetition++) {
    await page.getByLabel('Filter').fill('');
    await timeInteraction('select_600_split_groups', page.getByLabel('Select all 600 matching'));
    await timeInteraction('choose_600_survivors', findButton(page, 'Keep south'));
    await timeInteraction('filter_600_split_groups', page.getByLabel('Filter'), 'tier=gold');
    await page.getByLabel('Select all 200 matching').click();
    await findButton(page, 'Keep north').click();
  }
  await page.getByLabel('Filter').fill('');
  await saveScreenshots(page, 'split');
  await findButton(page, 'Review 600 groups').click();
  await timeStep('check_plan', () => waitForText(page, 'Both regions would accept the plan for 600 groups.'));
  await page.getByRole('checkbox').check();
  await saveScreenshots(page, 'review');
  await findButton(page, 'Apply to 600 groups').click();
  await Promise.all([
    timeStep('apply_until_stood_down', async () => {
      await waitForText(page, 'Reprotected by this job');
      await page
        .getByText(/^[\d,]+ (queued|running|without a result)$/)
        .first()
        .waitFor({ state: 'detached' });
    }),
    timeStep('apply_until_protected', () => waitForText(page, 'Reprotected by this job: 600 of 600 groups.')),
    waitForText(page, /^([3-9]\d% received|Transfer complete)/).then(() => saveScreenshots(page, 'job')),
  ]);
}

/** @param {Page} page */
async function measureListPages(page) {
  for (const title of ['Backups', 'Jobs', 'Nodes', 'Audit']) {
    await openSection(page, title);
    await timeStep(`load_${title.toLowerCase()}`, async () => {
      await page.getByRole('heading', { name: title }).waitFor();
      await page.getByRole('table').waitFor();
    });
    await saveScreenshots(page, title.toLowerCase());
  }
  await timeStep('load_older_audit', async () => {
    await page.getByRole('link', { name: 'Older events' }).click();
    await page.getByRole('link', { name: 'Newest events' }).waitFor();
  });
}

const cluster = await Cluster.create();
const browser = await launchBrowser();
try {
  await cluster.startNodes('--link-rate', '200mbit');
  await createIncident(cluster);
  const { page, errors } = await openConsole(browser, cluster.nodes[0].api_url);
  await signIn(page, cluster.operatorToken);
  await measureFleetPages(page);
  await resolveIncident(page);
  await measureListPages(page);
  const expectedRegions = groups.map(({ name, labels }, index) => [
    name,
    index < SPLIT_GROUP_COUNT && labels.tier !== 'gold' ? 'south' : 'north',
  ]);
  assert.deepEqual(await cluster.readActiveRegions(), Object.fromEntries(expectedRegions));
  assert.deepEqual(errors, []);
  console.log(JSON.stringify({ millis_by_step: millisByStep }));
} finally {
  await browser.close();
  await cluster.removeCluster();
}
