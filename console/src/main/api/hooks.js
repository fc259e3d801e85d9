import { useEffect, useState } from 'preact/hooks';

/** @import { Poll } from '../model/polls.js' */
/** @import { RegionClient } from './region-client.js' */
/** @import { Session } from './session.js' */

const MIN_POLL_INTERVAL_MILLIS = 2_000;
const MAX_POLL_INTERVAL_MILLIS = 6_000;
// A busy region is polled less often: the pause is this multiple of the last query's duration.
const INTERVAL_TO_DURATION_RATIO = 4;
const ANSWER_LIFETIME_MILLIS = 15_000;

/**
 * Repeats a query in each region while the component is mounted. The regions are independent, so that a silent one does
 * not delay the other. Only the first `queryRegion` is used: give the component a key that covers its inputs.
 * @template T
 * @param {Session} session
 * @param {(client: RegionClient) => Promise<T>} queryRegion
 * @returns {Poll<T>[]}
 */
export function useRegionPolls(session, queryRegion) {
  const [polls, setPolls] = useState(() =>
    session.clients.map(
      ({ region }) => /** @type {Poll<T>} */ ({ region, data: null, timeMillis: null, error: null, isCurrent: false }),
    ),
  );
  useEffect(() => {
    let isMounted = true;
    session.clients.forEach(async (client) => {
      /** @param {Partial<Poll<T>>} update */
      const updatePoll = (update) =>
        isMounted &&
        setPolls((previous) => previous.map((poll) => (poll.region === client.region ? { ...poll, ...update } : poll)));
      let expiryTimer;
      while (isMounted) {
        const startMillis = Date.now();
        const update = await queryRegion(client).then(
          (data) => ({ data, timeMillis: startMillis, error: null, isCurrent: true }),
          (error) => ({ error, isCurrent: false }),
        );
        updatePoll(update);
        clearTimeout(expiryTimer);
        expiryTimer = setTimeout(() => updatePoll({ isCurrent: false }), ANSWER_LIFETIME_MILLIS);
        await waitForNextPoll(session, Date.now() - startMillis);
      }
    });
    return () => (isMounted = false);
  }, [session]);
  return polls;
}

/**
 * Runs `query` whenever `key` changes. Both fields are null until the query for the current key has ended.
 * @template T
 * @param {string} key @param {() => Promise<T>} query
 * @returns {{data: T | null, error: Error | null}}
 */
export function useQuery(key, query) {
  const [result, setResult] = useState(/** @type {{key: string, data: T | null, error: Error | null} | null} */ (null));
  useEffect(() => {
    let isCurrent = true;
    query().then(
      (data) => isCurrent && setResult({ key, data, error: null }),
      (error) => isCurrent && setResult({ key, data: null, error }),
    );
    return () => (isCurrent = false);
  }, [key]);
  return result?.key === key ? result : { data: null, error: null };
}

/**
 * Tracks an operation that the user starts.
 * @param {Error | null} [initialError]
 */
export function useOperation(initialError = null) {
  const [state, setState] = useState({ isRunning: false, error: initialError });
  /** @param {() => Promise<unknown>} operation */
  function runOperation(operation) {
    setState({ isRunning: true, error: null });
    operation().then(
      () => setState({ isRunning: false, error: null }),
      (error) => setState({ isRunning: false, error }),
    );
  }
  return { ...state, runOperation };
}

/**
 * Resolves after the poll interval or a change, but not while the tab is hidden.
 * @param {Session} session @param {number} queryMillis
 */
function waitForNextPoll(session, queryMillis) {
  const intervalMillis = Math.min(
    Math.max(queryMillis * INTERVAL_TO_DURATION_RATIO, MIN_POLL_INTERVAL_MILLIS),
    MAX_POLL_INTERVAL_MILLIS,
  );
  return new Promise((resolve) => {
    const listeners = new AbortController();
    const resolveIfVisible = () => {
      if (!document.hidden) {
        listeners.abort();
        resolve(undefined);
      }
    };
    setTimeout(resolveIfVisible, intervalMillis);
    session.changes.addEventListener('change', resolveIfVisible, { signal: listeners.signal });
    document.addEventListener('visibilitychange', resolveIfVisible, { signal: listeners.signal });
  });
}
