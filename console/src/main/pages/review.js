import { Fragment, h } from 'preact';
import { useMemo, useState } from 'preact/hooks';
import { useOperation, useQuery } from '../api/hooks.js';
import { checkPlan, readFleet, submitPlan } from '../api/plan-jobs.js';
import { announceChange } from '../api/session.js';
import { ErrorNotice, Notice, ParentLink } from '../components/basics.js';
import { ResultTable } from '../components/job-tables.js';
import { Page } from '../components/page.js';
import { isSplit } from '../model/fleet.js';
import { formatCount, formatShortTime } from '../model/format.js';
import { findDecision, findLosingRegion, isLinkDown, keepsIdleSide, sumCosts } from '../model/plan.js';
import { formatLink } from '../routes.js';
import { CostCard, DecisionTable, IdleSideWarning, UnsubmittedPlanNotice } from './review-summary.js';

/** @import { PageProps } from '../app.js' */
/** @typedef {Awaited<ReturnType<typeof checkChoices>>} Check */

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
    props.session.isOperator ? h(Review, props) : h('p', { class: 'empty' }, 'A review needs an operator’s token.'),
  );
}

/** @param {PageProps} props */
function Review(props) {
  const [checkCount, setCheckCount] = useState(0);
  const requestId = useMemo(() => crypto.randomUUID(), [checkCount]);
  const { data: check, error } = useQuery(requestId, () => checkChoices(props, requestId));
  const repeatCheck = () => setCheckCount(checkCount + 1);
  if (error) {
    return h(
      Fragment,
      null,
      h(ErrorNotice, { title: 'The plan could not be checked.', error }),
      h('div', null, h('button', { onClick: repeatCheck }, 'Check again')),
    );
  }
  return check
    ? h(CheckedPlan, { ...props, check, repeatCheck })
    : h(Notice, { tone: 'busy', title: 'Checking the plan in both regions…' });
}

/**
 * Reads both regions afresh and fixes the plan's rows, so that what is applied is what was reviewed.
 * @param {PageProps} props @param {string} requestId
 */
async function checkChoices({ session, choices }, requestId) {
  const splitGroups = (await readFleet(session)).groups.filter(isSplit);
  const timeMillis = Date.now();
  const decisions = splitGroups.flatMap((group) => choices.findDecision(group) ?? []);
  const { refusals, takeoverEpochs } = await checkPlan(
    session,
    requestId,
    decisions.map(({ row }) => row),
  );
  return {
    requestId,
    timeMillis,
    accepted: decisions.filter(({ row }) => !refusals.has(row.group)),
    refusals: [...refusals.values()],
    takeoverEpochs,
    undecidedCount: splitGroups.length - decisions.length,
    unsubmittedCount: choices.countUnsubmitted(splitGroups),
  };
}

/**
 * Updates the figures of the accepted rows, because both sides are still being written. A row is null if its custody
 * is no longer known to be the checked one.
 * @param {Check} check @param {PageProps['fleet']} fleet
 */
function refreshDecisions({ accepted, timeMillis }, fleet) {
  if (fleet.polls.some((poll) => poll.isCurrent && (poll.timeMillis ?? 0) < timeMillis)) {
    return accepted;
  }
  const groupsByName = new Map(fleet.groups.map((group) => [group.name, group]));
  return accepted.map(({ row }) => {
    const group = groupsByName.get(row.group);
    return group && !group.isStale ? findDecision(group, row) : null;
  });
}

