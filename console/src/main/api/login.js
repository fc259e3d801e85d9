// Single sign-on. The nodes relay each step to the identity provider.
import { ApiError, probeNode, sendRequest } from './region-client.js';

const STORAGE_KEY = 'login';
const RETRY_DELAY_MILLIS = 10_000;
const MAX_FAILED_POLL_COUNT = 12;

/** @typedef {{token: string, refreshToken: string | null, renewalTimeMillis: number}} Login */

/** A provider may revoke a login whose refresh token is used twice. @type {{origin: string, completion: Promise<void>} | null} */
let renewal = null;

/** Returns once the user has confirmed the code that `showCode` receives. @param {(login: Schema<'DeviceLogin'>) => void} showCode */
export async function runLogin(showCode) {
  /** @type {Schema<'DeviceLogin'>} */
  const login = await sendRequest('/v1/login', '', {});
  showCode(login);
  for (let intervalSeconds = login.interval_seconds, failureCount = 0; ;) {
    await new Promise((resolve) => setTimeout(resolve, intervalSeconds * 1000));
    /** @type {Schema<'LoginTokens'>} */
    let tokens;
    try {
      tokens = await sendRequest('/v1/login/token', '', { device_code: login.device_code });
      failureCount = 0;
    } catch (error) {
      if (error instanceof ApiError && error.code === 'unavailable' && ++failureCount < MAX_FAILED_POLL_COUNT) {
        continue;
      }
      throw error;
    }
    if (tokens.token !== null) {
      return storeTokens(tokens);
    }
    intervalSeconds += tokens.slow_down_seconds;
  }
}

/** Returns the ID token for a request to `url`, whose node renews it if it is old. @param {string} url */
export async function readLoginToken(url) {
  const { origin } = new URL(url, location.href);
  for (let login = readLogin(); login?.refreshToken && Date.now() >= login.renewalTimeMillis; login = readLogin()) {
    const current = (renewal ??= { origin, completion: renewLogin(login, origin).finally(() => (renewal = null)) });
    await current.completion;
    // A renewal that failed at another node is repeated at this one.
    if (current.origin === origin) {
      break;
    }
  }
  return readLogin()?.token ?? '';
}

export function removeLogin() {
  sessionStorage.removeItem(STORAGE_KEY);
}

/** After a failure, the present token serves until a node says that it has expired. @param {Login} login @param {string} origin */
async function renewLogin(login, origin) {
  try {
    // All requests wait for the renewal, so a silent node must not take the timeout of a POST.
    await probeNode(origin);
    /** @type {Schema<'LoginTokens'>} */
    const tokens = await sendRequest(`${origin}/v1/login/token`, '', { refresh_token: login.refreshToken });
    if (tokens.token === null) {
      const refreshToken = tokens.refresh_token ?? login.refreshToken;
      writeLogin({ ...login, refreshToken, renewalTimeMillis: Date.now() + RETRY_DELAY_MILLIS });
    } else {
      storeTokens(tokens);
    }
  } catch (error) {
    // After a network error, the next request tries its own node.
    if (error instanceof ApiError) {
      writeLogin({ ...login, renewalTimeMillis: Date.now() + RETRY_DELAY_MILLIS });
    }
  }
}

/** @param {Schema<'LoginTokens'>} tokens */
function storeTokens({ token, refresh_token: refreshToken, lifetime_seconds: lifetimeSeconds }) {
  writeLogin({ token: token ?? '', refreshToken, renewalTimeMillis: Date.now() + lifetimeSeconds * 500 });
}

/** @returns {Login | null} */
function readLogin() {
  return JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? 'null');
}

/** @param {Login} login */
function writeLogin(login) {
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(login));
}
