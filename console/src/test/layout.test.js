// The layout on a laptop and a phone, and the filters.
import assert from 'node:assert/strict';
import { findButton, findRow, openSection, saveScreenshots, waitForText } from './browser.js';
import { startSuite } from './suite.js';

const SITES = ['Zürich West', 'New York', 'New York City'];
const GROUPS = Array.from({ length: 24 }, (_, index) => ({
  name: `freight-customs-declarations-database-${String(index).padStart(2, '0')}`,
  labels: { site: SITES[index % SITES.length], tier: index < 12 ? 'gold' : 'silver', owner: 'customs and brokerage' },
}));

const { cluster, testPage } = await startSuite(GROUPS);

/** Returns the text of each element that is outside the window, clipped or covered. @param {import('playwright-core').Locator} locator */
async function listObscuredTexts(locator) {
  await locator.first().waitFor();
  return locator.evaluateAll((elements) =>
    elements
      .filter((element) =>
        [...element.getClientRects()].some(({ left, right, top, height }) =>
          [left + 2, right - 2].some((x) => !element.contains(document.elementFromPoint(x, top + height / 2))),
        ),
      )
      .map((element) => element.textContent),
  );
}

testPage('keeps the split table’s headings, names and labels visible at 1280x720', 'split', async (page) => {
  await cluster.runJob(
    'south',
    'takeover',
    GROUPS.map(({ name }) => name),
    { force: true },
  );
  await page.getByLabel('Select all 24 matching').click();
  await findButton(page, 'Keep north').click();
  await saveScreenshots(page, 'split-long-names');
  const lastRow = page.locator('tbody tr').last();
  await lastRow.evaluate((row) => row.scrollIntoView());
  assert.deepEqual(
    await listObscuredTexts(page.locator('thead button, .headings th').or(lastRow.locator('a, bdi, button'))),
    [],
  );
  await saveScreenshots(page, 'split-scrolled');
});

testPage('fits the navigation and every section on a phone', 'overview', async (page) => {
  await page.setViewportSize({ width: 360, height: 740 });
  for (const section of ['Overview', 'Split-brain', 'Groups', 'Jobs', 'Backups', 'Nodes', 'Audit']) {
    await openSection(page, section);
    await page.getByRole('heading', { name: section, level: 1 }).waitFor();
    await page.getByText('Loading…').waitFor({ state: 'detached' });
    assert.deepEqual(await listObscuredTexts(page.locator('header a, header button')), [], section);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, section);
    await saveScreenshots(page, `phone-${section.toLowerCase()}`);
  }
  const headerHeight = await page.locator('header').evaluate((header) => header.clientHeight);
  assert.ok(headerHeight < 740 / 5, `headerHeight=${headerHeight} exceeds a fifth of the window`);
});

testPage('matches labels that contain spaces, and restores the filters after Back', 'overview', async (page) => {
  for (const [section, select, option] of [
    ['Groups', 'Protection', 'Split'],
    ['Split-brain', 'Written in', 'Neither'],
  ]) {
    await openSection(page, section);
    await page.getByRole('combobox', { name: select }).selectOption(option);
    await page.getByLabel('Filter').fill('customs SITE=new  york tier=gold');
    await waitForText(page, /^4 of 24/);
    await page.getByRole('link', { name: GROUPS[1].name }).click();
    await waitForText(page, 'Definition');
    await page.goBack();
    await waitForText(page, /^4 of 24/);
    assert.equal(await page.getByRole('combobox', { name: select }).inputValue(), option);
    await openSection(page, section);
    await waitForText(page, /^24 of 24/);
  }
});

testPage('searches the audit trail in any letter case, and shows text as it was typed', 'audit', async (page) => {
  await findRow(page, 'submit_job').waitFor();
  await page.getByLabel('Actor').fill('LOCAL');
  await page.getByLabel('Action').fill('Apply_Groups');
  await page.keyboard.press('Enter');
  await findRow(page, 'submit_job').waitFor({ state: 'detached' });
  await waitForText(findRow(page, 'apply_groups'), 'site: Zürich West');
  const { events } = await cluster.runCommand('audit', 'list', '--action', 'APPLY_GROUPS');
  assert.match(events[0].detail, /"Zürich West"/);
});
