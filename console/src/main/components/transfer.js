import { h } from 'preact';
import { abbreviateNames, formatBytes, formatCount, formatDurationRange, formatNumber } from '../model/format.js';
import { Facts, Notice } from './basics.js';

/**
 * The progress of the deltas that one region receives after standing down.
 * @param {{progress: Schema<'JobProgress'>, state: Schema<'JobState'>}} props `state` is that of the region's job
 */
export function TransferProgress({ progress, state }) {
  if (progress.group_count === 0) {
    return h('p', { class: 'muted' }, 'Nothing was transferred.');
  }
  if (state === 'incomplete') {
    const groupCount = progress.group_count + progress.excluded_group_count;
    return h(
      'p',
      null,
      `${formatNumber(progress.group_count)} of ${formatCount(groupCount, 'group')} stood down. The table has each group’s result.`,
    );
  }
  const isDone = state === 'done';
  const hasAllDeltas = isDone || progress.completed_group_count === progress.group_count;
  const fraction = hasAllDeltas ? 1 : progress.transferred_bytes / Math.max(progress.total_bytes, 1);
  const cutCount = progress.peer_unreachable_group_count;
  return h(
    'div',
    { class: 'stack' },
    h(
      'div',
      { class: 'toolbar' },
      h('strong', null, isDone ? 'Transfer complete' : `${Math.floor(fraction * 100)}% received`),
      // A group keeps the byte counts of its latest resync only.
      progress.total_bytes > 0 &&
        h(
          'span',
          { class: 'muted push' },
          `${formatBytes(progress.transferred_bytes)} of ${formatBytes(progress.total_bytes)}`,
        ),
    ),
    h('progress', { value: fraction, class: isDone ? 'good' : 'busy', 'aria-label': 'Received' }),
    !hasAllDeltas &&
      h(Facts, {
        layout: 'figures',
        facts: {
          'Groups received': `${formatNumber(progress.completed_group_count)} of ${formatNumber(progress.group_count)}`,
          // The rates are averages, which outlast a cut.
          ...(cutCount === 0 && {
            Rate: `${formatBytes(progress.bytes_per_second)}/s`,
            'Link use': `${Math.round(progress.link_utilization * 100)}%`,
            'Time left': formatDurationRange(progress.min_remaining_seconds, progress.max_remaining_seconds),
          }),
        },
      }),
    cutCount > 0 &&
      h(
        Notice,
        { tone: 'danger', title: `The surviving region cannot be reached for ${formatCount(cutCount, 'group')}.` },
        'The transfers continue when the link is back.',
      ),
    progress.stalled_groups.length > 0 &&
      h(
        Notice,
        { tone: 'warning', title: `Stalled: ${abbreviateNames(progress.stalled_groups)}` },
        'The time left is unknown until data arrives again.',
      ),
    progress.unavailable_group_count > 0 &&
      h(
        Notice,
        { tone: 'warning', title: `${formatCount(progress.unavailable_group_count, 'group')} did not answer.` },
        'Their figures are old or missing.',
      ),
  );
}
