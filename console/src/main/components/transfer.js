import { h } from 'preact';
import { formatBytes, formatCount, formatDuration, formatNumber } from '../model/format.js';
import { Facts, Notice } from './basics.js';

/** @param {Schema<'JobAction'>} action */
export function hasTransfers(action) {
  return action === 'resync' || action === 'reseed';
}

/** @param {Schema<'JobProgress'>} progress */
export function isTransferComplete(progress) {
  return progress.completed_group_count === progress.group_count;
}

/** The progress of the deltas that one region receives after standing down. @param {{progress: Schema<'JobProgress'>}} props */
export function TransferProgress({ progress }) {
  const isComplete = isTransferComplete(progress);
  const fraction = isComplete ? 1 : progress.transferred_bytes / Math.max(progress.total_bytes, 1);
  const remainingText = progress.remaining_seconds === null ? 'Unknown' : formatDuration(progress.remaining_seconds);
  return h(
    'div',
    { class: 'stack' },
    h(
      'div',
      { class: 'toolbar' },
      h('strong', null, isComplete ? 'Transfer complete' : `${Math.floor(fraction * 100)}% received`),
      h(
        'span',
        { class: 'muted push' },
        `${formatBytes(progress.transferred_bytes)} of ${formatBytes(progress.total_bytes)}`,
      ),
    ),
    h('progress', { value: fraction, class: isComplete ? 'good' : 'busy', 'aria-label': 'Received' }),
    h(Facts, {
      layout: 'figures',
      facts: {
        'Groups complete': `${formatNumber(progress.completed_group_count)} of ${formatNumber(progress.group_count)}`,
        ...(!isComplete && {
          Rate: `${formatBytes(progress.bytes_per_second)}/s`,
          'Link use': `${Math.round(progress.link_utilization * 100)}%`,
          'Time left': remainingText,
        }),
      },
    }),
    progress.unavailable_group_count > 0 &&
      h(
        Notice,
        { tone: 'warning', title: `${formatCount(progress.unavailable_group_count, 'group')} did not answer.` },
        'The figures leave them out.',
      ),
  );
}
