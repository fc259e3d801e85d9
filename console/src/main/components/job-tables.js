import { h } from 'preact';
import { formatEnum, formatTime } from '../model/format.js';
import { describeEmptyList, listIncompleteRegions } from '../model/polls.js';
import { Badge, ItemLink } from './basics.js';
import { formatStatus, JobStateBadge, STATUS_TONES, StatusCounts } from './job-status.js';
import { renderTable } from './table.js';

/** @import { Job, RowStatus } from '../model/jobs.js' */
/** `status` defaults to the outcome. @typedef {Schema<'JobView.Result'> & {status?: RowStatus, region?: string}} Result */

const STATUS_ORDER = Object.keys(STATUS_TONES);

/** @satisfies {Record<string, import('./table.js').Column<Result>>} */
export const RESULT_COLUMNS = {
  region: { title: 'Region', getValue: (result) => result.region },
  group: {
    title: 'Group',
    getValue: (result) => result.group,
    renderCell: (result) => h(ItemLink, { section: 'groups', id: result.group }),
  },
  outcome: {
    title: 'Outcome',
    getValue: ({ outcome, status = outcome }) => STATUS_ORDER.indexOf(status),
    renderCell: ({ outcome, status = outcome, reason }) =>
      h(Badge, { tone: STATUS_TONES[status] }, formatEnum(formatStatus(status)), reason && `: ${reason}`),
  },
  detail: { title: 'Detail', layout: 'wrapping', getValue: (result) => result.message, renderCell: renderMessage },
};

/** @param {{jobs: Job[], polls: import('../model/polls.js').Poll<unknown>[]}} props */
export function JobTable({ jobs, polls }) {
  return renderTable({
    label: 'Jobs',
    rows: jobs,
    getKey: (job) => `${job.action}/${job.requestId}`,
    emptyText: describeEmptyList(listIncompleteRegions(polls), 'job', 'No job has been submitted.'),
    initialOrder: { title: 'Submitted (UTC)', descending: true },
    columns: [
      {
        title: 'Submitted (UTC)',
        getValue: (job) => job.submitTimeMillis,
        renderCell: (job) => formatTime(job.submitTimeMillis),
      },
      { title: 'Action', getValue: (job) => formatEnum(job.action) },
      { title: 'Regions', getValue: (job) => formatRegions(job, polls) },
      { title: 'State', getValue: (job) => job.state, renderCell: (job) => h(JobStateBadge, { job }) },
      { title: 'Results', getValue: (job) => job.groupCount, renderCell: (job) => h(StatusCounts, job) },
      { title: 'Operator', getValue: (job) => job.operator },
      {
        title: 'Request ID',
        getValue: (job) => job.requestId,
        renderCell: (job) => h(ItemLink, { section: 'jobs', id: job.requestId }),
      },
    ],
  });
}

/** Lists the groups that need attention first. A group can have several results. @param {{results: Result[], pageRowCount?: number}} props */
export function ResultTable({ results, pageRowCount }) {
  return renderTable({
    label: 'Results',
    rows: results.map((result, index) => ({ ...result, index })),
    getKey: (result) => String(result.index),
    emptyText: 'No result matches.',
    initialOrder: { title: 'Outcome' },
    pageRowCount,
    columns: [
      RESULT_COLUMNS.group,
      ...(new Set(results.map(({ region }) => region)).size > 1 ? [RESULT_COLUMNS.region] : []),
      RESULT_COLUMNS.outcome,
      RESULT_COLUMNS.detail,
    ],
  });
}

/** Shows the whole message, which may qualify a `done`, with a link to the result's backup. @param {Schema<'JobView.Result'>} result */
function renderMessage({ backup_id: id, message }) {
  if (!id) {
    return message;
  }
  const link = h(ItemLink, { section: 'backups', id });
  const index = message.indexOf(id);
  return index < 0
    ? [message, ' (backup ', link, ')']
    : [message.slice(0, index), link, message.slice(index + id.length)];
}

/** A failover runs in the region that gives up custody. @param {import('../model/jobs.js').Job} job @param {{region: string}[]} polls */
function formatRegions({ action, regions }, polls) {
  const target = action === 'failover' && polls.find(({ region }) => !regions.includes(region));
  return regions.join(', ') + (target ? ` → ${target.region}` : '');
}
