/** @typedef {Schema<'CustodyState'>} State */

/**
 * What one region reports of a group.
 * @typedef {object} RegionHistory
 * @property {string} region
 * @property {Schema<'GroupHistory.Event'>[]} events
 * @property {Schema<'BackupView'>[]} backups
 * @property {Schema<'GroupView.Status'> | null} status
 */

/**
 * One column of the drawing.
 * @typedef {object} Point
 * @property {string} action an event's action, `fork` or `now`
 * @property {number} timeMillis
 * @property {string | null} region null if the point belongs to both regions
 * @property {Schema<'BackupView'> | null} backup the backup that the event created
 * @property {Map<string, {state: State, epoch: number | null}>} custody of each region from this point until the next
 */

/** @type {Record<string, State | undefined>} */
const STATE_AFTER_ACTION = {
  create: 'active',
  takeover: 'active',
  release: 'released',
  failover: 'released',
  stand_down: 'standby',
};

/**
 * Orders both regions' custody changes, forks and backups by the regions' own clocks.
 * @param {RegionHistory[]} histories only the regions that answered
 * @returns {Point[]}
 */
export function buildTimeline(histories) {
  const hasCreation = histories.some((history) => history.events.some((event) => event.action === 'create'));
  const events = histories.flatMap(({ region, events: regionEvents, backups }) =>
    regionEvents
      .map((event, index) => ({
        ...event,
        // A group that was restored from a backup begins with that request.
        action: index === 0 && event.action === 'restore_as_group' && !hasCreation ? 'create' : event.action,
        region,
        backup: backups.find((backup) => backup.region === region && backup.request_id === event.request_id) ?? null,
      }))
      .filter((event) => STATE_AFTER_ACTION[event.action] || event.backup),
  );
  const creationMillis = events.find((event) => event.action === 'create')?.time_millis ?? 0;
  const forks = listForkTimes(histories).map((timeMillis) => ({
    action: 'fork',
    time_millis: Math.max(timeMillis, creationMillis),
    epoch: 0,
    region: null,
    backup: null,
  }));

  /** @type {Point['custody']} */
  let custody = new Map(histories.map(({ region }) => [region, { state: 'standby', epoch: null }]));
  /** @type {Point[]} */
  const points = [...events, ...forks]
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
  return points;
}

/** @param {RegionHistory[]} histories */
function listForkTimes(histories) {
  const timesBySnapshot = new Map();
  for (const { status, backups } of histories) {
    backups
      .filter((backup) => backup.cause === 'stand_down')
      .forEach((backup) => timesBySnapshot.set(backup.fork_snapshot, backup.fork_time_millis));
    if (status?.split_brain_risk && status.fork_time_millis !== null) {
      timesBySnapshot.set(status.fork_snapshot, status.fork_time_millis);
    }
  }
  return [...timesBySnapshot.values()];
}

/**
 * After a handover, a released region becomes standby without an event of its own. That has happened if the release
 * is followed by the peer's takeover, and not by a stand-down or by a region that is still released.
 * @param {Point[]} points @param {string} region
 */
function endReleases(points, region) {
  points.forEach((point, index) => {
    if (point.action !== 'takeover' || point.custody.get(region)?.state !== 'released') {
      return;
    }
    const endIndex = points.findIndex(
      (next, nextIndex) => nextIndex > index && (next.region === region || next.action === 'now'),
    );
    const end = points[endIndex];
    if (end.action === 'takeover' || (end.action === 'now' && end.custody.get(region)?.state === 'standby')) {
      for (const following of points.slice(index, endIndex)) {
        following.custody = new Map(following.custody).set(region, { state: 'standby', epoch: null });
      }
    }
  });
}
