import { Fragment, h } from 'preact';
import { Badge, Card, Facts, GroupLinks, ItemLink, Notice } from '../components/basics.js';
import { FilterInput } from '../components/filters.js';
import { renderTable } from '../components/table.js';
import { filterItems } from '../model/filter.js';
import { formatBytes, formatCount, formatDivergence, formatDuration, formatNumber } from '../model/format.js';
import { describeWarning, findLosingRegion, needsTakeover } from '../model/plan.js';
import { useRouteParameter } from '../routes.js';

/** @import { Decision, sumCosts } from '../model/plan.js' */

/** @param {{cost: ReturnType<typeof sumCosts>[number]}} props */
export function CostCard({ cost }) {
  const { survivingRegion: survivor, losingRegion: loser } = cost;
  /** @param {string} title @param {string} text */
  const renderStep = (title, text) => h('li', null, h('strong', null, title), ' ', text);
  return h(
    Card,
    { title: `Keep ${survivor} for ${formatCount(cost.groupCount, 'group')}` },
    h(Facts, {
      layout: 'figures',
      facts: {
        Takeovers: formatNumber(cost.takeoverCount),
        'To backups': formatBytes(cost.backupBytes),
        'To send': formatBytes(cost.transferBytes),
        ...(cost.linkBytesPerSecond && {
          [`Time if sent at ${formatBytes(cost.linkBytesPerSecond)}/s`]: formatDuration(cost.transferSeconds),
        }),
      },
    }),
    h(
      'ol',
      null,
      cost.takeoverCount > 0 &&
        renderStep(
          `${survivor} takes over ${formatCount(cost.takeoverCount, 'group')}.`,
          'That raises its epoch. Its running servers are not touched.',
        ),
      renderStep(
        `${loser} stands down.`,
        `It stops ${formatCount(cost.stoppedServerCount, 'managed server')}, and every other client there loses its disks.`,
      ),
      renderStep(
        `${loser} keeps ${formatCount(cost.groupCount, 'backup')}.`,
        'They hold every write that it acknowledged.',
      ),
      renderStep(
        `${survivor} sends the changes that ${loser} still lacks.`,
        `The replicas in ${loser} need space for them. The transfer time is unknown until it runs: the rate above is the configured ceiling, without compression, and the link may be slower.`,
      ),
    ),
  );
}

/** @param {{names: string[], children?: import('preact').ComponentChildren}} props */
export function IdleSideWarning({ names, children }) {
  return (
    names.length > 0 &&
    h(
      Notice,
      {
        tone: 'warning',
        title: `In ${formatCount(names.length, 'group')}, only the side that stands down has been written since the fork:`,
      },
      h(GroupLinks, { names }),
      '. ',
      children,
    )
  );
}

/** @param {{groupCount: number}} props */
export function UnsubmittedPlanNotice({ groupCount }) {
  return (
    groupCount > 0 &&
    h(
      Notice,
      { tone: 'warning', title: `The last Apply has not finished for ${formatCount(groupCount, 'split group')}.` },
      'Their takeovers may have run, and your choices are kept. Review and apply them again.',
    )
  );
}

/** Lists which side each group keeps, with the warnings first. @param {{decisions: Decision[]}} props */
export function DecisionTable({ decisions }) {
  const [filterText, setFilterText] = useRouteParameter('filter');
  return h(
    Fragment,
    null,
    h(
      'div',
      { class: 'toolbar' },
      h('h2', null, 'Groups in this plan'),
      h(
        'span',
        { class: 'toolbar push' },
        h(FilterInput, { placeholder: 'Name, or keep=REGION', value: filterText, onChange: setFilterText }),
      ),
    ),
    renderTable({
      label: 'Plan',
      rows: filterItems(decisions, filterText, ({ row }) => [row.group, `keep=${row.keep}`]),
      getKey: ({ row }) => row.group,
      emptyText: 'No group of the plan matches.',
      initialOrder: { title: 'Warning' },
      columns: [
        {
          title: 'Group',
          getValue: ({ row }) => row.group,
          renderCell: ({ row }) => h(ItemLink, { section: 'groups', id: row.group }),
        },
        { title: 'Keeps', getValue: ({ row }) => row.keep + (needsTakeover(row) ? ', after a takeover' : '') },
        createBytesColumn('Written on the kept side', 'survivor'),
        { title: 'Stands down', getValue: ({ row }) => findLosingRegion(row) },
        createBytesColumn('Written on that side', 'loser'),
        {
          title: 'Warning',
          getValue: (decision) => Number(!describeWarning(decision)),
          renderCell: (decision) => {
            const warning = describeWarning(decision);
            return warning && h(Badge, { tone: 'warning' }, warning);
          },
        },
      ],
    }),
  );
}

/** @param {string} title @param {'survivor' | 'loser'} side @returns {import('../components/table.js').Column<Decision>} */
function createBytesColumn(title, side) {
  return {
    title,
    layout: 'numeric',
    getValue: (decision) => decision[side].diverged_data_bytes,
    renderCell: (decision) => formatDivergence(decision[side]),
  };
}
