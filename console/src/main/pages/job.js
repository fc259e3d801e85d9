import { Fragment, h } from 'preact';
import { useState } from 'preact/hooks';
import { useOperation, useRegionPolls } from '../api/hooks.js';
import { announceChange, getClient } from '../api/session.js';
import { Card, ErrorNotice, Notice, ParentLink } from '../components/basics.js';
import { FilterInput } from '../components/filters.js';
import { ResultTable } from '../components/job-tables.js';
import { Page } from '../components/page.js';
import { OutcomeCounts } from '../components/status.js';
import { hasTransfers, isTransferComplete, TransferProgress } from '../components/transfer.js';
import { countBy } from '../model/collections.js';
import { filterItems } from '../model/filter.js';
import { formatCount, formatEnum, formatNumber, formatTime } from '../model/format.js';
import { formatLink } from '../routes.js';

/** @import { PageProps } from '../app.js' */
/** @typedef {{job: Schema<'JobView'>, progress: Schema<'JobProgress'> | null}} JobReport */

/** Shows the jobs with one request ID. A plan with mixed survivors has one in each region. @param {PageProps} props */
export function JobPage({ session, fleet, route: { id: requestId } }) {
  const [filterText, setFilterText] = useState('');
  const polls = useRegionPolls(session, (client) => readReport(client, requestId));
  const reports = polls.flatMap((poll) => poll.data ?? []);
  const firstJob = reports.at(0)?.job;
  const results = reports.flatMap(({ job }) => job.results);
  return h(
    Page,
    {
      title: firstJob ? formatEnum(firstJob.action) : 'Job',
      parent: h(ParentLink, { section: 'jobs', title: 'Jobs' }),
      polls,
    },
    !firstJob
      ? h('p', { class: 'empty' }, `No region that answered has a job with the request ID ${requestId}.`)
      : h(
          Fragment,
          null,
          h(
            'p',
            { class: 'muted' },
            `Submitted by ${firstJob.operator} at ${formatTime(firstJob.submit_time_millis)} UTC. Request ID `,
            h('code', null, requestId),
            ' · ',
            h('a', { href: formatLink('audit', { request_id: requestId }) }, 'Audit trail'),
          ),
          hasTransfers(firstJob.action) && h(ResyncSummary, { fleet, results }),
          h(
            'div',
            { class: 'columns' },
            reports.map((report) => h(JobCard, { key: report.job.region, session, ...report })),
          ),
          h(
            'div',
            { class: 'toolbar' },
            h(FilterInput, { placeholder: 'Group, outcome or reason', value: filterText, onChange: setFilterText }),
          ),
          h(ResultTable, {
            results: filterItems(results, filterText, (result) => [result.group, result.outcome, result.reason ?? '']),
          }),
        ),
  );
}

/**
 * @param {import('../api/region-client.js').RegionClient} client @param {string} requestId
 * @returns {Promise<JobReport | null>}
 */
async function readReport(client, requestId) {
  const job = await client.findJob(requestId);
  return job && { job, progress: hasTransfers(job.action) ? await client.findProgress(requestId) : null };
}

/** @param {{fleet: PageProps['fleet'], results: Schema<'JobView.Result'>[]}} props */
function ResyncSummary({ fleet, results }) {
  const names = new Set(results.map((result) => result.group));
  const protectedCount = fleet.groups.filter(
    (group) => names.has(group.name) && group.protection === 'protected',
  ).length;
  const unresolvedCount = results.filter(({ outcome }) => !['queued', 'running', 'done'].includes(outcome)).length;
  return h(
    Fragment,
    null,
    h(Notice, {
      tone: protectedCount === names.size ? 'good' : 'busy',
      title: `Protected now: ${formatNumber(protectedCount)} of ${formatCount(names.size, 'group')}.`,
    }),
    unresolvedCount > 0 &&
      h(
        Notice,
        { tone: 'warning', title: `This job did not stand down ${formatCount(unresolvedCount, 'group')}.` },
        'The table gives the reasons. Those that are still split can be applied again from ',
        h('a', { href: formatLink('split') }, 'Split-brain'),
        '.',
      ),
  );
}

/** @param {JobReport & Pick<PageProps, 'session'>} props */
function JobCard({ session, job, progress }) {
  const { isRunning, error, runOperation } = useOperation();
  const client = getClient(session, job.region);
  /** @param {() => Promise<unknown>} changeJob */
  const runChange = (changeJob) => runOperation(() => changeJob().then(() => announceChange(session)));

  /** @param {Event} event */
  function submitPriority(event) {
    event.preventDefault();
    const priority = Number(new FormData(/** @type {HTMLFormElement} */ (event.currentTarget)).get('priority'));
    runChange(() => client.setJobPriority(job.request_id, priority));
  }

  const counts = Object.fromEntries(countBy(job.results, (result) => result.outcome));
  return h(
    Card,
    { title: progress ? `${job.region} stands down` : `In ${job.region}`, actions: h(OutcomeCounts, { counts }) },
    progress && h(TransferProgress, { progress }),
    session.isOperator &&
      progress &&
      !isTransferComplete(progress) &&
      h(
        'form',
        { class: 'toolbar', onSubmit: submitPriority },
        h(
          'label',
          { class: 'field' },
          'Link priority',
          h('input', { name: 'priority', type: 'number', min: 1, required: true }),
        ),
        h('button', { disabled: isRunning }, 'Set'),
        h('span', { class: 'muted' }, `Now ${progress.priority ?? 'each group’s own'}. 1 goes first.`),
      ),
    session.isOperator &&
      !job.finished &&
      h(
        'div',
        null,
        h(
          'button',
          { disabled: isRunning, onClick: () => runChange(() => client.cancelJob(job.request_id)) },
          'Cancel the remaining groups',
        ),
      ),
    h(ErrorNotice, { title: 'The change failed.', error }),
  );
}
