import { Fragment, h } from 'preact';
import { useOperation } from '../api/hooks.js';
import { announceChange, getClient } from '../api/session.js';
import { ErrorNotice } from '../components/basics.js';
import { RESULT_COLUMNS } from '../components/job-tables.js';
import { useSelection } from '../components/selection.js';
import { renderTable } from '../components/table.js';
import { formatCount } from '../model/format.js';
import { isPending } from '../model/jobs.js';

/** @import { Session } from '../api/session.js' */
/** @import { ResyncProps } from './resync-summary.js' */
/** @typedef {ResyncProps['rows'][number]} Row */

const MAX_PRIORITY = 1_000_000;

/** A resync's groups, with their current custody and link priority. @param {ResyncProps & {session: Session, filterText: string}} props */
export function ResyncRows({ session, fleet, job, reports, rows, filterText }) {
  const selection = useSelection(rows, filterText);
  const groupsByName = new Map(fleet.groups.map((group) => [group.name, group]));
  const progressByRegion = new Map(
    reports.flatMap((report) => (report.progress ? [[report.job.region, report.progress]] : [])),
  );
  const priorityByGroup = new Map(
    [...progressByRegion.values()].flatMap((progress) => Object.entries(progress.priority_by_group)),
  );
  const isRunning = job.state === 'running';

  /** @type {import('../components/table.js').Column<Row>} */
  const priorityColumn = {
    title: 'Priority',
    layout: 'numeric',
    getValue: ({ name, region, status }) =>
      isPending(status)
        ? (priorityByGroup.get(name) ?? progressByRegion.get(region)?.priority ?? groupsByName.get(name)?.priority)
        : null,
  };
  return h(
    Fragment,
    null,
    session.isOperator &&
      isRunning &&
      h(PriorityForm, {
        session,
        requestId: job.requestId,
        regions: [...progressByRegion.keys()],
        selectedRows: selection.rows,
      }),
    renderTable({
      label: 'Groups of the resync',
      rows,
      getKey: (row) => row.group,
      emptyText: 'No result matches.',
      initialOrder: { title: 'Outcome' },
      selection: session.isOperator && isRunning ? selection : null,
      columns: [
        RESULT_COLUMNS.group,
        RESULT_COLUMNS.outcome,
        { title: 'Chosen survivor', getValue: (row) => fleet.regions.find((region) => region !== row.region) },
        { title: 'Active now', getValue: (row) => describeActiveRegions(groupsByName.get(row.group)) },
        priorityColumn,
        RESULT_COLUMNS.detail,
      ],
    }),
  );
}

/** @param {import('../model/fleet.js').Group | undefined} group */
function describeActiveRegions(group) {
  if (!group || group.isStale || group.sides.size < 2) {
    return 'Unknown';
  }
  return (
    [...group.sides].flatMap(([region, { state }]) => (state === 'active' ? region : [])).join(' and ') || 'Neither'
  );
}

/**
 * Applies to the selected rows or, without a selection, to the whole job in both regions.
 * @param {{session: Session, requestId: string, regions: string[], selectedRows: Row[]}} props
 */
function PriorityForm({ session, requestId, regions, selectedRows }) {
  const { isRunning, error, runOperation } = useOperation();

  /** @param {Partial<Schema<'JobPriorityRequest'>>} change */
  async function changePriority(change) {
    const requests = regions.map((region) => {
      const groups =
        selectedRows.length === 0 ? null : selectedRows.filter((row) => row.region === region).map((row) => row.group);
      return groups?.length === 0
        ? null
        : getClient(session, region).changeJobPriority(requestId, { ...change, groups });
    });
    await Promise.all(requests);
    announceChange(session);
  }

  /** @param {Event} event */
  function submitPriority(event) {
    event.preventDefault();
    const priority = Number(new FormData(/** @type {HTMLFormElement} */ (event.currentTarget)).get('priority'));
    runOperation(() => changePriority({ priority }));
  }

  const scopeText = selectedRows.length === 0 ? 'the whole job' : formatCount(selectedRows.length, 'selected group');
  return h(
    'form',
    { class: 'toolbar', onSubmit: submitPriority },
    h(
      'label',
      { class: 'field' },
      `Link priority of ${scopeText}`,
      h('input', { name: 'priority', type: 'number', min: 1, max: MAX_PRIORITY, required: true }),
    ),
    h('button', { disabled: isRunning }, 'Set'),
    h(
      'button',
      { type: 'button', disabled: isRunning, onClick: () => runOperation(() => changePriority({ reset: true })) },
      'Reset',
    ),
    h('span', { class: 'muted' }, '1 goes first.'),
    h(ErrorNotice, { title: 'A region did not confirm the priority.', error }),
  );
}
