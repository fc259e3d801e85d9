import { mergeFleet } from '../model/fleet.js';
import { TAKEOVER_SUFFIX } from '../model/jobs.js';
import { needsTakeover, findLosingRegion } from '../model/plan.js';

/** @import { Session } from './session.js' */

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
    ...submitPlan(session, requestId, plan, true),
    ...checkTakeovers(session, requestId, plan),
  ]);
  const refusals = jobs.flatMap((job) => job.results).filter((result) => result.outcome !== 'done');
  const takeovers = jobs.filter((job) => job.action === 'takeover').flatMap((job) => job.results);
  return {
    refusals: new Map(refusals.map((result) => [result.group, result])),
    takeoverEpochs: new Map(takeovers.map((result) => [result.group, result.epoch])),
  };
}

/**
 * Sends a plan to each region that has a step in it. The regions finish it alone, and a second call joins the same jobs.
 * @param {Session} session @param {string} requestId @param {Schema<'PlanRow'>[]} plan @param {boolean} dryRun
 */
export function submitPlan(session, requestId, plan, dryRun) {
  return session.clients
    .filter(({ region }) => plan.some((row) => findLosingRegion(row) === region || needsTakeover(row)))
    .map((client) => client.submitJob({ request_id: requestId, action: 'resync', plan, dry_run: dryRun }));
}

/** @param {Session} session @param {string} requestId @param {Schema<'PlanRow'>[]} plan */
function checkTakeovers(session, requestId, plan) {
  return session.clients
    .filter(({ region }) => plan.some((row) => row.keep === region && needsTakeover(row)))
    .map((client) =>
      client.submitJob({ request_id: requestId + TAKEOVER_SUFFIX, action: 'takeover', plan, dry_run: true }),
    );
}
