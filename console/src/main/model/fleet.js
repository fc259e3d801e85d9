import { COLLATOR, formatLabels } from './format.js';
import { listIncompleteRegions } from './polls.js';

/** @import { Poll } from './polls.js' */
/** @typedef {Schema<'GroupView.Status'>} Status */

/** `possibly_split`: a region is flagged, and the other did not answer. @typedef {Schema<'Protection'> | 'possibly_split'} Protection */

/**
 * A group across both regions.
 * @typedef {object} Group
 * @property {string} name
 * @property {Map<string, Status>} sides by region name, without a region that did not answer for the group
 * @property {boolean} isStale whether `sides` are last answers, because neither region has a current one
 * @property {Protection} protection
 * @property {number | null} lagSeconds
 * @property {number | null} ageSeconds
 * @property {number | null} priority
 * @property {string[]} labels as `key=value`; during a split, those of both regions
 */

/** @typedef {{polls: Poll<Schema<'GroupList'>>[], regions: string[], groups: Group[]}} Fleet */

/**
 * Leaves out the last answer of a region that has stopped answering, because combining it with the other's current
 * state would show custody that never existed. If neither answers, both last answers stay, and the protection
 * is unknown.
 * @param {Poll<Schema<'GroupList'>>[]} polls
 * @returns {Fleet}
 */
export function mergeFleet(polls) {
  const answering = polls.filter((poll) => poll.isCurrent);
  /** @type {Map<string, Map<string, Status>>} */
  const sidesByGroup = new Map();
  for (const { region, data } of answering.length > 0 ? answering : polls) {
    for (const { name, status } of data?.groups ?? []) {
      const sides = sidesByGroup.get(name) ?? new Map();
      sidesByGroup.set(name, status ? sides.set(region, status) : sides);
    }
  }
  const groups = [...sidesByGroup]
    .map(([name, sides]) => mergeGroup(name, sides, answering.length === 0))
    .sort((left, right) => COLLATOR.compare(left.name, right.name));
  return { polls, regions: polls.map((poll) => poll.region), groups };
}

/** @param {string} name @param {Map<string, Status>} sides @returns {Group} */
export function mergeGroup(name, sides, isStale = false) {
  const statuses = [...sides.values()];
  return {
    name,
    sides,
    isStale,
    priority: statuses.find((status) => status.priority !== null)?.priority ?? null,
    labels: [...new Set(statuses.flatMap((status) => formatLabels(status.labels)))].sort(),
    ...mergeProtection(isStale ? [] : statuses),
  };
}

/** Also true if only one region answers and is flagged, or if the last answers showed a split. @param {Group} group */
export function isSplit(group) {
  return ['split', 'possibly_split'].includes(mergeProtection([...group.sides.values()]).protection);
}

/** A region did not answer for the group, and the other one has no contact with it either. @param {Group} group */
export function isSplitUnknown(group) {
  const sides = [...group.sides.values()];
  return (
    !isSplit(group) && sides.length < 2 && sides.every((side) => side.state !== 'standby' && !side.peer?.reachable)
  );
}

/** Lists the regions that did not answer for every group. @param {Fleet} fleet */
export function listRegionsWithoutStatus(fleet) {
  return listIncompleteRegions(fleet.polls, ({ groups }) => groups.every(({ status }) => status !== null));
}

/** @param {Group} group */
export function listKeywords(group) {
  return [group.name, ...group.labels];
}

/**
 * The rules of `custody group list`: only the sending side knows which writes the standby lacks.
 * @param {Status[]} statuses
 * @returns {Pick<Group, 'protection' | 'lagSeconds' | 'ageSeconds'>}
 */
function mergeProtection(statuses) {
  const senders = statuses
    .filter((status) => status.state !== 'standby')
    .sort((left, right) => right.epoch - left.epoch);
  if (senders.length === 0) {
    const isPeerUnreachable = statuses.some((status) => status.peer?.reachable === false);
    return { protection: isPeerUnreachable ? 'peer_unreachable' : 'unknown', lagSeconds: null, ageSeconds: null };
  }
  if (senders.length > 1 && senders.some((status) => status.split_brain_risk)) {
    return { protection: 'split', lagSeconds: null, ageSeconds: null };
  }
  if (senders.length === 1 && (senders[0].split_brain_risk || senders[0].protection === 'split')) {
    // A survivor stays flagged until it has heard of the stand-down.
    const protection = statuses.length === 1 ? 'possibly_split' : 'resyncing';
    return { protection, lagSeconds: null, ageSeconds: null };
  }
  // Two senders without a flag are a handover from a release, in which the higher epoch holds custody.
  return { protection: senders[0].protection, lagSeconds: senders[0].lag_seconds, ageSeconds: senders[0].age_seconds };
}
