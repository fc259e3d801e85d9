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
 * @property {string} noun what a row is
 * @property {Schema<'JobView'>[]} jobs each region's, as it was at submission
 * @property {Schema<'JobView.Result'>[]} refusals the selected groups and backups for which the jobs have no row
 * @property {string | null} newGroupName
 */

const LONG_POLL_SECONDS = 3;
const PAGE_ROW_COUNT = 5;

/**
 * Follows a submitted job. The notice is green only if the job is done for every group that the operator selected.
 * @param {{session: import('../api/session.js').Session, submission: Submission}} props
 */
export function JobOutcome({ session, submission: { title, noun, jobs: submittedJobs, refusals, newGroupName } }) {
  const requestId = submittedJobs[0].request_id;
  const polls = useRegionPolls(session, async (client) =>
    submittedJobs.some((job) => job.region === client.region) ? client.findJob(requestId, LONG_POLL_SECONDS) : null,
  );
  /** @param {Schema<'JobView'>} job */
  const findPoll = (job) => polls.find((poll) => poll.region === job.region);
  const jobs = submittedJobs.map((job) => findPoll(job)?.data ?? job);
  const unfinishedJobs = jobs.filter((job) => !job.finished);
  useEffect(() => announceChange(session), [unfinishedJobs.length]);
  const jobLink = h('a', { href: formatLink('jobs', { id: requestId }) }, 'Show job');
  if (unfinishedJobs.length > 0) {
    const region = unfinishedJobs.find((job) => findPoll(job)?.error)?.region;
    return region
      ? h(Notice, { tone: 'warning', title: 'Outcome unknown:' }, `${title}. ${region} does not answer. `, jobLink)
      : h(Notice, { tone: 'busy', title: 'Running:' }, `${title}. `, jobLink);
  }
  const results = [
    ...jobs.flatMap((job) => job.results.map((result) => ({ ...result, region: job.region }))),
    ...refusals,
  ];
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
                title: `Done for only ${formatNumber(doneCount)} of ${formatCount(results.length, noun)}:`,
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
