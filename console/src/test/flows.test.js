// One incident on one cluster. Each test continues from the state that the previous one left.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import {
  findButton,
  findRow,
  openConsole,
  openSection,
  saveScreenshots,
  signIn,
  tabTo,
  waitForText,
} from './browser.js';
import { startSuite } from './suite.js';

const MARKUP_LABEL = '<img src=x onerror="document.title=1"></bdi><script>document.title=1</script>&amp;';
const WEB_GROUPS = ['web-1', 'web-2', 'web-3'];
const SPLIT_GROUPS = ['orders', 'billing', 'mail', 'search', ...WEB_GROUPS];
const MIB = 1 << 20;

const { cluster, browser } = await startSuite([
  ...['orders', 'billing'].map((name) => ({ name, labels: { tier: 'gold' } })),
  ...[...WEB_GROUPS, 'search', 'wiki'].map((name) => ({ name, labels: { tier: 'golden' } })),
  { name: 'mail', labels: { note: MARKUP_LABEL } },
]);
const operator = await openConsole(browser, cluster.listNodes('north')[0].api_url);
const { page } = operator;
let hasFailed = false;

/** Defines a test that is skipped once an earlier one has failed. @param {string} name @param {() => unknown} runStep */
function testStep(name, runStep) {
  test(name, async (context) => {
    if (hasFailed) {
      return context.skip('an earlier step has failed');
    }
    try {
      await runStep();
      assert.deepEqual(operator.errors, []);
    } catch (error) {
      hasFailed = true;
      context.diagnostic(await page.locator('body').innerText());
      throw error;
    }
  });
}

testStep('refuses a wrong token, and shows the fleet after signing in', async () => {
  await signIn(page, 'tökén€');
  await waitForText(page.locator('.notice'), 'Not signed in.');
  assert.match(await page.locator('.notice').innerText(), /The token is wrong or has expired/);
  await signIn(page, 'wrong');
  await waitForText(page, 'The token is wrong or has expired.');
  await saveScreenshots(page, 'sign-in');
  await signIn(page, cluster.operatorToken);
  await waitForText(page, '8 of 8 groups are protected');
  await waitForText(page, /south: \d+ s ago/);
  await saveScreenshots(page, 'overview-protected');
});

testStep('shows both sides during a cut, and does not offer to apply a plan', async () => {
  await cluster.splitGroups(SPLIT_GROUPS);
  await cluster.writeDisks([
    { region: 'north', group: 'orders', byteCount: 3 * MIB },
    { region: 'south', group: 'orders', byteCount: MIB },
    { region: 'north', group: 'billing', byteCount: 8192 },
    { region: 'north', group: 'web-1', byteCount: 4096 },
    { region: 'south', group: 'web-2', byteCount: 2 * MIB },
  ]);
  await waitForText(page, '7 of 8 groups are split');
  await page.getByRole('link', { name: 'Choose survivors' }).click();
  await findRow(page, 'orders')
    .filter({ hasText: /Active, epoch 1\s*3\.0 MiB.*Active, epoch 2\s*1\.0 MiB/ })
    .waitFor();
  await waitForText(page, 'The regions cannot reach each other');
  await findButton(page, 'Keep south for search').click();
  await saveScreenshots(page, 'split-link-cut');
  await findButton(page, 'Review 1 group').click();
  await waitForText(page, 'peer_unreachable');
  assert.equal(await page.getByRole('button', { name: 'Apply' }).count(), 0);
  await saveScreenshots(page, 'review-refused');
  await cluster.runLocalCommand('link', 'heal');
  await cluster.runCommand('group', 'wait', 'wiki', '--for', 'protected');
  await openSection(page, 'Split-brain');
  await page.getByText('The regions cannot reach each other').waitFor({ state: 'detached' });
});

