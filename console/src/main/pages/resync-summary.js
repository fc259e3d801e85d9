import { Fragment, h } from 'preact';
import { Card, Notice } from '../components/basics.js';
import { STATE_TONES, StatusCounts } from '../components/job-status.js';
import { ResultTable } from '../components/job-tables.js';
import { TransferProgress } from '../components/transfer.js';
import { countBy } from '../model/collections.js';
import { formatCount, formatNumber } from '../model/format.js';
import { isPending, isPlanTakeover, listRows } from '../model/jobs.js';
import { formatLink } from '../routes.js';

/** @import { JobReport } from './job.js' */

/**
 * @typedef {object} ResyncProps
 * @property {import('../model/fleet.js').Fleet} fleet
 * @property {import('../model/jobs.js').Job} job
 * @property {JobReport[]} reports
 * @property {ReturnType<typeof listRows>} rows
 */

const TAKEOVER_PAGE_ROW_COUNT = 3;

/** Counts only this job's own results: another job may have protected a group, with the other survivor. @param {ResyncProps} props */
export function ResyncSummary({ fleet, job, reports, rows }) {
  const reprotectedRows = rows.filter((row) => row.status === 'protected');
  const protectedNames = new Set(
    fleet.groups.filter((group) => group.protection === 'protected').map(({ name }) => name),
  );
  const unprotectedCount = reprotectedRows.filter((row) => !protectedNames.has(row.group)).length;
  const unresolvedCount = rows.filter(isUnsuccessful).length;
  const missingCount = job.counts.get('missing') ?? 0;
  const splitHint = [
    'Those that are still split can be applied again from ',
    h('a', { href: formatLink('split') }, 'Split-brain'),
    '.',
  ];
  return h(
    Fragment,
    null,
    h(
      Notice,
      {
        tone: job.state === 'done' && unprotectedCount > 0 ? 'neutral' : STATE_TONES[job.state],
        title: `Reprotected by this job: ${formatNumber(reprotectedRows.length)} of ${formatCount(job.groupCount, 'group')}.`,
      },
      // While the job runs, its answers are often newer than the fleet's.
      job.state !== 'running' &&
        unprotectedCount > 0 &&
        `Of these, not known to be protected now: ${formatNumber(unprotectedCount)}.`,
    ),
    unresolvedCount > 0 &&
      h(
        Notice,
        { tone: 'warning', title: `This job did not stand down ${formatCount(unresolvedCount, 'group')}.` },
        splitHint,
      ),
    missingCount > 0 &&
      h(
        Notice,
        {
          tone: 'warning',
          title: `No region has reported a stand-down for ${formatCount(missingCount, 'group')} of the plan.`,
        },
        splitHint,
      ),
    h(
      'div',
      { class: 'columns' },
      reports.map((report) => !isPlanTakeover(report.job) && h(StandDownCard, report)),
    ),
    reports.map((report) => isPlanTakeover(report.job) && h(TakeoverCard, report)),
  );
}

/** @param {ResyncProps['rows'][number]} row */
function isUnsuccessful({ outcome }) {
  return outcome !== 'done' && !isPending(outcome);
}

/** @param {JobReport} props */
function StandDownCard({ job, progress, isCurrent }) {
  return h(
    Card,
    { title: `${job.region} ${progress?.group_count === 0 ? 'did not stand' : 'stands'} down` },
    progress && (isCurrent || job.state !== 'running')
      ? h(TransferProgress, { progress, state: job.state })
      : h('p', { class: 'muted' }, 'The progress is unknown.'),
  );
}

/** @param {JobReport} props */
function TakeoverCard({ job, isCurrent }) {
  const rows = listRows(job, isCurrent);
  const results = rows.filter(isUnsuccessful);
  return h(
    Card,
    { title: `Takeovers in ${job.region}`, actions: h(StatusCounts, { counts: countBy(rows, (row) => row.status) }) },
    results.length > 0 && h(ResultTable, { results, pageRowCount: TAKEOVER_PAGE_ROW_COUNT }),
  );
}
