import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { launchBrowser, openConsole, signIn } from './browser.js';
import { Cluster } from './cluster.js';

/** @import { Page } from 'playwright-core' */

/**
 * Starts one test file's cluster and browser, and stops them after its last test.
 * @param {Parameters<Cluster['createGroups']>[0]} groups @param {string[]} clusterOptions for `custody local up`
 */
export async function startSuite(groups, ...clusterOptions) {
  const cluster = await Cluster.create();
  const browser = await launchBrowser();
  async function stopSuite() {
    await browser.close();
    await cluster.removeCluster();
  }
  try {
    await cluster.startNodes(...clusterOptions);
    await cluster.createGroups(groups);
  } catch (error) {
    await stopSuite();
    throw error;
  }
  after(stopSuite);

  /** @type {Awaited<ReturnType<typeof openConsole>>[]} */
  const tabs = [];

  /** Opens a tab that is signed in as the operator, until the test ends. @param {string} route such as `groups?id=orders` */
  async function openTab(route) {
    const tab = await openConsole(browser, `${cluster.nodes[0].api_url}/#/${route}`);
    tabs.push(tab);
    await signIn(tab.page, cluster.operatorToken);
    await tab.page.getByRole('navigation').waitFor();
    return tab.page;
  }

  /**
   * Defines a test that starts in a new tab at `route`. An exception in a tab fails it, and a failure prints each tab's text.
   * @param {string} name @param {string} route @param {(page: Page) => Promise<unknown>} runTest
   */
  function testPage(name, route, runTest) {
    test(name, async (context) => {
      try {
        await runTest(await openTab(route));
        assert.deepEqual(
          tabs.flatMap((tab) => tab.errors),
          [],
        );
      } catch (error) {
        for (const { page, errors } of tabs) {
          context.diagnostic([await page.locator('body').innerText(), ...errors].join('\n'));
        }
        throw error;
      } finally {
        await Promise.all(tabs.splice(0).map(({ page }) => page.close()));
      }
    });
  }

  return { cluster, browser, openTab, testPage };
}