testStep('keeps markup in a label and in a link as text', async () => {
  assert.equal(await findRow(page, 'mail').locator('bdi').textContent(), `note=${MARKUP_LABEL}`);
  await page.getByRole('link', { name: 'mail' }).click();
  await waitForText(page.getByRole('region', { name: 'Definition' }), MARKUP_LABEL);
  assert.equal(await page.locator('main img, main script').count(), 0);
  await page.evaluate((id) => (location.hash = `#/groups?${new URLSearchParams({ id })}`), '<img src=x>');
  await page.getByRole('heading', { name: '<img src=x>' }).waitFor();
  assert.equal(await page.locator('main img').count(), 0);
});

testStep('gives a viewer the data and no control, and reports a token that one region rejects', async () => {
  const { page: viewerPage, errors } = await openConsole(browser, `${cluster.listNodes('south')[1].api_url}/#/split`);
  await signIn(viewerPage, cluster.viewerToken);
  await waitForText(viewerPage, '7 of 7 split groups');
  assert.equal(await viewerPage.getByRole('checkbox').count(), 0);
  assert.equal(await viewerPage.getByRole('button', { name: /Keep|Review/ }).count(), 0);
  await saveScreenshots(viewerPage, 'split-viewer');
  await openSection(viewerPage, 'Groups');
  await waitForText(viewerPage, '8 of 8 groups');
  assert.equal(await viewerPage.getByRole('button', { name: /Take over|Fail over/ }).count(), 0);

  await findButton(viewerPage, 'Sign out').click();
  await signIn(viewerPage, cluster.viewerToken, 'wrong');
  await waitForText(viewerPage, 'north does not accept the token.');
  assert.deepEqual(errors, []);
  await viewerPage.close();
});

testStep('keeps a choice across a reload, and drops it when the custody changes', async () => {
  await openSection(page, 'Split-brain');
  await page.reload();
  await findButton(page, 'Review 1 group').waitFor();
  await cluster.runCommand('takeover', 'search', '--region', 'north', '--force', '--yes');
  await findButton(page, 'Review 0 groups').waitFor();
});

testStep('empties the selection when the filter changes', async () => {
  await page.getByLabel('Select billing').click();
  await page.getByLabel('Select orders').click({ modifiers: ['Shift'] });
  await waitForText(page, '3 selected');
  await page.getByLabel('Written in').selectOption('Only north');
  await waitForText(page, '2 of 7 split groups');
  await page.getByLabel('Written in').selectOption('Any');
  await waitForText(page, '7 of 7 split groups');
  await waitForText(page, '0 selected');
});

