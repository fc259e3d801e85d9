import { h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { Badge, Card, Facts, Icon } from '../components/basics.js';
import { ClientEntryNotices } from '../components/client-entries.js';
import {
  EnsembleNotice,
  FailingDiskNotices,
  MissingReplicaNotices,
  InactiveGroupNotices,
  StallNotices,
  ThinnedPointNotices,
  WitnessNotice,
} from '../components/health.js';
import { StatusCounts } from '../components/job-status.js';
import { JobTable } from '../components/job-tables.js';
import { Page } from '../components/page.js';
import { PROTECTIONS, ProtectionBadge } from '../components/status.js';
import { WriteRestrictionNotices } from '../components/write-restriction.js';
import { TransferProgress } from '../components/transfer.js';
import { countBy } from '../model/collections.js';
import { isSplit } from '../model/fleet.js';
import { formatCount, formatDuration, formatEnum, formatNumber, NO_VALUE } from '../model/format.js';
import { hasTransfers, mergeJobLists } from '../model/jobs.js';
import { isSettled } from '../model/polls.js';
import { formatLink } from '../routes.js';

/** @import { Fleet, Group, Protection } from '../model/fleet.js' */

const RECENT_JOB_COUNT = 5;

/** @param {import('../app.js').PageProps} props */
export function OverviewPage({ session, fleet }) {
  const polls = useRegionPolls(session, readActivity);
  const jobs = mergeJobLists(polls);
  return h(
    Page,
    { title: 'Overview', polls: fleet.polls },
    polls.map(({ data, isCurrent }) => isCurrent && data && h(EnsembleNotice, data)),
    polls.map(({ data, isCurrent }) => isCurrent && data && h(WitnessNotice, data)),
    polls.map(({ data, isCurrent }) => isCurrent && data && h(FailingDiskNotices, data)),
    polls.map(({ data, isCurrent }) => isCurrent && data && h(MissingReplicaNotices, data)),
    h(InactiveGroupNotices, fleet),
    h(StallNotices, fleet),
    h(ThinnedPointNotices, fleet),
    h(WriteRestrictionNotices, { groups: fleet.groups }),
    h(ClientEntryNotices, { session, groups: fleet.groups, regions: fleet.regions, kinds: ['stale', 'fenced'] }),
    h(
      'section',
      { class: 'card', 'aria-label': 'Protection' },
      h(Headline, { fleet }),
      h(ProtectionChart, { groups: fleet.groups }),
    ),
    h(
      'div',
      { class: 'columns' },
      polls.map(({ region, data, isCurrent }) =>
        h(RegionCard, { region, fleet, nodes: isCurrent ? data?.nodes : undefined, witness: data?.witness }),
      ),
    ),
    jobs.map((job) => job.state === 'running' && h(RunningJobCard, { job, polls })),
    h('h2', null, 'Recent jobs'),
    (jobs.length > 0 || polls.every(isSettled)) && h(JobTable, { jobs: jobs.slice(0, RECENT_JOB_COUNT), polls }),
  );
}

/** @param {import('../api/region-client.js').RegionClient} client */
async function readActivity(client) {
  const [nodeList, { jobs }] = await Promise.all([client.listNodes(), client.listJobs()]);
  const transfers = await Promise.all(
    jobs
      .filter((job) => job.state === 'running' && hasTransfers(job.action))
      .map((job) => client.findProgress(job.request_id)),
  );
  return { ...nodeList, jobs, transfers };
}

/** @param {{job: import('../model/jobs.js').Job, polls: import('../model/polls.js').Poll<Awaited<ReturnType<typeof readActivity>>>[]}} props */
function RunningJobCard({ job, polls }) {
  return h(
    Card,
    {
      title: formatEnum(job.action) + (hasTransfers(job.action) ? ` of ${formatCount(job.groupCount, 'group')}` : ''),
      actions: h('a', { href: formatLink('jobs', { id: job.requestId }) }, 'Show job'),
    },
    h(StatusCounts, job),
    h(
      'div',
      { class: 'columns' },
      polls.map(({ region, data, isCurrent }) => {
        const progress = isCurrent && data?.transfers.find((transfer) => transfer?.request_id === job.requestId);
        return (
          progress &&
          h(
            'div',
            null,
            h('p', { class: 'muted' }, `Into ${region}`),
            h(TransferProgress, { progress, state: 'running' }),
          )
        );
      }),
    ),
  );
}

/** @param {{fleet: Fleet}} props */
function Headline({ fleet: { groups, polls } }) {
  const splitCount = groups.filter(isSplit).length;
  const unprotectedCount = groups.filter((group) => group.protection !== 'protected').length;
  /** @param {import('../components/basics.js').Tone} tone @param {string} text @param {import('preact').ComponentChild} [link] */
  const renderHeadline = (tone, text, link) =>
    h('div', { class: 'headline' }, h(Icon, { tone }), h('h2', null, text), link);
  /** @param {number} count */
  const formatShare = (count) =>
    `${formatNumber(count)} of ${formatCount(groups.length, 'group')} ${count === 1 ? 'is' : 'are'}`;
  if (!polls.some((poll) => poll.isCurrent)) {
    return renderHeadline('danger', 'The state of the groups is unknown');
  }
  if (groups.length === 0) {
    return renderHeadline('neutral', 'No groups to show');
  }
  const protections = new Set(groups.map((group) => group.protection));
  if (splitCount > 0) {
    return renderHeadline(
      'danger',
      `${formatShare(splitCount)} ${protections.has('possibly_split') ? 'possibly ' : ''}split`,
      h('a', { class: 'button primary push', href: formatLink('split') }, 'Choose survivors'),
    );
  }
  return unprotectedCount > 0
    ? renderHeadline(
        'warning',
        `${formatShare(unprotectedCount)} not ${protections.has('unknown') ? 'known to be ' : ''}protected`,
      )
    : renderHeadline('good', `${formatShare(groups.length)} protected`);
}

/** @param {{groups: Group[]}} props */
function ProtectionChart({ groups }) {
  const counts = countBy(groups, (group) => group.protection);
  const shares = /** @type {Protection[]} */ (Object.keys(PROTECTIONS))
    .map((protection) => ({ protection, count: counts.get(protection) ?? 0, ...PROTECTIONS[protection] }))
    .filter(({ count }) => count > 0);
  return h(
    'div',
    { class: 'stack' },
    h(
      'div',
      { class: 'share-bar', 'aria-hidden': true },
      shares.map(({ tone, count }) => h('span', { class: tone, style: { flexGrow: count } })),
    ),
    h(
      'div',
      { class: 'shares' },
      shares.map(({ protection, count, meaning }) =>
        h(
          'a',
          { key: protection, href: formatLink('groups', { protection: formatEnum(protection) }) },
          h('span', { class: 'toolbar' }, h('strong', null, formatNumber(count)), h(ProtectionBadge, { protection })),
          h('span', { class: 'muted' }, meaning),
        ),
      ),
    ),
  );
}

/** @param {{region: string, fleet: Fleet, nodes?: Schema<'NodeList.NodeView'>[], witness?: Schema<'WitnessStatus'>}} props */
function RegionCard({ region, fleet, nodes, witness }) {
  if (fleet.polls.some((poll) => poll.region === region && !poll.isCurrent)) {
    return h(
      Card,
      { title: region, actions: h(Badge, { tone: 'danger' }, 'No answer') },
      h('p', { class: 'muted' }, 'Its current state is unknown.'),
    );
  }
  const counts = countBy(fleet.groups, (group) => group.sides.get(region)?.state ?? 'unavailable');
  const liveCount = nodes?.filter((node) => node.live).length;
  return h(
    Card,
    {
      title: region,
      actions: nodes && [
        witness?.address &&
          h(
            Badge,
            { tone: witness.state === 'leased' ? 'good' : 'warning' },
            witness.state === 'leased' ? 'Witness reached' : 'No witness lease',
          ),
        h(
          Badge,
          { tone: liveCount === nodes.length ? 'good' : 'warning' },
          `${liveCount} of ${formatCount(nodes.length, 'node')} up`,
        ),
      ],
    },
    h(Facts, {
      layout: 'figures',
      facts: {
        Active: formatNumber(counts.get('active') ?? 0),
        Standby: formatNumber(counts.get('standby') ?? 0),
        ...(counts.has('released') && { Released: formatNumber(counts.get('released') ?? 0) }),
        Unavailable: formatNumber(counts.get('unavailable') ?? 0),
        'Oldest unmirrored write': describeOldestAge(fleet.groups, region),
      },
    }),
  );
}

/** One group of unknown age makes the maximum a lower bound. @param {Group[]} groups @param {string} region */
function describeOldestAge(groups, region) {
  const ages = groups
    .map((group) => group.sides.get(region))
    .filter((side) => side?.state !== 'standby')
    .map((side) => side?.age_seconds ?? null);
  const maxAge = Math.max(0, ...ages.map((age) => age ?? 0));
  if (ages.includes(null)) {
    return maxAge < 1 ? 'Unknown' : `At least ${formatDuration(maxAge)}`;
  }
  return ages.length === 0 ? NO_VALUE : formatDuration(maxAge);
}
