import assert from 'node:assert/strict';
import { test } from 'node:test';
import { summarizeDetail } from '../main/model/audit-events.js';
import { isSplit, listKeywords, mergeFleet, mergeGroup } from '../main/model/fleet.js';
import { formatBytes, formatDuration, formatDurationRange, formatRepair } from '../main/model/format.js';
import { JOB_LIST_LIMIT, mergeJobLists, mergeJobs } from '../main/model/jobs.js';
import { createPlanRow, describeWarning, findDecisionAfterTakeover } from '../main/model/plan.js';
import { buildTimeline, MAX_EVENT_COUNT } from '../main/model/timeline.js';
import { listBackupProposals } from '../main/pages/backup-proposals.js';

/** @import { Status } from '../main/model/fleet.js' */

/** @param {Status['state']} state @param {number} epoch @param {Partial<Status>} [fields] */
function createStatus(state, epoch, fields = {}) {
  const defaults = {
    split_brain_risk: false,
    protection: 'protected',
    labels: {},
    priority: 5,
    peer: null,
    fork_time_millis: null,
  };
  return /** @type {Status} */ ({ ...defaults, state, epoch, ...fields });
}

/** @param {string} region @param {Status | null} status @param {Error | null} [error] */
function createPoll(region, status, error = null) {
  const data = /** @type {Schema<'GroupList'>} */ ({ region, groups: [{ name: 'orders', status }] });
  return { region, data, timeMillis: 0, error, isCurrent: error === null };
}

/** @param {string} region @param {Status} status @param {[string, number, number][]} events action, epoch and time */
function createHistory(region, status, events) {
  return {
    region,
    status,
    backups: [],
    events: events.map(([action, epoch, timeMillis]) => ({
      action,
      epoch,
      time_millis: timeMillis,
      request_id: '',
      operator: '',
      detail: '',
    })),
  };
}

/** @param {ReturnType<typeof createHistory>[]} histories @param {string} region */
function listStates(histories, region) {
  return buildTimeline(histories, 'north').map((point) => point.custody.get(region)?.state);
}

test('does not report protection from the last answer of an unreachable region', () => {
  const north = createPoll('north', createStatus('active', 1), new Error('timeout'));
  const [group] = mergeFleet([north, createPoll('south', createStatus('standby', 1))]).groups;
  assert.equal(group.protection, 'unknown');
  assert.deepEqual([...group.sides.keys()], ['south']);
});

test('keeps both last answers when neither region answers', () => {
  const error = new Error('timeout');
  const polls = [
    createPoll('north', createStatus('active', 1), error),
    createPoll('south', createStatus('standby', 1), error),
  ];
  assert.equal(mergeFleet(polls).groups[0].sides.size, 2);
});

test('selects a group by a label that only one region has', () => {
  const labelled = createStatus('active', 1, { labels: { tier: 'gold' } });
  const unlabelled = createStatus('standby', 1);
  for (const [north, south] of [
    [labelled, unlabelled],
    [unlabelled, labelled],
    [null, labelled],
  ]) {
    const [group] = mergeFleet([createPoll('north', north), createPoll('south', south)]).groups;
    assert.deepEqual(listKeywords(group), ['orders', 'tier=gold']);
  }
});

test('tells a split from a handover and from a finished stand-down', () => {
  const flagged = createStatus('active', 2, { split_brain_risk: true });
  /** @type {[Status | null, Status, boolean][]} */
  const cases = [
    [createStatus('active', 1), flagged, true],
    [createStatus('released', 1), flagged, true],
    [null, flagged, true],
    [createStatus('released', 1), createStatus('active', 2), false],
    [createStatus('standby', 2), flagged, false],
  ];
  for (const [north, south, expected] of cases) {
    const [group] = mergeFleet([createPoll('north', north), createPoll('south', south)]).groups;
    assert.equal(isSplit(group), expected, JSON.stringify([north, south]));
  }
});