testStep('resolves the split with mixed survivors by keyboard alone', async () => {
  const { keyboard } = page;
  await tabTo(page, page.getByLabel('Select all 7 matching'));
  await keyboard.press('Space');
  await tabTo(page, findButton(page, 'Keep south'), 'Shift+Tab');
  await keyboard.press('Enter');

  await keyboard.press('/');
  await keyboard.type('TIER=gold');
  await waitForText(page, '2 of 7 split groups');
  await tabTo(page, page.getByLabel('Select all 2 matching'));
  await keyboard.press('Space');
  await tabTo(page, findButton(page, 'Keep north'), 'Shift+Tab');
  await keyboard.press('Enter');

  await keyboard.press('/');
  await keyboard.press('Backspace');
  await waitForText(page, '7 of 7 split groups');
  await tabTo(page, page.locator('tbody [aria-label^="Keep south"][tabindex="0"]'));
  await keyboard.press('Home');
  await keyboard.press('ArrowDown');
  await keyboard.press('Space');
  await findButton(page, 'Keep south for mail').and(page.locator('[aria-pressed=false]')).waitFor();

  await tabTo(page, findButton(page, 'Review 6 groups'), 'Shift+Tab');
  await keyboard.press('Enter');
  await waitForText(page, 'Both regions would accept the plan for 6 groups.');
  await waitForText(
    page.getByRole('region', { name: 'Keep north for 2 groups' }),
    /Takeovers\s*2\s*To backups\s*1\.0 MiB\s*To send\s*0 B/,
  );
  await waitForText(page.getByRole('region', { name: 'Keep south for 4 groups' }), 'south takes over 1 group.');
  await waitForText(page, /only the side that stands down has been written since the fork: web-1\./);
  await waitForText(page, '1 undecided group will stay split.');
  assert.ok(await findButton(page, 'Apply to 6 groups').isDisabled());

  // This change comes after the review, so only the regions can refuse the row.
  await cluster.runCommand('takeover', 'web-3', '--region', 'south', '--force', '--yes');
  await cluster.runLocalCommand('link', 'set', '--link-rate', '500kbit');
  // The earlier writes have been mirrored during the split. These leave the resync something to send.
  await cluster.writeDisks([{ region: 'north', group: 'orders', byteCount: 32 * MIB }]);
  await waitForText(page.getByRole('region', { name: 'Keep north for 2 groups' }), /To send\s*[23]\d(\.\d)? MiB/);
  await tabTo(page, page.getByRole('checkbox'));
  await keyboard.press('Space');
  await page.locator('button:enabled', { hasText: 'Apply to 6 groups' }).waitFor();
  await keyboard.press('Tab');
  await keyboard.press('Enter');
  const southCard = page.getByRole('region', { name: 'south stands down' });
  await waitForText(southCard, /Link use\s*\d+%/);
  await tabTo(page, page.getByLabel('Link priority'));
  await keyboard.type('2\n');
  await findRow(page, 'orders').getByRole('cell', { name: '2', exact: true }).waitFor();
  await cluster.runLocalCommand('link', 'set', '--link-rate', '10gbit');
  await findRow(page, 'web-3').filter({ hasText: 'epoch_changed' }).waitFor();
  await waitForText(page, 'Reprotected by this job: 5 of 6 groups.');
  await saveScreenshots(page, 'job-refusal');
  assert.deepEqual(await cluster.readActiveRegions(), {
    billing: 'north',
    orders: 'north',
    wiki: 'north',
    search: 'south',
    'web-1': 'south',
    'web-2': 'south',
    mail: 'north+south',
    'web-3': 'north+south',
  });
});

testStep('draws the epochs, the fork and the backup of a group', async () => {
  await page.getByRole('link', { name: 'orders', exact: true }).click();
  const drawing = page.getByRole('group', { name: 'Custody history' });
  await waitForText(drawing, 'Standby, epoch 3');
  const texts = await drawing.locator('text:not(.time)').allTextContents();
  assert.deepEqual(texts, [
    ...['Split', 'Fork'],
    ...['epoch 1', 'Create', 'epoch 3', 'Takeover', 'Active, epoch 3'],
    ...['epoch 2', 'Takeover', 'Stand down', 'Backup, 1.0 MiB', 'Standby, epoch 3'],
  ]);
  await saveScreenshots(page, 'group');
});

testStep('holds, copies, restores and deletes a backup', async () => {
  /** @param {string} region @param {string} label @param {string} [text] for the dialog's text field */
  async function runAction(region, label, text) {
    await page
      .getByRole('region', { name: `Stored in ${region}` })
      .getByRole('button', { name: `${label}…` })
      .click();
    if (text) {
      assert.ok(await findButton(page, label).isDisabled());
      await page.getByRole('dialog').getByRole('textbox').fill(text);
    }
    await waitForText(page, `${region} would accept this`);
    await saveScreenshots(page, `backup-${label.toLowerCase().replaceAll(' ', '-')}`);
    await findButton(page, label).click();
    await waitForText(page, /^Done:$/);
  }
  /** @returns {Promise<string[]>} */
  async function listBackups() {
    const backups = (await cluster.listBackupCopies()).filter((backup) => backup.group === 'orders');
    return backups.map((backup) => `${backup.cause} in ${backup.stored_in}${backup.held ? ', held' : ''}`).sort();
  }

  await openSection(page, 'Backups');
  const link = page.getByRole('link', { name: /^orders\.e2/ });
  await cluster.deleteSecondCopy(await link.innerText(), 'north');
  await link.click();
  await waitForText(page, 'Stored in south');
  await runAction('south', 'Copy to north');
  // A click is lost if a poll moves its button between the press and the release.
  await page.getByRole('region', { name: 'Stored in north' }).waitFor();
  await page.getByText('A copy from south is running.').waitFor({ state: 'detached' });
  await runAction('south', 'Hold');
  await findButton(page, 'Remove hold…').waitFor();
  await saveScreenshots(page, 'backup');
  assert.deepEqual(await listBackups(), ['stand_down in north', 'stand_down in south, held']);

  await runAction('south', 'Restore as new group', 'orders-recovered');
  await runAction('north', 'Restore in place', 'orders');
  await runAction('south', 'Remove hold');
  await findButton(page, 'Remove hold…').waitFor({ state: 'detached' });
  await runAction('south', 'Delete', 'orders');
  assert.deepEqual(await listBackups(), ['restore_in_place in north', 'stand_down in north']);
  assert.equal((await cluster.readActiveRegions())['orders-recovered'], 'south');
});

