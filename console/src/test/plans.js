import { findButton } from './browser.js';

/** @import { Page } from 'playwright-core' */

/** Chooses survivors in the split table, and opens the review. @param {Page} page @param {Record<string, string>} survivorByGroup */
export async function reviewChoices(page, survivorByGroup) {
  for (const [group, region] of Object.entries(survivorByGroup)) {
    await findButton(page, `Keep ${region} for ${group}`).click();
  }
  await page.getByRole('button', { name: /^Review/ }).click();
}

/** @param {Page} page */
export async function applyReviewedPlan(page) {
  await page.getByRole('checkbox', { name: 'I confirm' }).check();
  await page.getByRole('button', { name: /^Apply/ }).click();
}
