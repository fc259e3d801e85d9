import { countBy, sumBy } from './collections.js';
import { listIncompleteRegions } from './polls.js';

/**
 * A group's status in a job. A resync has no `done`, because a stand-down is followed by a transfer. `missing` is a row
 * of a plan for which no region has reported a stand-down.
 * @typedef {Schema<'Outcome'> | Schema<'Reprotection'> | 'missing'} RowStatus
 */

/** One region's job. @typedef {Schema<'JobList.Summary'> & {region: string, isCurrent: boolean}} JobPart */
/** @typedef {ReturnType<typeof mergeParts>} Job */
/** With `needsPeerPart`, it lists every region. @typedef {(submitTimeMillis: number, needsPeerPart: boolean) => string[]} RegionLister */

export const TAKEOVER_SUFFIX = ':takeover';
export const JOB_LIST_LIMIT = 200;

/** A client sends these to both regions, each of which takes its own groups or backups. @type {Schema<'JobAction'>[]} */
const TWO_REGION_ACTIONS = [
  'pause_mirror',
  'resume_mirror',
  'delete_group',
  'create_backup',
  'start_servers',
  'start_drill',
  'stop_drill',
  'hold_backup',
  'unhold_backup',
  'copy_backup',
  'delete_backup',
];

/** @type {RowStatus[]} */
const PENDING_STATUSES = ['queued', 'running', 'resyncing', 'catching_up', 'peer_unreachable', 'blocked', 'unknown'];

/** @param {Schema<'JobAction'>} action */
export function hasTransfers(action) {
  return action === 'resync' || action === 'reseed';
}

/** @param {RowStatus} status */
export function isPending(status) {
  return PENDING_STATUSES.includes(status);
}

/** @param {Schema<'JobView'>} job @param {boolean} isCurrent */
export function listRows(job, isCurrent) {
  const reprotectionByGroup = new Map(Object.entries(job.unprotected_groups));
  return job.results.map((result) => {
    const hasStoodDown = result.outcome === 'done' && hasTransfers(job.action);
    const status = hasStoodDown ? (reprotectionByGroup.get(result.group) ?? 'protected') : result.outcome;
    return { ...result, name: result.group, region: job.region, status: expireStatus(status, isCurrent) };
  });
}

/** @param {Schema<'JobView'>} job @param {boolean} isCurrent @returns {JobPart} */
export function summarizeJob(job, isCurrent) {
  return {
    ...job,
    isCurrent,
    group_count: job.results.length,
    group_count_by_outcome: Object.fromEntries(countBy(job.results, (result) => result.outcome)),
    unprotected_group_count_by_reason: Object.fromEntries(countBy(Object.values(job.unprotected_groups), String)),
  };
}

/**
 * Merges the regions' job lists. A list at its limit may lack a part of any request that is older than its last entry.
 * @param {import('./polls.js').Poll<Schema<'JobList'>>[]} polls
 */
export function mergeJobLists(polls) {
  return mergeJobs(
    polls.flatMap(({ region, data, isCurrent }) => data?.jobs.map((job) => ({ ...job, region, isCurrent })) ?? []),
    (submitTimeMillis, needsPeerPart) =>
      listIncompleteRegions(
        polls,
        ({ jobs }) =>
          !needsPeerPart &&
          (jobs.length < JOB_LIST_LIMIT || jobs.some((job) => job.submit_time_millis < submitTimeMillis)),
      ),
  );
}

/**
 * Merges the regions' jobs by request, newest first. A plan's takeovers belong to its resync.
 * @param {JobPart[]} parts
 * @param {RegionLister} listUnreportedRegions those whose parts may be absent from `parts`
 */
export function mergeJobs(parts, listUnreportedRegions) {
  /** @type {Map<string, JobPart[]>} */
  const partsByRequest = new Map();
  for (const part of parts) {
    const key = JSON.stringify(identifyRequest(part));
    partsByRequest.set(key, [...(partsByRequest.get(key) ?? []), part]);
  }
  return [...partsByRequest.values()]
    .map((requestParts) => mergeParts(requestParts, listUnreportedRegions))
    .sort((left, right) => right.submitTimeMillis - left.submitTimeMillis);
}

/** @param {Pick<JobPart, 'action' | 'plan_group_count'>} job */
export function isPlanTakeover(job) {
  return job.action === 'takeover' && job.plan_group_count !== null;
}

/** @param {JobPart} part @returns {{requestId: string, action: Schema<'JobAction'>}} */
function identifyRequest(part) {
  return isPlanTakeover(part)
    ? { requestId: part.request_id.slice(0, -TAKEOVER_SUFFIX.length), action: 'resync' }
    : { requestId: part.request_id, action: part.action };
}

/** @param {JobPart[]} allParts of one request @param {RegionLister} listUnreportedRegions */
function mergeParts(allParts, listUnreportedRegions) {
  const parts = allParts.filter((part) => !isPlanTakeover(part));
  const reportedCount = sumBy(parts, (part) => part.group_count);
  const groupCount = Math.max(reportedCount, ...allParts.map((part) => part.plan_group_count ?? 0));
  /** @type {Map<RowStatus, number>} */
  const counts = new Map([['missing', groupCount - reportedCount]]);
  for (const [status, count] of parts.flatMap(countStatuses)) {
    counts.set(status, (counts.get(status) ?? 0) + count);
  }
  const submitTimeMillis = Math.min(...allParts.map((part) => part.submit_time_millis));
  const regions = [...new Set(allParts.map((part) => part.region))];
  const unreportedRegions = TWO_REGION_ACTIONS.includes(allParts[0].action)
    ? listUnreportedRegions(submitTimeMillis, allParts[0].needs_peer_part).filter((region) => !regions.includes(region))
    : [];
  return {
    ...identifyRequest(allParts[0]),
    operator: allParts[0].operator,
    submitTimeMillis,
    regions,
    unreportedRegions,
    state: mergeStates(allParts, groupCount > reportedCount || unreportedRegions.length > 0),
    groupCount,
    counts,
  };
}

/** @param {JobPart[]} parts @param {boolean} mayLackRows @returns {Schema<'JobState'> | 'unconfirmed'} */
function mergeStates(parts, mayLackRows) {
  const runningParts = parts.filter((part) => part.state === 'running');
  if (runningParts.length > 0) {
    return runningParts.some((part) => part.isCurrent) ? 'running' : 'unconfirmed';
  }
  if (parts.some((part) => part.state === 'incomplete')) {
    return 'incomplete';
  }
  return mayLackRows ? 'unconfirmed' : 'done';
}

/** @param {JobPart} part @returns {[RowStatus, number][]} */
function countStatuses(part) {
  const { done: doneCount = 0, ...otherCounts } = part.group_count_by_outcome;
  const unprotectedCounts = part.unprotected_group_count_by_reason;
  const counts = {
    ...otherCounts,
    ...unprotectedCounts,
    [hasTransfers(part.action) ? 'protected' : 'done']: doneCount - sumBy(Object.values(unprotectedCounts), Number),
  };
  return Object.entries(counts).map(([status, count]) => [
    expireStatus(/** @type {RowStatus} */ (status), part.isCurrent),
    count,
  ]);
}

/** Only a final status is still true when the answer is not current. @param {RowStatus} status @param {boolean} isCurrent @returns {RowStatus} */
function expireStatus(status, isCurrent) {
  return isCurrent || !isPending(status) ? status : 'unknown';
}
