import { Fragment, h } from 'preact';
import { useOperation, useRegionPolls } from '../api/hooks.js';
import { announceChange, getClient } from '../api/session.js';
import { ErrorNotice, ItemLink, Notice, ParentLink } from '../components/basics.js';
import { InactiveGroupNotices } from '../components/health.js';
import { FilterInput } from '../components/filters.js';
import { formatStatus, JobStateBadge, StatusCounts } from '../components/job-status.js';
import { ResultTable } from '../components/job-tables.js';
import { Page } from '../components/page.js';
import { filterItems } from '../model/filter.js';
import { formatEnum, formatTime } from '../model/format.js';
import { hasTransfers, isPlanTakeover, listRows, mergeJobs, summarizeJob, TAKEOVER_SUFFIX } from '../model/jobs.js';
import { describeEmptyList, listIncompleteRegions } from '../model/polls.js';
import { formatLink, useRouteParameter } from '../routes.js';
import { ResyncRows } from './resync-rows.js';
import { ResyncSummary } from './resync-summary.js';

/** @import { PageProps } from '../app.js' */
/** @typedef {{job: Schema<'JobView'>, progress: Schema<'JobProgress'> | null, isCurrent: boolean}} JobReport */

const MAX_REQUEST_ID_LENGTH = 128;

/** Shows one request. A plan has up to two jobs in each region: its takeovers and its stand-downs. @param {PageProps} props */
export function JobPage({ session, fleet, route: { id } }) {
  const polls = useRegionPolls(session, async (client) => {
    const regionReports = await readReports(client, id);
    return { reports: regionReports, hasExpired: regionReports.length === 0 && (await client.hasExpiredJob(id)) };
  });
  const reports = polls.flatMap(
    ({ data, isCurrent }) => data?.reports.map((report) => ({ ...report, isCurrent })) ?? [],
  );
  // The regions' request IDs are independent, so each can have used this one for another action.
  const jobs = mergeJobs(
    reports.map(({ job, isCurrent }) => summarizeJob(job, isCurrent)),
    (_, needsPeerPart) => listIncompleteRegions(polls, ({ hasExpired }) => !needsPeerPart && !hasExpired),
  );
  return h(
    Page,
    {
      title: jobs.map((job) => formatEnum(job.action)).join(', ') || 'Job',
      parent: h(ParentLink, { section: 'jobs', title: 'Jobs' }),
      polls,
    },
    jobs.length === 0 &&
      h(
        'p',
        { class: 'empty' },
        describeEmptyList(
          listIncompleteRegions(polls),
          'such job',
          `Neither region has a job with the request ID ${id}.`,
        ),
      ),
    jobs.map((job) =>
      h(JobContent, {
        key: job.action,
        session,
        fleet,
        job,
        reports: reports.filter((report) => (isPlanTakeover(report.job) ? 'resync' : report.job.action) === job.action),
      }),
    ),
  );
}

/** Either of a plan's two request IDs finds both of its jobs. @param {import('../api/region-client.js').RegionClient} client @param {string} id */
async function readReports(client, id) {
  const otherId = id.endsWith(TAKEOVER_SUFFIX) ? id.slice(0, -TAKEOVER_SUFFIX.length) : id + TAKEOVER_SUFFIX;
  const requestIds = otherId.length > MAX_REQUEST_ID_LENGTH ? [id] : [id, otherId];
  const jobs = await Promise.all(requestIds.map((requestId) => client.findJob(requestId)));
  return Promise.all(
    jobs
      .filter((job) => job !== null)
      .filter((job) => job.request_id === id || job.plan_group_count !== null)
      .map(async (job) => ({
        job,
        progress: hasTransfers(job.action) ? await client.findProgress(job.request_id) : null,
      })),
  );
}

/** @param {Pick<PageProps, 'session' | 'fleet'> & {job: import('../model/jobs.js').Job, reports: JobReport[]}} props */
function JobContent({ session, fleet, job, reports }) {
  const [filterText, setFilterText] = useRouteParameter('filter');
  const allRows = reports.flatMap((report) =>
    isPlanTakeover(report.job) ? [] : listRows(report.job, report.isCurrent),
  );
  const rows = filterItems(allRows, filterText, (row) => [row.group, formatStatus(row.status), row.reason ?? '']);
  const newGroupName = job.state === 'done' ? reports[0].job.new_group : null;
  const isResync = hasTransfers(job.action);
  return h(
    Fragment,
    null,
    h(
      'p',
      { class: 'muted' },
      `Submitted by ${job.operator} at ${formatTime(job.submitTimeMillis)} UTC to ${job.regions.join(' and ')}. Request ID `,
      h('code', null, job.requestId),
      ' · ',
      h('a', { href: formatLink('audit', { request_id: job.requestId }) }, 'Audit trail'),
    ),
    h(
      'div',
      { class: 'toolbar' },
      h(JobStateBadge, { job }),
      h(StatusCounts, job),
      newGroupName && h('span', null, 'The new group is ', h(ItemLink, { section: 'groups', id: newGroupName }), '.'),
      session.isOperator &&
        h(CancelButton, { session, jobs: reports.map((report) => report.job).filter(({ finished }) => !finished) }),
    ),
    job.unreportedRegions.map((region) =>
      h(
        Notice,
        { tone: 'warning', title: `${region} may have a part of this job.` },
        'It does not answer, has not received the request, or has deleted that old job, so its results are missing from this page.',
      ),
    ),
    job.action === 'failover' && h(InactiveGroupNotices, fleet),
    isResync && h(ResyncSummary, { fleet, job, reports, rows: allRows }),
    h(
      'div',
      { class: 'toolbar' },
      h(FilterInput, { placeholder: 'Group, outcome or reason', value: filterText, onChange: setFilterText }),
    ),
    isResync ? h(ResyncRows, { session, fleet, job, reports, rows, filterText }) : h(ResultTable, { results: rows }),
  );
}

/** @param {{session: PageProps['session'], jobs: Schema<'JobView'>[]}} props the unfinished jobs */
function CancelButton({ session, jobs }) {
  const { isRunning, error, runOperation } = useOperation();
  async function cancelJobs() {
    await Promise.all(jobs.map((job) => getClient(session, job.region).cancelJob(job.request_id)));
    announceChange(session);
  }
  return [
    jobs.length > 0 &&
      h(
        'button',
        { class: 'push', disabled: isRunning, onClick: () => runOperation(cancelJobs) },
        'Cancel the remaining groups',
      ),
    h(ErrorNotice, { title: 'A region did not confirm the cancellation.', error }),
  ];
}
