import { execFileSync } from 'node:child_process';
import { join } from 'node:path';
import { chromium } from 'playwright-core';

/** @import { Browser, Locator, Page } from 'playwright-core' */

const ACTION_TIMEOUT_MILLIS = 90_000;
const MAX_TAB_COUNT = 60;

export function launchBrowser() {
  const executablePath =
    process.env.CUSTODY_CHROMIUM ?? execFileSync('sh', ['-c', 'command -v chromium'], { encoding: 'utf8' }).trim();
  return chromium.launch({ executablePath, args: ['--disable-gpu', '--disable-quic'] });
}

/**
 * Opens the console in a new browser context, and records its requests, exceptions and policy violations.
 * @param {Browser} browser @param {string} url
 */
export async function openConsole(browser, url) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
  page.setDefaultTimeout(ACTION_TIMEOUT_MILLIS);
  /** @type {string[]} */
  const requestUrls = [];
  /** @type {string[]} */
  const errors = [];
  page.on('request', (request) => requestUrls.push(request.url()));
  page.on('pageerror', (error) => errors.push(error.stack ?? error.message));
  page.on(
    'console',
    (message) => /Content Security Policy|Trusted/.test(message.text()) && errors.push(message.text()),
  );
  await page.goto(url);
  return { page, requestUrls, errors };
}

/** @param {Page} page @param {string} token */
export async function signIn(page, token, peerToken = '') {
  await page.getByLabel('Token', { exact: true }).fill(token);
  await page.getByLabel('The other region’s token').fill(peerToken);
  await page.keyboard.press('Enter');
}

/** @param {Page} page @param {string} title */
export async function openSection(page, title) {
  await page.getByRole('navigation').getByRole('link', { name: title }).click();
}

/** @param {Page} page @param {string} name */
export function findButton(page, name) {
  return page.getByRole('button', { name, exact: true });
}

/** @param {Page} page @param {string} text */
export function findRow(page, text) {
  return page.locator('tbody tr').filter({ hasText: text });
}

/** @param {Page | Locator} scope @param {string | RegExp} text */
export function waitForText(scope, text) {
  return scope.getByText(text).first().waitFor();
}

/** Returns the text around each green element of the page, apart from the age of its data. @param {Page} page */
export function listSuccessTexts(page) {
  return page
    .locator('main .good:not(.data-age *, .good *)')
    .evaluateAll((elements) => elements.map((element) => element.textContent || element.parentElement?.textContent));
}

/** Moves the focus to `target` with the Tab key alone. @param {Page} page @param {Locator} target */
export async function tabTo(page, target, key = 'Tab') {
  for (let tabCount = 0; tabCount < MAX_TAB_COUNT; tabCount++) {
    if (await target.evaluate((element) => element === document.activeElement)) {
      return;
    }
    await page.keyboard.press(key);
  }
  throw new Error(`${target} is not focused after ${MAX_TAB_COUNT} presses of ${key}`);
}

/** Saves the page in both colour schemes if CUSTODY_SCREENSHOT_DIRECTORY is set. @param {Page} page @param {string} name */
export async function saveScreenshots(page, name) {
  const directory = process.env.CUSTODY_SCREENSHOT_DIRECTORY;
  if (directory) {
    for (const colorScheme of /** @type {const} */ (['dark', 'light'])) {
      await page.emulateMedia({ colorScheme });
      await page.screenshot({ path: join(directory, `${name}-${colorScheme}.png`) });
    }
  }
}
