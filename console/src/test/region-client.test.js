import assert from 'node:assert/strict';
import { test } from 'node:test';
import { RegionClient } from '../main/api/region-client.js';

/**
 * Replaces `fetch` by two regions whose hosts are their names, and returns their clients and the changes received.
 * @param {import('node:test').TestContext} context @param {string} southId
 */
function mockRegions(context, southId) {
  const views = new Map([
    ['north', { name: 'north', region_id: 'north-id', peer_region_id: 'south-id' }],
    ['south', { name: 'south', region_id: southId, peer_region_id: 'north-id' }],
  ]);
  const state = { changeCount: 0, overtakesNextChange: false, receivedCounts: /** @type {string[]} */ ([]) };
  context.mock.method(globalThis, 'fetch', async (/** @type {string} */ url, /** @type {any} */ options) => {
    const { host, pathname } = new URL(url);
    if (options.method !== 'POST') {
      return Response.json(
        pathname === '/v1/region' ? views.get(host) : { ready: true, change_count: state.changeCount },
      );
    }
    state.receivedCounts.push(options.headers['X-Change-Count']);
    state.changeCount++;
    const isSuperseded = state.overtakesNextChange;
    state.overtakesNextChange = false;
    return isSuperseded ? Response.json({ error: 'superseded', message: '' }, { status: 409 }) : Response.json({});
  });
  const regionViews = new Map();
  const [north, south] = [...views.keys()].map((name) => new RegionClient(name, [`http://${name}`], '', regionViews));
  return { north, south, state };
}

test('both clients refuse regions that are not paired with each other', async (context) => {
  const { north, south, state } = mockRegions(context, 'replaced-south-id');
  await south.listGroups();

  await assert.rejects(north.listGroups(), /not paired with each other/);
  await assert.rejects(south.cancelJob('request-1'), /not paired with each other/);
  assert.deepEqual(state.receivedCounts, []);
});

test('a change carries the change count, which is read again after a conflict', async (context) => {
  const { north, south, state } = mockRegions(context, 'south-id');
  await south.listGroups();
  state.overtakesNextChange = true;

  await north.cancelJob('request-1');

  assert.deepEqual(state.receivedCounts, ['0', '1']);
});
