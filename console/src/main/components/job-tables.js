import { h } from 'preact';
import { formatEnum, formatTime } from '../model/format.js';
import { describeEmptyList, listIncompleteRegions } from '../model/polls.js';
import { Badge, ItemLink } from './basics.js';
import { OUTCOME_TONES, OutcomeCounts } from './status.js';
import { renderTable } from './table.js';

const OUTCOME_ORDER = Object.keys(OUTCOME_TONES);

/** @param {{polls: import('../model/polls.js').Poll<Schema<'JobList'>>[]}} props */
export function JobTable({ polls }) {
  return renderTable({
    label: 'Jobs',
    rows: polls.flatMap(({ data: list }) => list?.jobs.map((job) => ({ ...job, region: list.region })) ?? []),
    getKey: (job) => `${job.region}/${job.request_id}`,
    emptyText: describeEmptyList(listIncompleteRegions(polls), 'job', 'No job has been submitted.'),
    initialOrder: { title: 'Submitted (UTC)', descending: true },
    columns: [
      {
        title: 'Submitted (UTC)',
        getValue: (job) => job.submit_time_millis,
        renderCell: (job) => formatTime(job.submit_time_millis),
      },
      { title: 'Action', getValue: (job) => formatEnum(job.action) },
      { title: 'Region', getValue: (job) => job.region },
      {
        title: 'Groups',
        getValue: (job) => job.group_count,
        renderCell: (job) => h(OutcomeCounts, { counts: job.group_count_by_outcome }),
      },
      { title: 'Operator', getValue: (job) => job.operator },
      {
        title: 'Request ID',
        getValue: (job) => job.request_id,
        renderCell: (job) => h(ItemLink, { section: 'jobs', id: job.request_id }),
      },
    ],
  });
}

/** Lists the groups that need attention first. @param {{results: Schema<'JobView.Result'>[], pageRowCount?: number}} props */
export function ResultTable({ results, pageRowCount }) {
  return renderTable({
    label: 'Results',
    rows: results,
    getKey: (result) => result.group,
    emptyText: 'No group matches.',
    initialOrder: { title: 'Outcome' },
    pageRowCount,
    columns: [
      {
        title: 'Group',
        getValue: (result) => result.group,
        renderCell: (result) => h(ItemLink, { section: 'groups', id: result.group }),
      },
      {
        title: 'Outcome',
        getValue: (result) => OUTCOME_ORDER.indexOf(result.outcome),
        renderCell: ({ outcome, reason }) =>
          h(Badge, { tone: OUTCOME_TONES[outcome] }, formatEnum(outcome), reason && `: ${reason}`),
      },
      {
        title: 'Detail',
        layout: 'wrapping',
        getValue: (result) => result.message,
        renderCell: renderMessage,
      },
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
