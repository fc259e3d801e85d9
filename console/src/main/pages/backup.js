import { h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { Badge, Card, Facts, ItemLink, Notice, ParentLink } from '../components/basics.js';
import { useJobDialog } from '../components/job-dialog.js';
import { Page } from '../components/page.js';
import { isRecoveryPoint } from '../model/backups.js';
import { formatBytes, formatEnum, formatTime } from '../model/format.js';
import { isPending } from '../model/jobs.js';
import { describeEmptyList, listIncompleteRegions } from '../model/polls.js';
import { formatLink } from '../routes.js';
import { listBackupProposals } from './backup-proposals.js';

/** @param {import('../app.js').PageProps} props */
export function BackupPage({ session, fleet, route: { id } }) {
  const polls = useRegionPolls(session, (client) => client.findBackup(id));
  const copyJobs = useRegionPolls(session, (client) => listCopyJobs(client, id)).flatMap(
    (poll) => (poll.isCurrent && poll.data) || [],
  );
  const { proposeJob, jobDialog } = useJobDialog(session);
  const copies = polls.flatMap((poll) => poll.data ?? []);
  const incompleteRegions = listIncompleteRegions(polls);
  const ownerId = id.replace(/-fork$/, '');
  const isFork = ownerId !== id;
  const group = fleet.groups.find(({ name }) => name === copies.at(0)?.group);
  // The last answer of an unreachable region does not prove that its copy still exists.
  const knownCopies = polls.map(({ region, data, isCurrent }) => ({ region, copy: isCurrent ? data : null }));

  /** @param {Schema<'BackupView'>} backup */
  function renderCopy(backup) {
    if (incompleteRegions.includes(backup.stored_in)) {
      return h(
        Card,
        {
          key: backup.stored_in,
          title: `Last seen in ${backup.stored_in}`,
          actions: h(Badge, { tone: 'danger' }, 'No answer'),
        },
        h('p', { class: 'muted' }, 'It is unknown whether this copy still exists.'),
      );
    }
    const peer = knownCopies.find(({ region }) => region !== backup.stored_in);
    const restoreRegion =
      [backup.stored_in, ...(peer?.copy === null ? [peer.region] : [])].find(
        (region) => group?.sides.get(region)?.state === 'active',
      ) ?? null;
    return h(
      Card,
      {
        key: backup.stored_in,
        title: `Stored in ${backup.stored_in}`,
        actions: h(Badge, { tone: backup.held ? 'good' : 'neutral' }, backup.held ? 'Held' : 'Not held'),
      },
      session.isOperator &&
        h(
          'div',
          { class: 'toolbar' },
          listBackupProposals(backup, peer, restoreRegion)
            .filter(({ action }) => action !== 'copy_backup' || copyJobs.length === 0)
            .filter(({ action }) => !isFork || action.startsWith('restore'))
            .map((proposal) => h('button', { onClick: () => proposeJob(proposal) }, `${proposal.submitLabel}…`)),
        ),
      session.isOperator &&
        restoreRegion === null &&
        h('p', { class: 'muted' }, 'A restore in place uses a copy in the region where the group is active.'),
      backup.held_until_millis !== null &&
        h(Notice, {
          tone: 'neutral',
          title: `Held until ${formatTime(backup.held_until_millis)} UTC. No request can end this hold.`,
        }),
      backup.expiry_time_millis !== null &&
        h(Notice, {
          tone: 'warning',
          title: `This copy expires at ${formatTime(backup.expiry_time_millis)} UTC, unless it is held.`,
        }),
      backup.lost_ranges.length > 0 &&
        h(
          Notice,
          { tone: 'danger', title: 'Blocks of this copy are lost.' },
          h('code', null, `custody backup verify ${id}`),
          ' lists them.',
        ),
      h(
        'p',
        { class: 'muted' },
        'Read-only NBD exports: ',
        h('code', null, isFork ? `fork:${ownerId}/DISK` : `backup:${id}/DISK`),
      ),
      isSideOfSplit(backup) &&
        h(
          'p',
          { class: 'muted' },
          backup.fork_id
            ? ['The disks at the fork: ', h(ItemLink, { section: 'backups', id: backup.fork_id })]
            : 'This copy does not have the disks at the fork.',
        ),
    );
  }

  return h(
    Page,
    { title: id, parent: h(ParentLink, { section: 'backups', title: 'Backups' }), polls },
    jobDialog,
    isFork &&
      h(
        Notice,
        { tone: 'neutral', title: 'This is the last state that both sides of a split shared.' },
        'It is held, copied and deleted with ',
        h(ItemLink, { section: 'backups', id: ownerId }),
        '.',
      ),
    copyJobs.map((job) =>
      h(
        Notice,
        { tone: 'busy', title: `A copy from ${job.region} is running.` },
        `Submitted by ${job.operator} at ${formatTime(job.submit_time_millis)} UTC. `,
        h('a', { href: formatLink('jobs', { id: job.request_id }) }, 'Show job'),
      ),
    ),
    copies.length === 0
      ? h(
          'p',
          { class: 'empty' },
          describeEmptyList(incompleteRegions, 'copy of this backup', 'Neither region stores this backup.'),
        )
      : [h('div', { class: 'columns' }, copies.map(renderCopy)), h(LabelCard, { backup: copies[0] })],
  );
}

/** Lists the region's jobs that have yet to copy the backup. @param {import('../api/region-client.js').RegionClient} client @param {string} backupId */
async function listCopyJobs(client, backupId) {
  const summaries = (await client.listJobs()).jobs.filter((job) => job.action === 'copy_backup' && !job.finished);
  const jobs = await Promise.all(summaries.map((job) => client.findJob(job.request_id)));
  return jobs
    .filter((job) => job !== null)
    .filter((job) => job.results.some((result) => result.backup_id === backupId && isPending(result.outcome)));
}

/** @param {Schema<'BackupView'>} backup */
function isSideOfSplit({ cause }) {
  return cause === 'stand_down' || cause === 'peer_branch';
}

/** @param {{backup: Schema<'BackupView'>}} props */
function LabelCard({ backup }) {
  const defaultBase =
    isSideOfSplit(backup) || backup.cause === 'fork'
      ? 'The fork'
      : isRecoveryPoint(backup)
        ? 'The previous point, or empty disks'
        : 'Empty disks';
  const disks = backup.spec.servers.flatMap((server) => server.disks);
  return h(
    Card,
    { title: 'Label' },
    h(Facts, {
      facts: {
        Group: h(ItemLink, { section: 'groups', id: backup.group }),
        'Data of': `${backup.region}, epoch ${backup.epoch}`,
        Cause: `${formatEnum(backup.cause)}, by ${backup.operator}`,
        Quiesced: backup.quiesced === null ? '–' : backup.quiesced ? 'Yes' : 'No, the freeze failed',
        'Request ID': h(ItemLink, { section: 'jobs', id: backup.request_id }),
        'Fork (UTC)': formatTime(backup.fork_time_millis || null),
        'Sealed (UTC)': formatTime(backup.seal_time_millis),
        'Compared with': backup.replaced_by ? h(ItemLink, { section: 'backups', id: backup.replaced_by }) : defaultBase,
        Diverged:
          (isRecoveryPoint(backup) && backup.diverged_bytes > 0 ? 'Up to ' : '') + formatBytes(backup.diverged_bytes),
        Differing:
          backup.differing_bytes === null && !isRecoveryPoint(backup)
            ? 'Not compared yet'
            : formatBytes(backup.differing_bytes),
        Disks: disks.map((disk) => `${disk.name} (${formatBytes(disk.size_bytes)})`).join(', '),
        'Export to files': h('code', null, `custody backup export ${backup.id} --output-directory DIR`),
      },
    }),
  );
}
