import { h } from 'preact';
import { useState } from 'preact/hooks';
import { useRegionPolls } from '../api/hooks.js';
import { Card, ItemLink, Notice } from '../components/basics.js';
import { readValue } from '../components/filters.js';
import { useJobDialog } from '../components/job-dialog.js';
import { isRecoveryPoint, listPointChanges } from '../model/backups.js';
import { formatBytes, formatCount, formatTime } from '../model/format.js';
import { listBackupProposals } from './backup-proposals.js';

/** @import { PointChange } from '../model/backups.js' */
/** @import { Session } from '../api/session.js' */

const CONDITION_TEXTS = {
  thinned: 'A shortage of space has removed points in the last 24 hours.',
  limit_exceeded: 'A limit on the group’s state prevents new points.',
  refusing_writes: 'Space is short and no further point may be removed, so this region takes no data for the group.',
};

/** Shows a timeline for each region that stores points. @param {{session: Session, name: string, details: Schema<'GroupDetail'>[]}} props */
export function RecoveryPoints({ session, name, details }) {
  const polls = useRegionPolls(session, (client) => client.listScheduledPoints(name));
  return details.map(({ region, group: { status }, backups }) => {
    const scheduled = polls.find((poll) => poll.region === region)?.data?.backups ?? [];
    const changes = listPointChanges([...backups.filter(isRecoveryPoint), ...scheduled]);
    return status && changes.length > 0 && h(PointTimeline, { key: region, session, region, status, changes });
  });
}

/** @param {{session: Session, region: string, status: Schema<'GroupView.Status'>, changes: PointChange[]}} props */
function PointTimeline({ session, region, status, changes }) {
  const { proposeJob, jobDialog } = useJobDialog(session);
  const [selectedId, setSelectedId] = useState('');
  const selected = changes.find(({ point }) => point.id === selectedId)?.point;
  const { condition = 'ok', uncopied_count: uncopiedCount = 0 } = status.recovery_points ?? {};
  return h(
    Card,
    { title: `Recovery points in ${region}` },
    condition !== 'ok' && h(Notice, { tone: 'danger', title: CONDITION_TEXTS[condition] }),
    uncopiedCount > 1 &&
      h(Notice, { tone: 'warning', title: `The other region lacks ${formatCount(uncopiedCount, 'point')} so far.` }),
    h(ChangeBars, { changes, selectedId, onSelect: setSelectedId }),
    h(
      'div',
      { class: 'toolbar' },
      h(
        'select',
        {
          'aria-label': 'Recovery point',
          value: selected?.id ?? '',
          onChange: (/** @type {Event} */ event) => setSelectedId(readValue(event)),
        },
        h('option', { value: '' }, `Select one of ${formatCount(changes.length, 'point')}`),
        changes
          .map((change) => h('option', { key: change.point.id, value: change.point.id }, formatChange(change)))
          .reverse(),
      ),
      selected && h(ItemLink, { section: 'backups', id: selected.id }),
      selected &&
        session.isOperator &&
        listBackupProposals(selected, undefined, status.state === 'active' ? region : null)
          .filter(({ action }) => action.startsWith('restore'))
          .map((proposal) => ({
            ...proposal,
            title: `${proposal.title}: ${formatTime(selected.seal_time_millis)} UTC`,
          }))
          .map((proposal) => h('button', { onClick: () => proposeJob(proposal) }, `${proposal.submitLabel}…`)),
    ),
    jobDialog,
  );
}

/** @param {{changes: PointChange[], selectedId: string, onSelect: (pointId: string) => void}} props */
function ChangeBars({ changes, selectedId, onSelect }) {
  const maxBytesPerSecond = Math.max(1, ...changes.map((change) => change.bytesPerSecond));
  return h(
    'figure',
    { class: 'point-timeline' },
    h(
      'div',
      { class: 'bars', 'aria-hidden': true },
      changes.map((change) =>
        h(
          'div',
          {
            key: change.point.id,
            class: change.point.id === selectedId ? 'selected' : '',
            title: formatChange(change),
            onClick: () => onSelect(change.point.id),
          },
          h('span', { style: { height: `${(100 * change.bytesPerSecond) / maxBytesPerSecond}%` } }),
        ),
      ),
    ),
    h(
      'figcaption',
      { class: 'muted' },
      h('span', null, formatTime(changes[0].point.seal_time_millis)),
      h(
        'span',
        null,
        `Each bar is the rate of change up to a point, at most ${formatBytes(Math.round(maxBytesPerSecond))}/s. To undo a peak, restore the point before it.`,
      ),
      h('span', null, `${formatTime(changes[changes.length - 1].point.seal_time_millis)} UTC`),
    ),
  );
}

/** @param {PointChange} change */
function formatChange({ point, changedBytes }) {
  const size = changedBytes === null ? 'the oldest' : `up to ${formatBytes(changedBytes)} changed`;
  return `${formatTime(point.seal_time_millis)}: ${size} (${point.region}, epoch ${point.epoch}${point.quiesced === null ? '' : point.quiesced ? ', quiesced' : ', freeze failed'})`;
}
