import { readLoginToken, removeLogin } from './login.js';
import { RegionClient, sendRequest } from './region-client.js';

// Session storage belongs to one tab and, unlike a cookie, is never attached to a request by the browser.
const STORAGE_KEY = 'tokens';

/** @typedef {{token: string, peerToken: string}} Tokens An empty `token` means single sign-on, and an empty `peerToken` the same as `token`. */

/**
 * @typedef {object} Session
 * @property {Schema<'CallerView'>} caller
 * @property {boolean} isOperator only decides which controls are shown; each region checks its own token
 * @property {RegionClient[]} clients sorted by region name
 * @property {EventTarget} changes receives a `change` event after each change, which makes the polls refresh
 */

/** @param {Tokens} tokens @returns {Promise<Session>} */
export async function openSession(tokens) {
  const token = tokens.token || readLoginToken;
  /** @type {[Schema<'CallerView'>, Schema<'RegionView'>]} */
  const [caller, region] = await Promise.all([sendRequest('/v1/caller', token), sendRequest('/v1/region', token)]);
  const origins = new Set([location.origin, ...region.api_addresses.map(formatOrigin)]);
  const regionViews = new Map([[region.name, region]]);
  const clients = [new RegionClient(region.name, [...origins], token, regionViews)];
  if (region.peer_region !== null) {
    const peerOrigins = region.peer_api_addresses.map(formatOrigin);
    clients.push(new RegionClient(region.peer_region, peerOrigins, tokens.peerToken || token, regionViews));
  }
  clients.sort((left, right) => (left.region < right.region ? -1 : 1));
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(tokens));
  return { caller, isOperator: caller.role === 'operator', clients, changes: new EventTarget() };
}

/** Keeps the choices of survivor, because replacing a token needs a sign-out. */
export function closeSession() {
  sessionStorage.removeItem(STORAGE_KEY);
  removeLogin();
  location.reload();
}

/** @returns {Tokens | null} */
export function findStoredTokens() {
  return JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? 'null');
}

/** @param {Session} session @param {string} region */
export function getClient(session, region) {
  const client = session.clients.find((candidate) => candidate.region === region);
  if (!client) {
    throw new Error(`the session has no client for region=${region}`);
  }
  return client;
}

/** @param {Session} session */
export function announceChange(session) {
  session.changes.dispatchEvent(new Event('change'));
}

/** Both regions use TLS, or neither does. @param {string} address */
function formatOrigin(address) {
  return `${location.protocol}//${address}`;
}
