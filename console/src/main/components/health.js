import { h } from 'preact';
import { abbreviateNames, formatCount, formatDuration } from '../model/format.js';
import { formatLink } from '../routes.js';
import { GroupLinks, Notice } from './basics.js';

/** @type {Record<Schema<'Stall.Kind'>, string>} */
const STALL_SUBJECTS = { commit: 'Commits', transfer: 'Transfers' };

/** Names the groups whose commits or transfers make no progress, whatever their protection. @param {{groups: import('../model/fleet.js').Group[], regions: string[]}} props */
export function StallNotices({ groups, regions }) {
  return regions.flatMap((region) =>
    Object.entries(STALL_SUBJECTS).map(([kind, subject]) => {
      const stalls = groups.flatMap(({ name, sides, isStale }) => {
        const stall = sides.get(region)?.stall;
        return !isStale && stall?.kind === kind ? { name, seconds: stall.seconds } : [];
      });
      return (
        stalls.length > 0 &&
        h(
          Notice,
          { tone: 'danger', title: `${subject} of ${formatCount(stalls.length, 'group')} have stalled in ${region}:` },
          h(GroupLinks, { names: stalls.map(({ name }) => name) }),
          `. No progress for up to ${formatDuration(Math.max(...stalls.map(({ seconds }) => seconds)))}.`,
        )
      );
    }),
  );
}

/** No list of groups has a deleted one. @param {Pick<import('../model/fleet.js').Fleet, 'polls'>} props */
export function ThinnedPointNotices({ polls }) {
  return polls.map(({ region, data, isCurrent }) => {
    const names = (isCurrent && data?.thinned_deleted_groups) || [];
    return (
      names.length > 0 &&
      h(
        Notice,
        {
          tone: 'warning',
          title: `Recovery points of ${formatCount(names.length, 'deleted group')} were thinned in ${region}:`,
        },
        `${abbreviateNames(names)}. To list those that remain: `,
        h('code', null, 'custody backup list --cause schedule'),
      )
    );
  });
}

/** A member that has been removed as a node still counts for the quorum. @param {{region: string, ensemble: Schema<'EnsembleHealth'>}} props */
export function EnsembleNotice({ region, ensemble: { members } }) {
  const faults = members.filter(({ state }) => state !== 'serving').map(({ name, state }) => `${name} is ${state}`);
  const spareCount = members.length - faults.length - (Math.floor(members.length / 2) + 1);
  const margin =
    spareCount > 0
      ? `The quorum survives ${formatCount(spareCount, 'more failure')}`
      : 'One more failure ends the quorum';
  return (
    faults.length > 0 &&
    h(
      Notice,
      {
        tone: 'warning',
        title: `Only ${members.length - faults.length} of ${formatCount(members.length, 'ZooKeeper member')} serving in ${region}:`,
      },
      `${faults.join(', ')}. ${spareCount < 0 ? 'The quorum is lost, so the region runs no job and replaces no failed replica' : margin}.`,
    )
  );
}

/** @param {Pick<Schema<'NodeList'>, 'region' | 'witness'>} props */
export function WitnessNotice({ region, witness: { state, address, problem } }) {
  const cause = {
    none: null,
    leased: null,
    awaiting_peer: [
      'It grants nothing until it has heard the other region. If that is down: ',
      h('code', null, `custody witness reset --region ${region}`),
    ],
    unreachable: `It is unreachable: ${problem}.`,
    refused: `It refuses: ${problem}.`,
    no_quorum: problem ? `It is not contacted: ${problem}.` : 'The region has no ZooKeeper quorum.',
  }[state];
  const title = `${region} has no lease at the witness ${address}, and takes over nothing automatically.`;
  return cause && h(Notice, { tone: 'warning', title }, cause);
}

/** @param {Pick<Schema<'NodeList'>, 'region' | 'nodes'>} props */
export function FailingDiskNotices({ region, nodes }) {
  return nodes
    .filter((node) => node.failing_disk)
    .map((node) =>
      h(
        Notice,
        { tone: 'danger', title: `Node ${node.name} has a failing disk.` },
        'To move its replicas: ',
        h('code', null, `custody node drain ${node.name} --region ${region}`),
      ),
    );
}

/** Shows one notice for each number of remaining copies, the lowest first. @param {Pick<Schema<'NodeList'>, 'region' | 'missing_replicas'>} props */
export function MissingReplicaNotices({ region, missing_replicas: missingReplicas }) {
  return [...new Set(missingReplicas.map((entry) => entry.in_sync_count))].sort().map((inSyncCount) => {
    const entries = missingReplicas.filter((entry) => entry.in_sync_count === inSyncCount);
    return h(
      Notice,
      {
        tone: inSyncCount < 2 ? 'danger' : 'warning',
        title: `${formatCount(entries.length, 'group')} with ${inSyncCount} of 3 copies in sync in ${region}:`,
      },
      h(GroupLinks, { names: entries.map((entry) => entry.group) }),
      '. ',
      h('a', { href: formatLink('nodes') }, 'List the missing replicas'),
    );
  });
}

/** Names the released groups that the peer cannot have taken over, as when a cut interrupts a failover. @param {{groups: import('../model/fleet.js').Group[], regions: string[]}} props */
export function InactiveGroupNotices({ groups, regions }) {
  return regions.map((region) => {
    const names = groups.flatMap(({ name, sides, isStale }) => {
      const side = sides.get(region);
      const hasStandby = [...sides.values()].some(({ state }) => state === 'standby');
      return !isStale && hasStandby && side?.state === 'released' && !side.peer?.reachable ? name : [];
    });
    return (
      names.length > 0 &&
      h(
        Notice,
        { tone: 'danger', title: `${formatCount(names.length, 'group')} active in neither region:` },
        h(GroupLinks, { names }),
        `. ${region} has released custody, and does not reach the other region. To run the servers again with all their writes, cancel any failover, and take over in ${region}.`,
      )
    );
  });
}
