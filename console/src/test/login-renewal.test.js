import assert from 'node:assert/strict';
import { test } from 'node:test';
import { readLoginToken } from '../main/api/login.js';

test('a silent node gets no refresh token, and the other region renews the login once', async (context) => {
  let storedLogin = JSON.stringify({ token: 'old', refreshToken: 'first', renewalTimeMillis: 0 });
  Object.assign(globalThis, {
    location: { href: 'http://north/' },
    sessionStorage: {
      getItem: () => storedLogin,
      setItem: (/** @type {string} */ _, /** @type {string} */ value) => (storedLogin = value),
    },
  });
  /** @type {string[]} */
  const renewingHosts = [];
  context.mock.method(globalThis, 'fetch', async (/** @type {string} */ url, /** @type {any} */ options) => {
    const { host } = new URL(url);
    if (options.method === 'POST') {
      renewingHosts.push(host);
    }
    if (host === 'north') {
      throw new DOMException('no answer', 'TimeoutError');
    }
    return Response.json({ token: 'new', refresh_token: 'second', lifetime_seconds: 3600 });
  });

  const urls = ['/v1/groups', 'http://south/v1/groups', 'http://south/v1/jobs'];
  const [, ...southTokens] = await Promise.all(urls.map(readLoginToken));

  assert.deepEqual(southTokens, ['new', 'new']);
  assert.deepEqual(renewingHosts, ['south']);
});
