import { h } from 'preact';
import { formatEnum, formatNumber } from '../model/format.js';
import { Badge } from './basics.js';

/** @import { Job, RowStatus } from '../model/jobs.js' */
/** @import { Tone } from './basics.js' */

/** In the order of urgency. @type {Record<RowStatus, Tone>} */
export const STATUS_TONES = {
  failed: 'danger',
  refused: 'danger',
  blocked: 'danger',
  peer_unreachable: 'danger',
  interrupted: 'warning',
  superseded: 'warning',
  missing: 'warning',
  unknown: 'warning',
  cancelled: 'neutral',
  running: 'busy',
  resyncing: 'busy',
  catching_up: 'busy',
  queued: 'neutral',
  protected: 'good',
  done: 'good',
};

/** @type {Record<string, string | undefined>} */
const STATUS_TEXTS = {
  peer_unreachable: 'waiting for the link',
  missing: 'without a result',
  protected: 'reprotected',
};

/** @type {Record<Job['state'], Tone>} */
export const STATE_TONES = { running: 'busy', done: 'good', incomplete: 'danger', unconfirmed: 'warning' };

/** @param {string} status */
export function formatStatus(status) {
  return STATUS_TEXTS[status] ?? status.replaceAll('_', ' ');
}

/** @param {{job: Job}} props */
export function JobStateBadge({ job: { state } }) {
  return h(Badge, { tone: STATE_TONES[state] }, formatEnum(state));
}

/** @param {{counts: Map<string, number>}} props */
export function StatusCounts({ counts }) {
  return h(
    'span',
    { class: 'badges' },
    Object.entries(STATUS_TONES).map(([status, tone]) => {
      const count = counts.get(status) ?? 0;
      return count > 0 && h(Badge, { tone }, `${formatNumber(count)} ${formatStatus(status)}`);
    }),
  );
}
