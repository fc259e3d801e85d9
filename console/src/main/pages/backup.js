import { h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { Badge, Card, Facts, ItemLink, ParentLink } from '../components/basics.js';
import { useJobDialog } from '../components/job-dialog.js';
import { Page } from '../components/page.js';
import { formatBytes, formatEnum, formatTime } from '../model/format.js';
import { describeEmptyList, listIncompleteRegions } from '../model/polls.js';
import { listBackupProposals } from './backup-proposals.js';

/** @param {import('../app.js').PageProps} props */
export function BackupPage({ session, fleet, route: { id } }) {
  const polls = useRegionPolls(session, (client) => client.findBackup(id));
  const { proposeJob, jobDialog } = useJobDialog(session);
  const copies = polls.flatMap((poll) => poll.data ?? []);
  const incompleteRegions = listIncompleteRegions(polls);
  const group = fleet.groups.find(({ name }) => name === copies.at(0)?.group);
  // The last answer of an unreachable region does not prove that its copy still exists.
  const regionWithoutCopy = polls.find((poll) => !poll.data || !poll.isCurrent)?.region;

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
    const isActive = group?.sides.get(backup.stored_in)?.state === 'active';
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
          listBackupProposals(backup, regionWithoutCopy, isActive).map((proposal) =>
            h('button', { onClick: () => proposeJob(proposal) }, `${proposal.submitLabel}…`),
          ),
        ),
      session.isOperator &&
        !isActive &&
        h('p', { class: 'muted' }, 'A restore in place uses a copy in the region where the group is active.'),
      h('p', { class: 'muted' }, 'Read-only NBD exports: ', h('code', null, `backup:${id}/DISK`)),
    );
  }

  return h(
    Page,
    { title: id, parent: h(ParentLink, { section: 'backups', title: 'Backups' }), polls },
    jobDialog,
    copies.length === 0
      ? h(
          'p',
          { class: 'empty' },
          describeEmptyList(incompleteRegions, 'copy of this backup', 'Neither region stores this backup.'),
        )
      : [h('div', { class: 'columns' }, copies.map(renderCopy)), h(LabelCard, { backup: copies[0] })],
  );
}

/** @param {{backup: Schema<'BackupView'>}} props */
function LabelCard({ backup }) {
  const disks = backup.spec.servers.flatMap((server) => server.disks);
  return h(
    Card,
    { title: 'Label' },
    h(Facts, {
      facts: {
        Group: h(ItemLink, { section: 'groups', id: backup.group }),
        'Data of': `${backup.region}, epoch ${backup.epoch}`,
        Cause: `${formatEnum(backup.cause)}, by ${backup.operator}`,
        'Request ID': h(ItemLink, { section: 'jobs', id: backup.request_id }),
        'Fork (UTC)': formatTime(backup.fork_time_millis),
        'Sealed (UTC)': formatTime(backup.seal_time_millis),
        'Written since the fork': formatBytes(backup.diverged_bytes),
        'Differing from the fork':
          backup.differing_bytes === null ? 'Not compared yet' : formatBytes(backup.differing_bytes),
        Disks: disks.map((disk) => `${disk.name} (${formatBytes(disk.size_bytes)})`).join(', '),
        'Export to files': h('code', null, `custody backup export ${backup.id} --output-directory DIR`),
      },
    }),
  );
}