testStep('fails over only the selected groups that would accept it', async () => {
  await openSection(page, 'Groups');
  await page.getByLabel('Select wiki').click();
  await page.getByLabel('Select mail').click();
  await findButton(page, 'Fail over to south…').click();
  await waitForText(page, '1 group would be refused');
  await page.getByLabel('Type south to confirm').fill('south');
  await saveScreenshots(page, 'groups-failover');
  await findButton(page, 'Fail over to south').click();
  await waitForText(page, 'Done for only 1 of 2 groups');
  const { wiki, mail } = await cluster.readActiveRegions();
  assert.deepEqual({ wiki, mail }, { wiki: 'south', mail: 'north+south' });
});

testStep('searches the audit trail of both regions', async () => {
  await openSection(page, 'Audit');
  await findRow(page, 'submit_job').first().waitFor();
  await page.getByLabel('Group').fill('orders');
  await page.getByLabel('Action').fill('takeover');
  await page.keyboard.press('Enter');
  await findRow(page, 'submit_job').first().waitFor({ state: 'detached' });
  await findRow(page, 'takeover').nth(1).waitFor();
  assert.deepEqual(await page.locator('tbody td:nth-child(2)').allTextContents(), ['north', 'south']);
});

testStep('continues on another node when the one that served it is killed', async () => {
  await cluster.runLocalCommand('node', 'kill', 'north-1');
  await openSection(page, 'Nodes');
  await findRow(page, 'north-1').filter({ hasText: 'Down' }).waitFor();
  await saveScreenshots(page, 'nodes-one-down');
});

testStep('shows one region, and takes over in it, while the other is silent', async () => {
  await openSection(page, 'Overview');
  await Promise.all(cluster.listNodes('south').map(({ name }) => cluster.runLocalCommand('node', 'pause', name)));
  await waitForText(page, 'south is unreachable.');
  await waitForText(page, /south: stale, .* ago/);
  await waitForText(page, /north: \d+ s ago/);
  await saveScreenshots(page, 'overview-region-unreachable');

  await openSection(page, 'Split-brain');
  await findRow(page, 'mail').waitFor();
  assert.ok(await findButton(page, 'Keep north for mail').isDisabled());
  await saveScreenshots(page, 'split-region-unreachable');

  await openSection(page, 'Groups');
  await page.getByLabel('Select web-2').click();
  await saveScreenshots(page, 'groups-region-unreachable');
  await findButton(page, 'Take over in north…').click();
  await page.getByLabel('Type north to confirm').fill('north');
  await findButton(page, 'Take over in north').click();
  await waitForText(page, /^Done:$/);
  await openSection(page, 'Groups');
  await findRow(page, 'web-2').filter({ hasText: 'Active, epoch 3' }).waitFor();
});

testStep('has sent requests only to the nodes, and no token in a URL', () => {
  const nodeOrigins = cluster.nodes.map((node) => node.api_url);
  assert.deepEqual([...new Set(operator.requestUrls.map((url) => new URL(url).origin))].sort(), nodeOrigins.sort());
  assert.deepEqual(
    operator.requestUrls.filter((url) => url.includes(cluster.operatorToken)),
    [],
  );
});