test('ends a release at the peer’s takeover only if it was a handover', () => {
  const south = createHistory('south', createStatus('active', 2), [['takeover', 2, 30]]);
  /** @type {[string, number, number][]} */
  const events = [
    ['create', 1, 10],
    ['release', 1, 20],
  ];
  assert.deepEqual(listStates([createHistory('north', createStatus('standby', 2), events), south], 'north'), [
    'active',
    'released',
    'standby',
    'standby',
  ]);
  assert.deepEqual(listStates([createHistory('north', createStatus('released', 1), events), south], 'north'), [
    'active',
    'released',
    'released',
    'released',
  ]);
  assert.deepEqual(
    listStates(
      [createHistory('north', createStatus('standby', 2), [...events, ['stand_down', 2, 40]]), south],
      'north',
    ),
    // The second point is the fork, which precedes a release whose final snapshot the peer lacked.
    ['active', 'active', 'released', 'released', 'standby', 'standby'],
  );
});

test('draws a release without the peer’s history only if it is known to have lasted', () => {
  /** @type {[string, number, number][]} */
  const events = [
    ['takeover', 2, 10],
    ['failover', 2, 20],
  ];
  const retaken = createHistory('south', createStatus('active', 4), [...events, ['takeover', 4, 40]]);
  const stoodDown = createHistory('south', createStatus('standby', 3), [...events, ['stand_down', 3, 40]]);
  const released = createHistory('south', createStatus('released', 2), events);
  const standby = createHistory('south', createStatus('standby', 3), events);
  assert.deepEqual(
    [retaken, standby, stoodDown, released].map((history) => listStates([history], 'south').slice(-3).join(' ')),
    [
      'released_or_standby active active',
      'active released_or_standby standby',
      'released standby standby',
      'active released released',
    ],
  );
  /** @type {typeof events} */
  const takeovers = Array.from({ length: MAX_EVENT_COUNT }, (_, index) => ['takeover', 5 + 2 * index, 50 + index]);
  const truncatedNorth = createHistory('north', createStatus('active', 2003), [['create', 1, 0], ...takeovers]);
  assert.equal(listStates([truncatedNorth, retaken], 'south')[1], 'released_or_standby');
  const replacedNorth = createHistory('north', createStatus('standby', 4), []);
  assert.equal(listStates([replacedNorth, retaken], 'south')[1], 'released_or_standby');
  // It looks complete, but so does the history of a region that was restored from old media.
  const restoredNorth = createHistory('north', createStatus('standby', 4), [['create', 1, 0]]);
  assert.equal(listStates([restoredNorth, retaken], 'south')[2], 'released_or_standby');
});

// South took over at epoch 2, and then lost that event. North became its standby without a stand-down.
for (const [cause, southEpoch] of Object.entries({ replaced: 0, 'restored from old media': 1 })) {
  test(`does not draw a standby as released after its peer was ${cause}`, () => {
    const north = createHistory('north', createStatus('standby', 2), [
      ['create', 1, 10],
      ['failover', 1, 20],
    ]);
    const south = createHistory('south', createStatus('standby', southEpoch), []);
    assert.deepEqual(listStates([north, south], 'north'), ['active', 'released_or_standby', 'standby']);
  });
}

test('formats sizes and durations at their boundaries', () => {
  assert.deepEqual([null, 0, 1023, 1024, 5 * 2 ** 40].map(formatBytes), ['–', '0 B', '1023 B', '1.0 KiB', '5.0 TiB']);
  assert.deepEqual([null, 0, 0.2, 59.6, 3600].map(formatDuration), [
    'Unknown',
    '0 s',
    '< 1 s',
    '1 min 0 s',
    '1 h 0 min',
  ]);
});

test('draws a restore as a creation only in the group that it created', () => {
  const standby = createHistory('south', createStatus('standby', 1), [['restore_as_group', 1, 10]]);
  assert.deepEqual(listStates([standby], 'south'), ['standby']);
  const recovered = createHistory('north', createStatus('active', 3), [
    ['create', 1, 10],
    ['restore_as_group', 1, 20],
    ['delete_group', 1, 30],
    ['restore_as_group', 3, 40],
    ['restore_as_group', 3, 41],
  ]);
  assert.deepEqual(
    buildTimeline([recovered], 'north').map((point) => point.action),
    ['create', 'delete_group', 'create', 'now'],
  );
});

