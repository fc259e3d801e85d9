import assert from 'node:assert/strict';
import { test } from 'node:test';
import { summarizeDetail } from '../main/model/audit-events.js';
import { isSplit, mergeFleet, mergeGroup } from '../main/model/fleet.js';
import { formatBytes, formatDuration } from '../main/model/format.js';
import { mergeJobs } from '../main/model/jobs.js';
import { createPlanRow, findDecisionAfterTakeover } from '../main/model/plan.js';
import { buildTimeline } from '../main/model/timeline.js';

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
    laterSplits.map((group) => findDecisionAfterTakeover(group, row, 'first') !== null),
    [true, false, false, false],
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
    group_count_by_outcome: { done: 1 },
    unprotected_group_count_by_reason: {},
  };
  const south = { ...north, region: 'south' };
  /** @type {typeof north} */
  const runningSouth = { ...south, state: 'running', unprotected_group_count_by_reason: { resyncing: 1 } };
  const cases = [[north, south], [north], [north, runningSouth], [north, { ...runningSouth, isCurrent: false }]];
  assert.deepEqual(
    cases.flatMap(mergeJobs).map((job) => job.state),
    ['done', 'unconfirmed', 'running', 'unconfirmed'],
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
