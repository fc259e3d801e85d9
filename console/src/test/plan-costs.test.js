import assert from 'node:assert/strict';
import { test } from 'node:test';
import { sumCosts } from '../main/model/plan.js';

/** Returns the backup's bytes, and the transfer's bytes and seconds, if both sides have `status`. @param {object} status */
function computeCost(status) {
  const cost = sumCost(status);
  return [cost.backupBytes, cost.transferBytes, cost.transferSeconds];
}

/** @param {object} status */
function sumCost(status) {
  const side = { running_servers: [], servers_not_running: [], ...status };
  const regions = { north: { state: 'active', epoch: 1 }, south: { state: 'active', epoch: 2 } };
  /** @type {any} */
  const decision = { row: { group: 'orders', keep: 'south', regions }, survivor: side, loser: side };
  /** @type {any} */
  const poll = { region: 'south', data: { link_bytes_per_second: 1024 } };
  return sumCosts([decision], [poll])[0];
}

test('a server of a silent host counts as one to stop', () => {
  const servers = ['unknown', 'crashed'].map((state) => ({ name: state, state }));
  assert.equal(sumCost({ servers_not_running: servers }).stoppedServerCount, 1);
});

test('zeroed ranges cost neither space nor link time', () => {
  assert.deepEqual(computeCost({ diverged_bytes: 2 ** 44, diverged_data_bytes: 4096 }), [4096, 4096, 4]);
});

test('data that the peer already holds costs no link time', () => {
  assert.deepEqual(
    computeCost({ diverged_data_bytes: 65536, peer_branch: { remaining_bytes: 8192 } }),
    [65536, 8192, 8],
  );
});
