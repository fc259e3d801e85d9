import { h } from 'preact';
import { Notice } from './basics.js';

/** @type {Record<Schema<'ServerCondition.State'>, string>} */
const PREDICATES = {
  pending: 'is not confirmed as running',
  failed: 'failed to start',
  crashed: 'has crashed',
  paused: 'is paused',
  stopped: 'is stopped',
  unknown: 'may not be running',
};

/** @param {{statuses: (Schema<'GroupView.Status'> | null)[]}} props */
export function ServerNotices({ statuses }) {
  return statuses
    .flatMap((status) => status?.servers_not_running ?? [])
    .map(({ name, host, state, message }) =>
      h(
        Notice,
        { tone: state === 'pending' ? 'warning' : 'danger', title: `Server ${name} ${PREDICATES[state]} on ${host}:` },
        message,
      ),
    );
}
