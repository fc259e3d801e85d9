import { h } from 'preact';
import { FilterInput, FilterSelect } from '../components/filters.js';
import { createCustodyColumn, GROUP_COLUMNS } from '../components/group-columns.js';
import { InactiveGroupNotices, StallNotices } from '../components/health.js';
import { useJobDialog } from '../components/job-dialog.js';
import { Page } from '../components/page.js';
import { useSelection } from '../components/selection.js';
import { PROTECTIONS } from '../components/status.js';
import { renderTable } from '../components/table.js';
import { filterItems } from '../model/filter.js';
import { listKeywords } from '../model/fleet.js';
import { formatCount, formatEnum, formatNumber } from '../model/format.js';
import { describeEmptyList, listIncompleteRegions } from '../model/polls.js';
import { useRouteParameter } from '../routes.js';

/** @import { JobProposal } from '../components/job-dialog.js' */

const ANY = 'Any';

/** @param {import('../app.js').PageProps} props */
export function GroupsPage({ session, fleet }) {
  const [filterText, setFilterText] = useRouteParameter('filter');
  const [protection, setProtection] = useRouteParameter('protection', ANY);
  const { proposeJob, jobDialog } = useJobDialog(session);
  const rows = filterItems(fleet.groups, filterText, listKeywords).filter(
    (group) => protection === ANY || formatEnum(group.protection) === protection,
  );
  const selection = useSelection(rows, `${protection}/${filterText}`);
  const groupNames = selection.rows.map((group) => group.name);
  return h(
    Page,
    { title: 'Groups', polls: fleet.polls },
    h(InactiveGroupNotices, fleet),
    h(StallNotices, fleet),
    jobDialog,
    h(
      'div',
      { class: 'toolbar' },
      h(FilterInput, { placeholder: 'Name, or label such as tier=gold', value: filterText, onChange: setFilterText }),
      h(FilterSelect, {
        label: 'Protection',
        options: [ANY, ...Object.keys(PROTECTIONS).map(formatEnum)],
        value: protection,
        onChange: setProtection,
      }),
      h(
        'span',
        { class: 'muted push', role: 'status' },
        `${formatNumber(rows.length)} of ${formatCount(fleet.groups.length, 'group')}`,
      ),
    ),
    session.isOperator &&
      h(
        'div',
        { class: 'toolbar' },
        h('span', { class: 'selection-count' }, `${formatNumber(groupNames.length)} selected`),
        listProposals(fleet.regions, groupNames).map((proposal) =>
          h(
            'button',
            { disabled: groupNames.length === 0, onClick: () => proposeJob(proposal) },
            `${proposal.submitLabel}…`,
          ),
        ),
      ),
    renderTable({
      label: 'Groups',
      rows,
      getKey: (group) => group.name,
      emptyText:
        fleet.groups.length === 0
          ? describeEmptyList(listIncompleteRegions(fleet.polls), 'group', 'Create groups with custody group apply.')
          : 'No group matches.',
      selection: session.isOperator ? selection : null,
      initialOrder: { title: 'Protection' },
      columns: [
        GROUP_COLUMNS.name,
        GROUP_COLUMNS.protection,
        ...fleet.regions.map(createCustodyColumn),
        GROUP_COLUMNS.lag,
        GROUP_COLUMNS.age,
        GROUP_COLUMNS.iops,
        GROUP_COLUMNS.bandwidth,
        GROUP_COLUMNS.latency,
        GROUP_COLUMNS.stored,
        GROUP_COLUMNS.priority,
        GROUP_COLUMNS.labels,
      ],
    }),
  );
}

/** @param {string[]} regions @param {string[]} groupNames @returns {JobProposal[]} */
function listProposals(regions, groupNames) {
  const countText = formatCount(groupNames.length, 'group');
  const directions = regions.flatMap((target) =>
    regions.filter((source) => source !== target).map((source) => ({ source, target })),
  );
  /** @type {JobProposal[]} */
  const failovers = directions.map(({ source, target }) => ({
    title: `Fail over ${countText} to ${target}`,
    description: `The servers stop in ${source}, the last writes are mirrored, and the servers start in ${target}. No write is lost. Both regions must be reachable.`,
    submitLabel: `Fail over to ${target}`,
    region: source,
    action: 'failover',
    groupNames,
    confirmationText: target,
  }));
  /** @type {JobProposal[]} */
  const takeovers = directions.map(({ source, target }) => ({
    title: `Take over ${countText} in ${target}`,
    description: `For when ${source} is lost. ${target} becomes active from its newest snapshot, without the writes that were not mirrored. If ${source} is still running, the groups split.`,
    submitLabel: `Take over in ${target}`,
    region: target,
    action: 'takeover',
    groupNames,
    confirmationText: target,
  }));
  return [...failovers, ...takeovers];
}
