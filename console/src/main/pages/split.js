import { Fragment, h } from 'preact';
import { useState } from 'preact/hooks';
import { Notice } from '../components/basics.js';
import { FilterInput, FilterSelect } from '../components/filters.js';
import { Page } from '../components/page.js';
import { useSelection } from '../components/selection.js';
import { renderTable } from '../components/table.js';
import { countBy } from '../model/collections.js';
import { filterItems } from '../model/filter.js';
import { isSplit, listKeywords } from '../model/fleet.js';
import { formatCount, formatNumber } from '../model/format.js';
import { canChooseSurvivor } from '../model/plan.js';
import { formatLink } from '../routes.js';
import { listSplitColumns } from './split-columns.js';

/** @import { Group } from '../model/fleet.js' */
/** @import { PageProps } from '../app.js' */

const ANY = 'Any';
const UNDECIDED = 'Undecided';

/** @param {PageProps} props */
export function SplitPage(props) {
  const groups = props.fleet.groups.filter(isSplit);
  return h(
    Page,
    { title: 'Split-brain', polls: props.fleet.polls },
    groups.length === 0
      ? h(
          'p',
          { class: 'empty' },
          props.fleet.polls.some((poll) => poll.error)
            ? 'No split is known, but a region has not answered.'
            : 'No group is split.',
        )
      : h(SplitContent, { ...props, groups }),
  );
}

/** @param {PageProps & {groups: Group[]}} props */
function SplitContent({ session, fleet: { regions }, choices, route, groups }) {
  const [filterText, setFilterText] = useState(route.query.get('filter') ?? '');
  const [writers, setWriters] = useState(ANY);
  const [choice, setChoice] = useState(ANY);
  /** @param {Group} group */
  function describeChoice(group) {
    const decision = choices.findDecision(group);
    return decision ? `Keep ${decision.row.keep}` : UNDECIDED;
  }
  const rows = filterItems(groups, filterText, listKeywords).filter(
    (group) =>
      (writers === ANY || describeWriters(group) === writers) && (choice === ANY || describeChoice(group) === choice),
  );
  const selection = useSelection(rows, `${writers}/${choice}/${filterText}`);
  const choiceOptions = [...regions.map((region) => `Keep ${region}`), UNDECIDED];
  const choiceCounts = countBy(groups, describeChoice);
  const decidedCount = groups.length - (choiceCounts.get(UNDECIDED) ?? 0);

  /** @param {string} title @param {string | null} keep */
  const renderBulkButton = (title, keep) =>
    h(
      'button',
      { disabled: selection.rows.length === 0, onClick: () => choices.chooseSurvivor(selection.rows, keep) },
      title,
    );
  return h(
    Fragment,
    null,
    h(
      'p',
      { class: 'muted' },
      session.isOperator
        ? 'Choose the region that keeps running. The other one stands down, and everything that it wrote is kept as a backup. Nothing changes until you review and apply.'
        : 'Both regions hold these groups. Choosing survivors needs an operator’s token.',
    ),
    h(SplitWarnings, { groups }),
    h(
      'div',
      { class: 'toolbar' },
      h(FilterInput, { placeholder: 'Name, or label such as tier=gold', value: filterText, onChange: setFilterText }),
      h(FilterSelect, {
        label: 'Written in',
        options: [ANY, 'Both', ...regions.map((region) => `Only ${region}`), 'Neither'],
        value: writers,
        onChange: setWriters,
      }),
      session.isOperator &&
        h(FilterSelect, { label: 'Choice', options: [ANY, ...choiceOptions], value: choice, onChange: setChoice }),
      h(
        'span',
        { class: 'muted push', role: 'status' },
        `${formatNumber(rows.length)} of ${formatCount(groups.length, 'split group')}`,
      ),
    ),
    session.isOperator &&
      h(
        'div',
        { class: 'toolbar action-bar' },
        h('span', { class: 'selection-count' }, `${formatNumber(selection.rows.length)} selected`),
        regions.map((region) => renderBulkButton(`Keep ${region}`, region)),
        renderBulkButton('Clear choice', null),
        h(
          'span',
          { class: 'tally push', role: 'status' },
          choiceOptions.map((option) =>
            h('span', null, `${option} `, h('strong', null, formatNumber(choiceCounts.get(option) ?? 0))),
          ),
        ),
        h(
          'button',
          {
            class: 'primary',
            disabled: decidedCount === 0,
            onClick: () => (location.hash = formatLink('split', { id: 'review' })),
          },
          `Review ${formatCount(decidedCount, 'group')}`,
        ),
      ),
    renderTable({
      label: 'Split groups',
      rows,
      getKey: (group) => group.name,
      emptyText: 'No split group matches.',
      selection: session.isOperator ? selection : null,
      columns: listSplitColumns(regions, session.isOperator ? choices : null),
    }),
  );
}

/** @param {{groups: Group[]}} props */
function SplitWarnings({ groups }) {
  const oneSidedCount = groups.filter((group) => !canChooseSurvivor(group)).length;
  const cutCount = groups.filter(
    (group) => canChooseSurvivor(group) && [...group.sides.values()].some((side) => !side.peer?.reachable),
  ).length;
  return h(
    Fragment,
    null,
    oneSidedCount > 0 &&
      h(
        Notice,
        { tone: 'warning', title: `Only one region answered for ${formatCount(oneSidedCount, 'group')}.` },
        'A survivor can be chosen once both answer.',
      ),
    cutCount > 0 &&
      h(
        Notice,
        { tone: 'warning', title: `The regions cannot reach each other for ${formatCount(cutCount, 'group')}.` },
        'You can choose now, and apply when the link is back.',
      ),
  );
}

/** Names the regions that have been written since the fork. @param {Group} group */
function describeWriters(group) {
  if (group.sides.size < 2) {
    return 'Unknown';
  }
  const writtenRegions = [...group.sides].filter(([, side]) => side.diverged_bytes > 0).map(([region]) => region);
  return ['Neither', `Only ${writtenRegions[0]}`, 'Both'][writtenRegions.length];
}
