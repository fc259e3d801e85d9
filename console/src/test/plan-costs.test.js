import assert from 'node:assert/strict';
import { test } from 'node:test';
import { sumCosts } from '../main/model/plan.js';

test('zeroed ranges cost neither space nor link time', () => {
  const side = { diverged_bytes: 2 ** 44, diverged_data_bytes: 4096, running_servers: [] };
  const regions = { north: { state: 'active', epoch: 1 }, south: { state: 'active', epoch: 2 } };
  /** @type {any} */
  const decision = { row: { group: 'orders', keep: 'south', regions }, survivor: side, loser: side };
  /** @type {any} */
  const poll = { region: 'south', data: { link_bytes_per_second: 1024 } };

  const [cost] = sumCosts([decision], [poll]);

  assert.deepEqual([cost.backupBytes, cost.transferBytes, cost.transferSeconds], [4096, 4096, 4]);
});
