import { APPLY_ACTIONS } from './audit-events.js';

/**
 * `released_or_standby` follows a release whose end only a takeover in the peer's history could show.
 * @typedef {Schema<'CustodyState'> | 'released_or_standby'} State
 */

/**
 * What one region reports of a group.
 * @typedef {object} RegionHistory
 * @property {string} region
 * @property {Schema<'GroupHistory.Event'>[]} events in the order of their epochs
 * @property {Schema<'BackupView'>[]} backups
 * @property {Schema<'GroupView.Status'> | null} status
 */

/**
 * One column of the drawing.
 * @typedef {object} Point
 * @property {string} action an event's action, `fork` or `now`
 * @property {number | null} timeMillis null for a fork whose backup, which recorded its time, has been deleted
 * @property {string | null} region null if the point belongs to both regions
 * @property {Schema<'BackupView'> | null} backup the backup that the event created, if a region still stores it
 * @property {Map<string, {state: State, epoch: number | null}>} custody of each region from this point until the next
 */

/** The number of events, apart from applies, above which a region drops a group's oldest ones. */
export const MAX_EVENT_COUNT = 1000;

/** @type {Record<string, State | undefined>} */
const STATE_AFTER_ACTION = {
  create: 'active',
  takeover: 'active',
  restore_in_place: 'active',
  release: 'released',
  failover: 'released',
  delete_group: 'released',
  stand_down: 'standby',
};
const ACQUIRING_ACTIONS = ['create', 'takeover'];

/**
 * Orders both regions' custody changes, forks and backups by the regions' own clocks.
 * @param {RegionHistory[]} histories only the regions that answered
 * @param {string} oddEpochRegion the region that issues odd epochs
 * @returns {Point[]}
 */
export function buildTimeline(histories, oddEpochRegion) {
  const backups = histories.flatMap((history) => history.backups);
  const events = histories.flatMap(({ region, events: regionEvents }) =>
    regionEvents
      .map((event, index) => ({
        ...event,
        action: isCreationFromBackup(regionEvents, index, region === oddEpochRegion) ? 'create' : event.action,
        region,
        backup: backups.find((backup) => backup.region === region && backup.request_id === event.request_id) ?? null,
      }))
      .filter((event) => STATE_AFTER_ACTION[event.action]),
  );
  const creationMillis = events.find((event) => event.action === 'create')?.time_millis ?? 0;
  const forks = listForkTimes(histories).map((timeMillis) => ({
    action: 'fork',
    time_millis: Math.max(timeMillis, creationMillis),
    epoch: 0,
    region: null,
    backup: null,
  }));

  // The state before the first retained event of a truncated history is unknown.
  const truncatedRegions = histories.filter(isTruncated).map(({ region }) => region);
  /** @type {Point['custody']} */
  let custody = new Map(histories.map(({ region }) => [region, { state: 'standby', epoch: null }]));
  truncatedRegions.forEach((region) => custody.delete(region));
  /** @type {Point[]} */
  const points = [...events, ...forks]
    .filter(({ action, region }) => action !== 'create' || !truncatedRegions.includes(region ?? ''))
    .sort((left, right) => left.time_millis - right.time_millis)
    .map(({ action, time_millis: timeMillis, region, epoch, backup }) => {
      const state = STATE_AFTER_ACTION[action];
      if (state && region) {
        custody = new Map(custody).set(region, { state, epoch: state === 'standby' ? null : epoch });
      }
      return { action, timeMillis, region, backup, custody };
    });
  const current = new Map(histories.flatMap(({ region, status }) => (status ? [[region, status]] : [])));
  points.push({ action: 'now', timeMillis: Date.now(), region: null, backup: null, custody: current });
  histories.forEach(({ region }) => endReleases(points, region));
  insertUndatedForks(points);
  histories.forEach(({ region }) => markUncertainReleases(points, region));
  return points;
}

/** @param {RegionHistory} history */
export function isTruncated({ events }) {
  return events.filter((event) => !APPLY_ACTIONS.includes(event.action)).length >= MAX_EVENT_COUNT;
}

