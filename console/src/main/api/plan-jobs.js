import { mergeFleet } from '../model/fleet.js';
import { TAKEOVER_SUFFIX } from '../model/jobs.js';
import { needsTakeover, findLosingRegion } from '../model/plan.js';
import { getClient } from './session.js';

/** @import { Session } from './session.js' */

// A takeover that is unfinished by then delays only its own group, whose stand-down is refused.
const TAKEOVER_TIMEOUT_MILLIS = 30_000;
const LONG_POLL_SECONDS = 2;

/** Fails unless both regions answer. @param {Session} session */
export async function readFleet(session) {
  const timeMillis = Date.now();
  const lists = await Promise.all(session.clients.map((client) => client.listGroups()));
  return mergeFleet(lists.map((data) => ({ region: data.region, data, timeMillis, error: null, isCurrent: true })));
}

/**
 * Dry-runs every step of a plan. Returns, by group name, the first objection and the epoch that a takeover would issue.
 * @param {Session} session @param {string} requestId @param {Schema<'PlanRow'>[]} plan
 */
export async function checkPlan(session, requestId, plan) {
  const jobs = await Promise.all([
    ...submitStandDowns(session, requestId, plan, true),
    ...submitTakeovers(session, requestId, plan, true),
  ]);
  const refusals = jobs.flatMap((job) => job.results).filter((result) => result.outcome !== 'done');
  const takeovers = jobs.filter((job) => job.action === 'takeover').flatMap((job) => job.results);
  return {
    refusals: new Map(refusals.map((result) => [result.group, result])),
    takeoverEpochs: new Map(takeovers.map((result) => [result.group, result.epoch])),
  };
}

/**
 * Runs a plan's takeovers, then submits its stand-downs unless a takeover was cancelled. A second call with the same
 * arguments joins the same jobs.
 * @param {Session} session @param {string} requestId @param {Schema<'PlanRow'>[]} plan
 */
export async function applyPlan(session, requestId, plan) {
  const takeovers = await Promise.all(submitTakeovers(session, requestId, plan, false));
  const deadlineMillis = Date.now() + TAKEOVER_TIMEOUT_MILLIS;
  for (let job of takeovers) {
    while (!job.finished && Date.now() < deadlineMillis) {
      job = (await getClient(session, job.region).findJob(job.request_id, LONG_POLL_SECONDS)) ?? job;
    }
    if (job.results.some((result) => result.outcome === 'cancelled')) {
      return;
    }
  }
  await Promise.all(submitStandDowns(session, requestId, plan, false));
}

/** @param {Session} session @param {string} requestId @param {Schema<'PlanRow'>[]} plan @param {boolean} dryRun */
function submitTakeovers(session, requestId, plan, dryRun) {
  return session.clients
    .filter(({ region }) => plan.some((row) => row.keep === region && needsTakeover(row)))
    .map((client) =>
      client.submitJob({ request_id: requestId + TAKEOVER_SUFFIX, action: 'takeover', plan, dry_run: dryRun }),
    );
}

/** @param {Session} session @param {string} requestId @param {Schema<'PlanRow'>[]} plan @param {boolean} dryRun */
function submitStandDowns(session, requestId, plan, dryRun) {
  return session.clients
    .filter(({ region }) => plan.some((row) => findLosingRegion(row) === region))
    .map((client) => client.submitJob({ request_id: requestId, action: 'resync', plan, dry_run: dryRun }));
}