/** @param {PageProps & {check: Check, repeatCheck: () => void}} props */
function CheckedPlan({ session, fleet, choices, check, repeatCheck }) {
  const { requestId, refusals, undecidedCount } = check;
  const { isRunning, error, runOperation } = useOperation();
  const refreshed = refreshDecisions(check, fleet);
  const decisions = refreshed.map((decision, index) => decision ?? check.accepted[index]);
  const idleRows = decisions.filter(keepsIdleSide).map(({ row }) => row);
  const idleNames = idleRows.map((row) => row.group);

  function keepWrittenSides() {
    choices.saveChoices(idleRows.map((row) => ({ ...row, keep: findLosingRegion(row) })));
    repeatCheck();
  }

  async function applyAndShowJob() {
    const plan = decisions.map(({ row }) => row);
    await choices.applyChoices(decisions, check.takeoverEpochs, () =>
      Promise.all(submitPlan(session, requestId, plan, false)),
    );
    announceChange(session);
    location.hash = formatLink('jobs', { id: requestId });
  }

  const checkButton = h('button', { disabled: isRunning, onClick: repeatCheck }, 'Check again');
  return h(
    Fragment,
    null,
    h(UnsubmittedPlanNotice, { groupCount: check.unsubmittedCount }),
    h(
      'div',
      { class: 'columns' },
      sumCosts(decisions, fleet.polls).map((cost) => h(CostCard, { cost })),
    ),
    h(
      IdleSideWarning,
      { names: idleNames },
      h('button', { disabled: isRunning, onClick: keepWrittenSides }, 'Keep the written side instead'),
    ),
    undecidedCount > 0 &&
      h(Notice, { tone: 'neutral', title: `${formatCount(undecidedCount, 'undecided group')} will stay split.` }),
    refusals.length > 0 && [
      h(Notice, {
        tone: 'warning',
        title: `${formatCount(refusals.length, 'group')} would be refused, and will not be changed.`,
      }),
      h(ResultTable, { results: refusals, pageRowCount: REFUSAL_PAGE_ROW_COUNT }),
    ],
    decisions.length + refusals.length === 0 &&
      h('p', { class: 'empty' }, 'No survivor is chosen for a group that is split now.'),
    decisions.length === 0
      ? h('div', null, checkButton)
      : [
          h(ApplyForm, {
            // A confirmation does not cover a warning that appears after it.
            key: idleNames.join(),
            requestId,
            groupCount: decisions.length,
            checkNotice: h(CheckNotice, { timeMillis: check.timeMillis, refreshed }),
            isRunning,
            error,
            checkButton,
            onApply: () => runOperation(applyAndShowJob),
          }),
          h(DecisionTable, { decisions }),
        ],
  );
}

/**
 * States the result of the dry run only while the latest answers do not contradict it.
 * @param {{timeMillis: number, refreshed: ReturnType<typeof refreshDecisions>}} props
 */
function CheckNotice({ timeMillis, refreshed }) {
  const outdatedCount = refreshed.filter((decision) => decision === null).length;
  if (outdatedCount > 0) {
    return h(
      Notice,
      { tone: 'warning', title: `The check is out of date for ${formatCount(outdatedCount, 'group')}.` },
      'The custody has changed, or a region has not answered. Check again.',
    );
  }
  const cutCount = refreshed.filter((decision) => decision && isLinkDown(decision)).length;
  if (cutCount > 0) {
    return h(
      Notice,
      { tone: 'warning', title: `The regions cannot reach each other for ${formatCount(cutCount, 'group')}.` },
      'The plan is refused for those until the link is back.',
    );
  }
  return h(
    Notice,
    { tone: 'neutral', title: `Both regions would accept the plan for ${formatCount(refreshed.length, 'group')}.` },
    `Checked at ${formatShortTime(timeMillis)} UTC. A group whose custody changes from now on is refused, and stays as it is.`,
  );
}

/**
 * @param {{requestId: string, groupCount: number, checkNotice: import('preact').ComponentChild, isRunning: boolean,
 *   error: Error | null, checkButton: import('preact').ComponentChild, onApply: () => void}} props
 */
function ApplyForm({ requestId, groupCount, checkNotice, isRunning, error, checkButton, onApply }) {
  const [isConfirmed, setConfirmed] = useState(false);
  const countText = formatCount(groupCount, 'group');
  return h(
    'div',
    { class: 'card' },
    !isRunning && !error && checkNotice,
    isRunning && h(Notice, { tone: 'busy', title: 'Submitting the plan.' }),
    h(ErrorNotice, { title: 'The plan may have been applied in part. Applying it again is safe.', error }),
    h(
      'div',
      { class: 'toolbar' },
      checkButton,
      h(
        'label',
        { class: 'field push' },
        h('input', { type: 'checkbox', checked: isConfirmed, onChange: () => setConfirmed(!isConfirmed) }),
        'I confirm that the side that stands down stops serving these groups',
      ),
      h(
        'button',
        { class: 'destructive', disabled: !isConfirmed || isRunning, onClick: onApply },
        isRunning ? 'Applying…' : `Apply to ${countText}`,
      ),
    ),
    h('p', { class: 'muted' }, 'Request ID ', h('code', null, requestId)),
  );
}
