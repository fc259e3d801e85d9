import { sumBy } from './collections.js';

/** @import { Fleet, Group, Status } from './fleet.js' */

/** A split group with its survivor. @typedef {{row: Schema<'PlanRow'>, survivor: Status, loser: Status}} Decision */

/** A plan needs the current custody of both regions. @param {Group} group */
export function canChooseSurvivor(group) {
  return (
    !group.isStale && group.sides.size === 2 && [...group.sides.values()].every((side) => side.state !== 'standby')
  );
}

/** @param {Group} group @param {string} keep @returns {Schema<'PlanRow'>} */
export function createPlanRow(group, keep) {
  const regions = Object.fromEntries([...group.sides].map(([region, { state, epoch }]) => [region, { state, epoch }]));
  return { group: group.name, keep, regions };
}

/**
 * Returns null unless `row` was chosen under the group's current custody: a choice never applies to a later split.
 * @param {Group} group @param {Schema<'PlanRow'>} row
 * @returns {Decision | null}
 */
export function findDecision(group, row) {
  const [survivor, loser] = [row.keep, findLosingRegion(row)].map((region) => {
    const side = group.sides.get(region);
    return side?.state === row.regions[region].state && side.epoch === row.regions[region].epoch ? side : null;
  });
  return survivor && loser && { row, survivor, loser };
}

/**
 * Returns the remainder of an applied row, if the only change of custody since then is the takeover that it needed.
 * A later split can have the same epochs, but has another fork.
 * @param {Group} group @param {Schema<'PlanRow'>} row @param {string} forkSnapshot the survivor's, when `row` was applied
 * @param {number} epoch the result of the takeover's dry run. It does not follow from `row`, because epochs can skip
 */
export function findDecisionAfterTakeover(group, row, forkSnapshot, epoch) {
  const decision = findDecision(group, { ...row, regions: { ...row.regions, [row.keep]: { state: 'active', epoch } } });
  return needsTakeover(row) && decision?.survivor.fork_snapshot === forkSnapshot ? decision : null;
}

/** @param {Schema<'PlanRow'>} row */
export function findLosingRegion(row) {
  return Object.keys(row.regions).filter((region) => region !== row.keep)[0];
}

/** A region stands down only to a peer that is active at a higher epoch. @param {Schema<'PlanRow'>} row */
export function needsTakeover(row) {
  const survivor = row.regions[row.keep];
  return survivor.state !== 'active' || survivor.epoch <= row.regions[findLosingRegion(row)].epoch;
}

/** Both steps of a plan are refused while the regions cannot reach each other. @param {Decision} decision */
export function isLinkDown({ survivor, loser }) {
  return !survivor.peer?.reachable || !loser.peer?.reachable;
}

/** Returns whether only the losing side has been written since the fork, which suggests a mistake. @param {Decision} decision */
export function keepsIdleSide({ survivor, loser }) {
  return survivor.diverged_bytes === 0 && loser.diverged_bytes > 0;
}

/** Returns what suggests that the choice is a mistake, or null. @param {Decision} decision */
export function describeWarning(decision) {
  if (decision.survivor.deleted) {
    return `Deleted in ${decision.row.keep}`;
  }
  return keepsIdleSide(decision) ? `Only ${findLosingRegion(decision.row)} has written` : null;
}

/** Returns the data that a side would have yet to send if it survived. @param {Status} side */
export function countUnsentBytes(side) {
  return side.peer_branch?.remaining_bytes ?? side.diverged_data_bytes;
}

/** Counts the managed servers that may be running, but whose hosts have not said so. @param {Status} side */
export function countUnknownServers(side) {
  return side.servers_not_running.filter(
    ({ name, state }) => ['unknown', 'pending', 'waiting'].includes(state) && !side.running_servers.includes(name),
  ).length;
}

/**
 * Returns the totals for each region that survives in at least one group.
 * @param {Decision[]} decisions @param {Fleet['polls']} polls
 */
export function sumCosts(decisions, polls) {
  return polls.flatMap(({ region, data }) => {
    const kept = decisions.filter(({ row }) => row.keep === region);
    if (kept.length === 0) {
      return [];
    }
    const transferBytes = sumBy(kept, ({ survivor }) => countUnsentBytes(survivor));
    return {
      survivingRegion: region,
      losingRegion: findLosingRegion(kept[0].row),
      groupCount: kept.length,
      takeoverCount: kept.filter(({ row }) => needsTakeover(row)).length,
      stoppedServerCount: sumBy(kept, ({ loser }) => loser.running_servers.length + countUnknownServers(loser)),
      backupBytes: sumBy(kept, ({ loser }) => loser.diverged_data_bytes),
      transferBytes,
      linkBytesPerSecond: data?.link_bytes_per_second ?? null,
      transferSeconds: data?.link_bytes_per_second ? transferBytes / data.link_bytes_per_second : null,
    };
  });
}
