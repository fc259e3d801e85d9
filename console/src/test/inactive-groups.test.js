import assert from 'node:assert/strict';
import { waitForText } from './browser.js';
import { startSuite } from './suite.js';

const { cluster, testPage } = await startSuite([{ name: 'app-10' }, { name: 'app-2' }, { name: 'other' }]);

testPage('names a deleted group whose recovery points were thinned', '', async (page) => {
  await page.route('**/v1/groups', async (route) => {
    const response = await route.fetch();
    const list = await response.json();
    assert.deepEqual(list.thinned_deleted_groups, []);
    await route.fulfill({
      response,
      json: { ...list, thinned_deleted_groups: list.region === 'north' ? ['old'] : [] },
    });
  });

  await waitForText(page, 'Recovery points of 1 deleted group were thinned in north');
  assert.match(await page.locator('.notice', { hasText: 'were thinned' }).innerText(), /\bold\b/);
  await page.unrouteAll({ behavior: 'wait' });
});

testPage('names the groups that a cut leaves active in neither region, in numeric order', 'groups', async (page) => {
  await cluster.runJob('north', 'release', ['app-10', 'app-2']);
  await cluster.runLocalCommand('link', 'cut');

  await waitForText(page, '2 groups active in neither region');
  assert.match(
    await page.locator('.notice', { hasText: 'active in neither region' }).innerText(),
    /app-2\b.*app-10.*take over in north/s,
  );
});