/**
 * `restore_as_group` is in the history of the backup's group and of the new one. Only the latter issues an epoch.
 * @param {RegionHistory['events']} events @param {number} index @param {boolean} issuesOddEpochs
 */
function isCreationFromBackup(events, index, issuesOddEpochs) {
  const { action, epoch } = events[index];
  return action === 'restore_as_group' && epoch % 2 === Number(issuesOddEpochs) && epoch !== events[index - 1]?.epoch;
}

/** @param {RegionHistory[]} histories @returns {number[]} */
function listForkTimes(histories) {
  const timesBySnapshot = new Map();
  for (const { status, backups } of histories) {
    backups
      .filter((backup) => backup.cause === 'stand_down' && backup.fork_time_millis !== 0)
      .forEach((backup) => timesBySnapshot.set(backup.fork_snapshot, backup.fork_time_millis));
    if (status?.split_brain_risk && status.fork_time_millis !== null) {
      timesBySnapshot.set(status.fork_snapshot, status.fork_time_millis);
    }
  }
  return [...timesBySnapshot.values()];
}

/**
 * Every stand-down ends a fork. Without its backup, the fork is known only to precede the split.
 * @param {Point[]} points
 */
function insertUndatedForks(points) {
  /** @param {Point} point */
  function isMirroring({ custody }) {
    const states = [...custody.values()].map(({ state }) => state);
    return states.includes('standby') && !states.includes('released');
  }
  for (const standDown of points.filter(({ action, backup }) => action === 'stand_down' && !backup)) {
    const previousIndex = points
      .slice(0, points.indexOf(standDown))
      .findLastIndex((point) => isMirroring(point) || ['create', 'fork'].includes(point.action));
    const previous = points[previousIndex];
    if (previous?.action !== 'fork') {
      const custody = previous?.custody ?? new Map();
      points.splice(previousIndex + 1, 0, { action: 'fork', timeMillis: null, region: null, backup: null, custody });
    }
  }
}

/**
 * After a handover, a released region becomes standby without an event of its own. That has happened if the release
 * is followed by the peer's takeover, and not by a stand-down or by a region that is still released.
 * @param {Point[]} points @param {string} region
 */
function endReleases(points, region) {
  points.forEach((point, index) => {
    if (!ACQUIRING_ACTIONS.includes(point.action) || point.custody.get(region)?.state !== 'released') {
      return;
    }
    const endIndex = findNextChange(points, region, index);
    const end = points[endIndex];
    const isStandbyNow = end.action === 'now' && end.custody.get(region)?.state === 'standby';
    if (ACQUIRING_ACTIONS.includes(end.action) || isStandbyNow) {
      for (const following of points.slice(index, endIndex)) {
        following.custody = new Map(following.custody).set(region, { state: 'standby', epoch: null });
      }
    }
  });
}

/**
 * A release is known to have lasted only if the peer's next epoch, a stand-down or the present ends it. A history
 * without that epoch proves nothing, because a region that was replaced or restored from old media has lost events.
 * @param {Point[]} points @param {string} region
 */
function markUncertainReleases(points, region) {
  points.forEach((point, index) => {
    const custody = point.custody.get(region);
    if (point.region !== region || custody?.state !== 'released') {
      return;
    }
    const endIndex = findNextChange(points, region, index);
    const end = points[endIndex];
    const hasHandover = points
      .slice(index, endIndex)
      .some((next) => next.region !== null && next.custody.get(next.region)?.epoch === (custody.epoch ?? 0) + 1);
    if (hasHandover || end.action === 'stand_down' || end.custody.get(region)?.state === 'released') {
      return;
    }
    for (const following of points.slice(index, endIndex)) {
      if (following.custody.get(region)?.state === 'released') {
        following.custody = new Map(following.custody).set(region, { ...custody, state: 'released_or_standby' });
      }
    }
  });
}

/** Returns the index of the next point of `region`, or of `now`. @param {Point[]} points @param {string} region @param {number} index */
function findNextChange(points, region, index) {
  return points.findIndex((next, nextIndex) => nextIndex > index && (next.region === region || next.action === 'now'));
}
