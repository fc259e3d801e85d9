import { Fragment, h } from 'preact';
import { Notice } from '../components/basics.js';
import { FilterInput, FilterSelect } from '../components/filters.js';
import { Page } from '../components/page.js';
import { useSelection } from '../components/selection.js';
import { renderTable } from '../components/table.js';
import { countBy } from '../model/collections.js';
import { filterItems } from '../model/filter.js';
import { isSplit, isSplitUnknown, listKeywords, listRegionsWithoutStatus } from '../model/fleet.js';
import { abbreviateNames, formatCount, formatNumber } from '../model/format.js';
import { canChooseSurvivor } from '../model/plan.js';
import { describeEmptyList } from '../model/polls.js';
import { formatLink, useRouteParameter } from '../routes.js';
import { UnsubmittedPlanNotice } from './review-summary.js';
import { listSplitColumns } from './split-columns.js';

/** @import { Group } from '../model/fleet.js' */
/** @import { PageProps } from '../app.js' */

const ANY = 'Any';
const UNDECIDED = 'Undecided';

/** @param {PageProps} props */
export function SplitPage(props) {
  return h(Page, { title: 'Split-brain', polls: props.fleet.polls }, h(SplitContent, props));
}

/** @param {PageProps} props */
function SplitContent({ session, fleet, choices }) {
  const { regions } = fleet;
  const groups = fleet.groups.filter(isSplit);
  const [filterText, setFilterText] = useRouteParameter('filter');
  const [writers, setWriters] = useRouteParameter('written', ANY);
  const [choice, setChoice] = useRouteParameter('choice', ANY);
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

  if (groups.length === 0) {
    return h(
      'p',
      { class: 'empty' },
      describeEmptyList(listRegionsWithoutStatus(fleet), 'split', 'No group is split.'),
    );
  }

  /** @param {string} title @param {() => void} onClick */
  const renderBulkButton = (title, onClick) => h('button', { disabled: selection.rows.length === 0, onClick }, title);
  return h(
    Fragment,
    null,
    h(
      'p',
      { class: 'muted' },
      session.isOperator
        ? 'Choose the region that keeps running. The other one stands down, and everything that it wrote is kept as a backup. Nothing changes until you review and apply.'
        : 'Choosing survivors needs an operator’s token.',
    ),
    h(UnknownGroupsNotice, { names: fleet.groups.filter(isSplitUnknown).map((group) => group.name) }),
    h(SplitWarnings, { groups, unsubmittedCount: choices.countUnsubmitted(groups) }),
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
        regions.map((region) =>
          renderBulkButton(`Keep ${region}`, () => choices.chooseSurvivor(selection.rows, region)),
        ),
        renderBulkButton('Clear choice', () => choices.clearChoices(selection.rows)),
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
      hasStickyHeadings: true,
      rows,
      getKey: (group) => group.name,
      emptyText: 'No split group matches.',
      selection: session.isOperator ? selection : null,
      columns: listSplitColumns(regions, session.isOperator ? choices : null),
    }),
  );
}

/** @param {{names: string[]}} props */
function UnknownGroupsNotice({ names }) {
  return (
    names.length > 0 &&
    h(
      Notice,
      { tone: 'warning', title: `This list leaves out ${formatCount(names.length, 'group')} that may be split too.` },
      `A region did not answer for ${abbreviateNames(names)}.`,
    )
  );
}

/** @param {{groups: Group[], unsubmittedCount: number}} props */
function SplitWarnings({ groups, unsubmittedCount }) {
  const oneSidedCount = groups.filter((group) => !canChooseSurvivor(group)).length;
  const cutCount = groups.filter(
    (group) => canChooseSurvivor(group) && [...group.sides.values()].some((side) => !side.peer?.reachable),
  ).length;
  return h(
    Fragment,
    null,
    h(UnsubmittedPlanNotice, { groupCount: unsubmittedCount }),
    oneSidedCount > 0 &&
      h(
        Notice,
        { tone: 'warning', title: `At least one region did not answer for ${formatCount(oneSidedCount, 'group')}.` },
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