test('keeps an applied choice after its own takeover, but not in a later split', () => {
  /** @param {number} northEpoch @param {number} southEpoch @param {string} fork */
  const createSplit = (northEpoch, southEpoch, fork) =>
    mergeGroup(
      'orders',
      new Map([
        ['north', createStatus('active', northEpoch, { fork_snapshot: fork })],
        ['south', createStatus('active', southEpoch, { fork_snapshot: fork })],
      ]),
    );
  const row = createPlanRow(createSplit(1, 2, 'first'), 'north');
  const laterSplits = [
    createSplit(3, 2, 'first'),
    createSplit(3, 2, 'second'),
    createSplit(3, 4, 'first'),
    createSplit(5, 2, 'first'),
  ];
  assert.deepEqual(
    laterSplits.map((group) => findDecisionAfterTakeover(group, row, 'first', 3) !== null),
    [true, false, false, false],
  );
  // An epoch floor raises the takeover's epoch.
  assert.deepEqual(
    [1003, 1005].map((epoch) => findDecisionAfterTakeover(createSplit(epoch, 2, 'first'), row, 'first', 1003) !== null),
    [true, false],
  );
});

test('reports a plan as done only if both regions have reported their parts as done', () => {
  /** @type {import('../main/model/jobs.js').JobPart} */
  const north = {
    region: 'north',
    isCurrent: true,
    request_id: 'plan',
    action: 'resync',
    operator: 'alice',
    submit_time_millis: 0,
    finished: true,
    state: 'done',
    group_count: 1,
    plan_group_count: 2,
    needs_peer_part: false,
    group_count_by_outcome: { done: 1 },
    unprotected_group_count_by_reason: {},
  };
  const south = { ...north, region: 'south' };
  /** @type {typeof north} */
  const runningSouth = { ...south, state: 'running', unprotected_group_count_by_reason: { resyncing: 1 } };
  const cases = [[north, south], [north], [north, runningSouth], [north, { ...runningSouth, isCurrent: false }]];
  assert.deepEqual(
    cases.flatMap((parts) => mergeJobs(parts, () => [])).map((job) => job.state),
    ['done', 'unconfirmed', 'running', 'unconfirmed'],
  );
});

test('does not report a job as done while the other region may have a part of it', () => {
  /** @param {string} region @param {Partial<Schema<'JobList.Summary'>>[]} jobs */
  function createJobPoll(region, jobs, isCurrent = true) {
    const defaults = {
      state: 'done',
      group_count: 1,
      plan_group_count: null,
      group_count_by_outcome: { done: 1 },
      unprotected_group_count_by_reason: {},
    };
    const data = /** @type {Schema<'JobList'>} */ ({ region, jobs: jobs.map((job) => ({ ...defaults, ...job })) });
    return { region, data, timeMillis: 0, error: null, isCurrent };
  }
  /** @param {number} timeMillis */
  const createFullList = (timeMillis) =>
    Array.from({ length: JOB_LIST_LIMIT }, (_, index) => ({ request_id: `${index}`, submit_time_millis: timeMillis }));
  const deletion = /** @type {const} */ ({ request_id: 'bulk', action: 'delete_backup', submit_time_millis: 10 });
  /** @type {[Partial<Schema<'JobList.Summary'>>, ReturnType<typeof createJobPoll>, string][]} */
  const cases = [
    [deletion, createJobPoll('south', [], false), 'unconfirmed'],
    [deletion, createJobPoll('south', createFullList(20)), 'unconfirmed'],
    [deletion, createJobPoll('south', createFullList(5)), 'done'],
    [deletion, createJobPoll('south', []), 'done'],
    [{ ...deletion, needs_peer_part: true }, createJobPoll('south', []), 'unconfirmed'],
    [{ ...deletion, needs_peer_part: true }, createJobPoll('south', [deletion]), 'done'],
    [deletion, createJobPoll('south', [deletion], false), 'done'],
    [{ ...deletion, state: 'incomplete' }, createJobPoll('south', [], false), 'incomplete'],
    [{ ...deletion, action: 'takeover' }, createJobPoll('south', [], false), 'done'],
  ];
  assert.deepEqual(
    cases.map(
      ([northJob, southPoll]) =>
        mergeJobLists([createJobPoll('north', [northJob]), southPoll]).find((job) => job.requestId === 'bulk')?.state,
    ),
    cases.map(([, , expectedState]) => expectedState),
  );
});

