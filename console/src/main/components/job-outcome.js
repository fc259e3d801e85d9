import { h } from 'preact';
import { useEffect } from 'preact/hooks';
import { useRegionPolls } from '../api/hooks.js';
import { announceChange } from '../api/session.js';
import { formatCount, formatNumber } from '../model/format.js';
import { formatLink } from '../routes.js';
import { ItemLink, Notice } from './basics.js';
import { ResultTable } from './job-tables.js';

/**
 * A job that a dialog has submitted.
 * @typedef {object} Submission
 * @property {string} title
 * @property {Schema<'JobView'>} job as it was at submission
 * @property {Schema<'JobView.Result'>[]} refusals the selected groups that the check left out of the job
 * @property {string | null} newGroupName
 */

const LONG_POLL_SECONDS = 3;
const PAGE_ROW_COUNT = 5;

/**
 * Follows a submitted job. The notice is green only if the job is done for every group that the operator selected.
 * @param {{session: import('../api/session.js').Session, submission: Submission}} props
 */
export function JobOutcome({ session, submission: { title, job: submittedJob, refusals, newGroupName } }) {
  const { request_id: requestId, region } = submittedJob;
  const poll = useRegionPolls(session, async (client) =>
    client.region === region ? client.findJob(requestId, LONG_POLL_SECONDS) : null,
  ).find((candidate) => candidate.region === region);
  const job = poll?.data ?? submittedJob;
  useEffect(() => announceChange(session), [job.finished]);
  const jobLink = h('a', { href: formatLink('jobs', { id: requestId }) }, 'Show job');
  if (!job.finished) {
    return poll?.error
      ? h(Notice, { tone: 'warning', title: 'Outcome unknown:' }, `${title}. ${region} does not answer. `, jobLink)
      : h(Notice, { tone: 'busy', title: 'Running:' }, `${title}. `, jobLink);
  }
  const results = [...job.results, ...refusals];
  const doneCount = results.filter((result) => result.outcome === 'done').length;
  const notice =
    doneCount === results.length
      ? h(
          Notice,
          { tone: 'good', title: 'Done:' },
          `${title}. `,
          newGroupName && ['The new group is ', h(ItemLink, { section: 'groups', id: newGroupName }), '. '],
          jobLink,
        )
      : h(
          Notice,
          doneCount === 0
            ? { tone: 'danger', title: 'Did not succeed:' }
            : {
                tone: 'warning',
                title: `Done for only ${formatNumber(doneCount)} of ${formatCount(results.length, 'group')}:`,
              },
          `${title}. `,
          jobLink,
        );
  return h(
    'section',
    { class: 'stack', 'aria-label': 'Outcome' },
    notice,
    h(ResultTable, { results, pageRowCount: PAGE_ROW_COUNT }),
  );
}
