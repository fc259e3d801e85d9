import { Fragment, h } from 'preact';
import { Notice } from './basics.js';
import { useJobDialog } from './job-dialog.js';

/** @type {Record<Schema<'ServerCondition.State'>, string>} */
const PREDICATES = {
  pending: 'is not confirmed as running',
  failed: 'failed to start',
  crashed: 'has crashed',
  paused: 'is paused',
  stopped: 'is stopped',
  unknown: 'may not be running',
  waiting: 'is waiting',
  blocked: 'is blocked by a dependency',
};

/**
 * @param {{session: import('../api/session.js').Session, name: string,
 *   reports: {region: string, status: Schema<'GroupView.Status'> | null}[]}} props
 */
export function ServerNotices({ session, name, reports }) {
  const { proposeJob, jobDialog } = useJobDialog(session);

  /** @param {string} region */
  const proposeOverride = (region) =>
    proposeJob({
      action: 'start_servers',
      force: true,
      submitLabel: 'Start servers',
      title: `Start the servers of ${name} in ${region}`,
      description: 'They start although the groups in start_after are not ready. Otherwise they start once those are.',
      region,
      groupNames: [name],
    });

  return h(
    Fragment,
    null,
    reports.flatMap(({ region, status }) =>
      (status?.servers_not_running ?? []).map(({ name: server, host, state, message }) =>
        h(
          Notice,
          {
            tone: ['pending', 'waiting'].includes(state) ? 'warning' : 'danger',
            title: `Server ${server} ${PREDICATES[state]} on ${host}:`,
          },
          message,
          state === 'blocked' &&
            session.isOperator &&
            h('p', null, h('button', { type: 'button', onClick: () => proposeOverride(region) }, 'Start anyway…')),
        ),
      ),
    ),
    jobDialog,
  );
}
