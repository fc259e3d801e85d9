import { Fragment, h } from 'preact';
import { useMemo, useState } from 'preact/hooks';
import { useOperation, useQuery } from '../api/hooks.js';
import { applyPlan, checkPlan } from '../api/plan-jobs.js';
import { announceChange } from '../api/session.js';
import { Card, ErrorNotice, Facts, ItemLink, Notice, ParentLink } from '../components/basics.js';
import { ResultTable } from '../components/job-tables.js';
import { Page } from '../components/page.js';
import { isSplit } from '../model/fleet.js';
import { formatBytes, formatCount, formatDuration, formatNumber } from '../model/format.js';
import { keepsIdleSide, sumCosts } from '../model/plan.js';
import { formatLink } from '../routes.js';

/** @import { PageProps } from '../app.js' */

const MAX_NAMED_GROUP_COUNT = 5;
const REFUSAL_PAGE_ROW_COUNT = 10;

/** @param {PageProps} props */
export function ReviewPage(props) {
  return h(
    Page,
    {
      title: 'Review the resync',
      parent: h(ParentLink, { section: 'split', title: 'Split-brain' }),
      polls: props.fleet.polls,
    },
    h(Review, props),
  );
}

/** @param {PageProps} props */
function Review({ session, fleet, choices }) {
  // The plan is fixed when the page opens, so that what is applied is what was reviewed.
  const [{ decisions, undecidedCount }] = useState(() => {
    const found = fleet.groups.filter(isSplit).map(choices.findDecision);
    return {
      decisions: found.filter((decision) => decision !== null),
      undecidedCount: found.filter((decision) => !decision).length,
    };
  });
  const [checkCount, setCheckCount] = useState(0);
  const requestId = useMemo(() => crypto.randomUUID(), [checkCount]);
  const check = useQuery(requestId, () =>
    checkPlan(
      session,
      requestId,
      decisions.map(({ row }) => row),
    ),
  );
  if (decisions.length === 0) {
    return h('p', { class: 'empty' }, 'No survivor is chosen for a group that is split now.');
  }
  const refusals = check.data;
  const accepted = decisions.filter(({ row }) => !refusals?.has(row.group));
  const checkButton = h('button', { onClick: () => setCheckCount(checkCount + 1) }, 'Check again');
  return h(
    Fragment,
    null,
    h(
      'div',
      { class: 'columns' },
      sumCosts(accepted, fleet.polls).map((cost) => h(CostCard, { cost })),
    ),
    h(IdleSideWarning, { names: accepted.filter(keepsIdleSide).map(({ row }) => row.group) }),
    undecidedCount > 0 &&
      h(Notice, { tone: 'neutral', title: `${formatCount(undecidedCount, 'undecided group')} will stay split.` }),
    !refusals && !check.error && h(Notice, { tone: 'busy', title: 'Checking the plan in both regions…' }),
    check.error &&
      h(
        'div',
        { class: 'stack' },
        h(ErrorNotice, { title: 'The plan could not be checked.', error: check.error }),
        h('div', null, checkButton),
      ),
    refusals &&
      refusals.size > 0 &&
      h(
        'div',
        { class: 'stack' },
        h(Notice, {
          tone: 'warning',
          title: `${formatCount(refusals.size, 'group')} would be refused, and will stay split.`,
        }),
        h(ResultTable, { results: [...refusals.values()], pageRowCount: REFUSAL_PAGE_ROW_COUNT }),
        h('div', null, checkButton),
      ),
    refusals && accepted.length > 0 && h(ApplyForm, { session, requestId, plan: accepted.map(({ row }) => row) }),
  );
}

/** @param {{cost: ReturnType<typeof sumCosts>[number]}} props */
function CostCard({ cost }) {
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
        'Transfer time': formatDuration(cost.transferSeconds),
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
        `${survivor} sends its changes.`,
        `The replicas in ${loser} need space for them. The time assumes the configured link rate and no compression.`,
      ),
    ),
  );
}

/** @param {{names: string[]}} props */
function IdleSideWarning({ names }) {
  return (
    names.length > 0 &&
    h(
      Notice,
      {
        tone: 'warning',
        title: `In ${formatCount(names.length, 'group')}, only the side that stands down has been written since the fork:`,
      },
      names
        .slice(0, MAX_NAMED_GROUP_COUNT)
        .map((id, index) => [index > 0 && ', ', h(ItemLink, { section: 'groups', id })]),
      names.length > MAX_NAMED_GROUP_COUNT && ` and ${formatNumber(names.length - MAX_NAMED_GROUP_COUNT)} more`,
      '. Check that you chose the intended survivor.',
    )
  );
}

/** @param {{session: PageProps['session'], requestId: string, plan: Schema<'PlanRow'>[]}} props */
function ApplyForm({ session, requestId, plan }) {
  const [isConfirmed, setConfirmed] = useState(false);
  const { isRunning, error, runOperation } = useOperation();
  const countText = formatCount(plan.length, 'group');
  async function applyAndShowJob() {
    await applyPlan(session, requestId, plan);
    announceChange(session);
    location.hash = formatLink('jobs', { id: requestId });
  }
  return h(
    'div',
    { class: 'card' },
    h(
      Notice,
      { tone: 'good', title: `Both regions would accept the plan for ${countText}.` },
      'A group whose custody changes from now on is refused, and stays as it is.',
    ),
    h(ErrorNotice, { title: 'The plan may have been applied in part. Applying it again is safe.', error }),
    h(
      'div',
      { class: 'toolbar' },
      h(
        'label',
        { class: 'field' },
        h('input', { type: 'checkbox', checked: isConfirmed, onChange: () => setConfirmed(!isConfirmed) }),
        'I confirm that the side that stands down stops serving these groups',
      ),
      h('span', { class: 'muted push' }, 'Request ID ', h('code', null, requestId)),
      h(
        'button',
        { class: 'destructive', disabled: !isConfirmed || isRunning, onClick: () => runOperation(applyAndShowJob) },
        isRunning ? 'Applying…' : `Apply to ${countText}`,
      ),
    ),
  );
}