test('summarizes a setting that is false, and labels that are named like omitted fields', () => {
  const group = { name: 'orders', labels: { attempt: '2', request_id: '{', force: 'false' }, split_mirroring: false };
  const detail = `/v1/groups/apply ${JSON.stringify({ request_id: 'a', groups: [group], attempt: 1, dry_run: false })}`;
  assert.equal(
    summarizeDetail(/** @type {Schema<'AuditEvent'>} */ ({ group: null, detail })),
    'name: orders · attempt: 2 · request_id: { · force: false · split_mirroring: false',
  );
});

test('summarizes a request body that the audit trail has cut at any character', () => {
  const detail = `/v1/jobs ${JSON.stringify({ request_id: 'a', force: false, names: ['a "b": 1', 'c\\'], priority: 2 })}`;
  /** @param {string} text */
  const summarizeText = (text) => summarizeDetail(/** @type {Schema<'AuditEvent'>} */ ({ group: null, detail: text }));
  const expectedSummary = 'names: a "b": 1, c\\ · priority: 2';
  assert.equal(summarizeText(detail), expectedSummary);
  for (let length = '/v1/jobs {'.length; length < detail.length; length++) {
    const summary = summarizeText(`${detail.slice(0, length)}...`);
    assert.ok(
      summary.endsWith(' …') && expectedSummary.startsWith(summary.slice(0, -2)),
      `length=${length}: ${summary}`,
    );
  }
});

test('warns of a survivor that is deleted', () => {
  const loser = createStatus('active', 1);
  /** @param {boolean} deleted */
  const createDecision = (deleted) => ({
    row: { group: 'orders', keep: 'south', regions: { north: loser, south: createStatus('active', 2) } },
    survivor: createStatus('active', 2, { deleted }),
    loser,
  });

  assert.equal(describeWarning(createDecision(true)), 'Deleted in south');
  assert.equal(describeWarning(createDecision(false)), null);
});

test('formats a range of durations with one value if its ends look equal', () => {
  assert.equal(formatDurationRange(50, 72), '50 s to 1 min 12 s');
  assert.equal(formatDurationRange(0.2, 0.4), '< 1 s');
  assert.equal(formatDurationRange(null, null), 'Unknown');
});

test('formats a repair with its rate and estimate only while data arrives', () => {
  /** @type {Schema<'RepairProgress'>} */
  const repair = {
    node: 'north-3',
    phase: 'copying',
    copied_bytes: 1024,
    remaining_bytes: 3072,
    bytes_per_second: 1024,
    remaining_seconds: 3,
    may_hold_lost_block: false,
  };
  assert.match(formatRepair(repair), /^copying: 1(\.0)? KiB of 4(\.0)? KiB at 1(\.0)? KiB\/s, 3(\.0)? s left$/i);
  assert.match(formatRepair({ ...repair, remaining_seconds: null }), /of 4(\.0)? KiB$/);
});

test('relies on no copy of a point whose deletion is pending', () => {
  /** @param {boolean} isPending */
  const requiresPeerCopy = (isPending) => {
    const fields = { id: 'orders.e1-1', held: false, lost_ranges: [], deletion_pending: isPending };
    const copy = /** @type {Schema<'BackupView'>} */ (/** @type {unknown} */ (fields));
    const proposals = listBackupProposals(copy, { region: 'south', copy }, null);
    return proposals.find(({ action }) => action === 'delete_backup')?.requiresPeerCopy;
  };
  assert.deepEqual([false, true].map(requiresPeerCopy), [true, false]);
});
