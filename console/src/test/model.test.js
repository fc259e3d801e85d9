import assert from 'node:assert/strict';
import { test } from 'node:test';
import { isSplit, mergeFleet } from '../main/model/fleet.js';
import { formatBytes, formatDuration } from '../main/model/format.js';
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
    ['active', 'released', 'released', 'standby', 'standby'],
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
