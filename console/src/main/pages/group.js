import { Fragment, h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { Attachments } from '../components/attachments.js';
import { BackupTable } from '../components/backup-table.js';
import { Card, Facts, ItemLink, Labels, Notice, ParentLink } from '../components/basics.js';
import { ClientEntryNotices } from '../components/client-entries.js';
import { StallNotices } from '../components/health.js';
import { HistoryDrawing } from '../components/history-drawing.js';
import { useJobDialog } from '../components/job-dialog.js';
import { Page } from '../components/page.js';
import { ServerTable } from '../components/server-table.js';
import { ServerNotices } from '../components/servers.js';
import { Custody, PROTECTIONS, ProtectionBadge } from '../components/status.js';
import { renderTable } from '../components/table.js';
import { WriteRestrictionNotices } from '../components/write-restriction.js';
import { APPLY_ACTIONS } from '../model/audit-events.js';
import { mergeBackups } from '../model/backups.js';
import { sumBy } from '../model/collections.js';
import { isSplit, mergeGroup } from '../model/fleet.js';
import {
  formatBytes,
  formatCount,
  formatDivergence,
  formatDuration,
  formatEnum,
  formatRepair,
  formatTime,
  NO_VALUE,
} from '../model/format.js';
import { describeEmptyList, listIncompleteRegions } from '../model/polls.js';
import { buildTimeline, isTruncated, MAX_EVENT_COUNT } from '../model/timeline.js';
import { formatLink } from '../routes.js';
import { createBackupProposal } from './backup-proposals.js';
import { LagChart } from './lag-chart.js';
import { RecoveryPoints } from './recovery-points.js';

/** @import { Group } from '../model/fleet.js' */
/** @typedef {Schema<'GroupDetail'> & import('../model/timeline.js').RegionHistory} GroupReport */

/** @param {import('../app.js').PageProps} props */
export function GroupPage({ session, fleet, route: { id: name } }) {
  const polls = useRegionPolls(session, (client) => readReport(client, name));
  const reports = polls.flatMap((poll) => (poll.data && poll.isCurrent ? poll.data : []));
  const incompleteRegions = listIncompleteRegions(polls, (report) => report.status !== null);
  const group = mergeGroup(name, new Map(reports.flatMap(({ region, status }) => (status ? [[region, status]] : []))));
  const hasEntries = reports.some(({ status }) => Object.values(status?.client_entries ?? {}).some(Boolean));
  return h(
    Page,
    { title: name, parent: h(ParentLink, { section: 'groups', title: 'Groups' }), polls },
    reports.length === 0
      ? h('p', { class: 'empty' }, describeEmptyList(incompleteRegions, 'such group', 'Neither region has this group.'))
      : h(GroupContent, { session, group, reports, regions: fleet.regions, incompleteRegions }),
    reports.length > 0 && h(ServerTable, { session, group: name }),
    reports.length > 0 && h(Attachments, { session, group: name, hasEntries }),
  );
}

/**
 * @param {import('../api/region-client.js').RegionClient} client @param {string} name
 * @returns {Promise<GroupReport | null>}
 */
async function readReport(client, name) {
  const detail = await client.findGroup(name);
  const history = detail?.group.status ? await client.findHistory(name) : null;
  return detail && { ...detail, status: detail.group.status, events: history?.events ?? [] };
}

/**
 * @param {{session: import('../api/session.js').Session, group: Group, reports: GroupReport[], regions: string[],
 *   incompleteRegions: string[]}} props
 */
function GroupContent({ session, group, reports, regions, incompleteRegions }) {
  const { proposeJob, jobDialog } = useJobDialog(session);
  const { name } = group;
  return h(
    Fragment,
    null,
    h(
      'div',
      { class: 'toolbar' },
      h(ProtectionBadge, { protection: group.protection }),
      h('span', { class: 'muted' }, PROTECTIONS[group.protection].meaning),
      isSplit(group) &&
        h('a', { class: 'button push', href: formatLink('split', { filter: name }) }, 'Choose survivor'),
    ),
    h(StallNotices, { groups: [group], regions }),
    incompleteRegions.map((region) =>
      h(
        Notice,
        { tone: 'warning', title: `${region} did not answer for this group.` },
        'Its history, backups and changes are missing from this page.',
      ),
    ),
    reports.filter(isTruncated).map(({ region }) =>
      h(Notice, {
        tone: 'neutral',
        title: `${region} keeps only the newest ${formatCount(MAX_EVENT_COUNT, 'change')} of a group.`,
      }),
    ),
    h(WriteRestrictionNotices, { groups: [group] }),
    h(ClientEntryNotices, { session, groups: [group], regions, kinds: ['stale', 'fenced', 'current'] }),
    h(ServerNotices, { session, name, reports }),
    h(
      Card,
      { title: 'History' },
      h(HistoryDrawing, {
        regions,
        points: buildTimeline(
          reports.filter((report) => report.status),
          regions[0],
        ),
      }),
    ),
    h(LagChart, { session, name }),
    h(RecoveryPoints, { session, name, details: reports }),
    h(
      'div',
      { class: 'columns' },
      regions.map((region) =>
        h(SideCard, { group, region, report: reports.find((report) => report.region === region) }),
      ),
      h(DefinitionCard, {
        group,
        spec: reports.find((report) => report.spec && report.status?.state === 'active')?.spec ?? reports[0].spec,
      }),
    ),
    h('h2', null, 'Backups'),
    jobDialog,
    session.isOperator &&
      h(
        'div',
        { class: 'toolbar' },
        reports
          .filter(({ status }) => status?.state === 'active')
          .map(({ region }) =>
            h(
              'button',
              { onClick: () => proposeJob(createBackupProposal(name, region)) },
              `Create backup in ${region}…`,
            ),
          ),
      ),
    h(BackupTable, {
      backups: mergeBackups(reports.flatMap((report) => report.backups)),
      emptyText: describeEmptyList(incompleteRegions, 'backup', 'The group has no backup.'),
    }),
    h(
      'div',
      { class: 'toolbar' },
      h('h2', null, 'Changes'),
      h('a', { class: 'push', href: formatLink('audit', { group: name }) }, 'Audit trail'),
    ),
    h(EventTable, { reports, emptyText: describeEmptyList(incompleteRegions, 'change', 'No change is recorded.') }),
  );
}

/** @param {{group: Group, region: string, report?: GroupReport}} props */
function SideCard({ group, region, report }) {
  const status = report?.status;
  const inSyncReplicas = report?.group.in_sync_replicas;
  return h(
    Card,
    { title: region },
    h(Facts, {
      facts: {
        Custody: h(Custody, { group, region }),
        ...(status && {
          [status.split_brain_risk ? 'Diverged' : 'Not yet mirrored']: formatDivergence(status),
          ...(status.peer_branch && {
            'Held by the other region': formatBytes(status.peer_branch.mirrored_bytes),
            Unsent: formatBytes(status.peer_branch.remaining_bytes),
            'Oldest unsent write': formatDuration(status.peer_branch.age_seconds),
          }),
          'Space per replica': formatBytes(status.stored_bytes),
          'Backups, at most': formatBytes(sumBy(Object.values(report.backup_stored_bytes), (byteCount) => byteCount)),
          'Last write (UTC)': formatTime(status.last_write_time_millis),
          'Running servers': status.running_servers.join(', ') || 'None',
        }),
        ...(report && {
          Primary: report.group.primary ?? 'None',
          Replicas: report.group.replicas
            .map((node) => (inSyncReplicas?.includes(node) ? node : `${node} (not in sync)`))
            .join(', '),
          ...Object.fromEntries(report.repairs.map((repair) => [`Repair of ${repair.node}`, formatRepair(repair)])),
        }),
      },
    }),
  );
}

/** @param {{group: Group, spec: Schema<'GroupSpec'> | null}} props */
function DefinitionCard({ group, spec }) {
  const disks = spec?.servers.flatMap((server) => server.disks) ?? [];
  return (
    spec &&
    h(
      Card,
      { title: 'Definition' },
      h(Facts, {
        facts: {
          RPO: `${formatDuration(spec.rpo_millis / 1000)}, ${{ enforce: 'enforced', report: 'reported', strict: 'strict' }[spec.rpo_policy]}`,
          Lag: formatDuration(group.lagSeconds),
          'Split mirroring': spec.split_mirroring ? 'On' : 'Off',
          Priority: spec.priority,
          'Start after': spec.start_after.join(', ') || NO_VALUE,
          'Recovery points': spec.recovery_points.map(formatSchedule).join(', ') || 'No schedule',
          'IOPS limit': spec.limits?.iops ?? 'None',
          'Bandwidth limit': spec.limits?.bandwidth_bytes ? `${formatBytes(spec.limits.bandwidth_bytes)}/s` : 'None',
          'Automatic takeover': spec.auto_takeover_millis
            ? `After ${formatDuration(spec.auto_takeover_millis / 1000)}`
            : 'Off',
          'On isolation': spec.on_isolation === 'hold' ? 'Hold writes' : 'Continue',
          Content: `${formatCount(spec.servers.length, 'server')}, ${formatCount(disks.length, 'disk')}, ${formatBytes(sumBy(disks, (disk) => disk.size_bytes))}`,
          Labels: group.labels.length > 0 ? h(Labels, { labels: group.labels }) : NO_VALUE,
        },
      }),
    )
  );
}

/** @param {Schema<'PointSchedule'>} schedule */
function formatSchedule({ every_millis: everyMillis, keep_millis: keepMillis }) {
  return `every ${formatDuration(everyMillis / 1000)} for ${formatDuration(keepMillis / 1000)}`;
}

/** @param {{reports: GroupReport[], emptyText: string}} props */
function EventTable({ reports, emptyText }) {
  return renderTable({
    label: 'Changes',
    rows: reports.flatMap(({ region, events }) =>
      events.map((event, index) => ({ ...event, region, key: `${region}/${index}` })),
    ),
    getKey: (event) => event.key,
    emptyText,
    initialOrder: { title: 'Time (UTC)', descending: true },
    columns: [
      {
        title: 'Time (UTC)',
        getValue: (event) => event.time_millis,
        renderCell: (event) => formatTime(event.time_millis),
      },
      { title: 'Region', getValue: (event) => event.region },
      { title: 'Action', getValue: (event) => formatEnum(event.action) },
      { title: 'Epoch', layout: 'numeric', getValue: (event) => event.epoch },
      { title: 'Operator', getValue: (event) => event.operator },
      {
        title: 'Request ID',
        getValue: (event) => event.request_id,
        renderCell: ({ request_id: id, action }) =>
          id && (id.includes('/') || APPLY_ACTIONS.includes(action) ? id : h(ItemLink, { section: 'jobs', id })),
      },
      { title: 'Detail', layout: 'wrapping', getValue: (event) => event.detail },
    ],
  });
}
