import { h } from 'preact';
import { useEffect, useLayoutEffect, useRef, useState } from 'preact/hooks';
import { ApiError, NoQuorumError } from '../api/region-client.js';
import { formatDuration, formatShortTime } from '../model/format.js';
import { isSettled } from '../model/polls.js';
import { Badge, Notice } from './basics.js';

/** @typedef {import('../model/polls.js').Poll<unknown>} Poll */

/**
 * A page's heading and the age of its data. The content appears once each region has answered or failed.
 * @param {{title: string, parent?: import('preact').ComponentChild, polls: Poll[], children?: import('preact').ComponentChildren}} props
 */
export function Page({ title, parent, polls, children }) {
  const heading = useRef(/** @type {HTMLHeadingElement | null} */ (null));
  useLayoutEffect(() => {
    document.title = `${title} · Custody`;
    heading.current?.focus();
  }, [title]);
  return h(
    'main',
    null,
    h(
      'div',
      { class: 'page-heading' },
      h('div', null, parent, h('h1', { ref: heading, tabIndex: -1 }, title)),
      h(DataAge, { polls }),
    ),
    polls.map((poll) => poll.error && h(RegionError, { key: poll.region, poll, error: poll.error })),
    polls.every(isSettled) ? children : h('p', { class: 'empty' }, 'Loading…'),
  );
}

/** @param {{polls: Poll[]}} props */
function DataAge({ polls }) {
  const [, setTickMillis] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTickMillis(Date.now()), 1000);
    return () => clearInterval(timer);
  }, []);
  return h(
    'div',
    { class: 'data-age', role: 'group', 'aria-label': 'Age of the data' },
    polls.map(({ region, timeMillis, error, isCurrent }) => {
      if (timeMillis === null) {
        return h(Badge, { tone: error ? 'danger' : 'neutral' }, `${region}: no data`);
      }
      const ageSeconds = Math.max(0, Math.round((Date.now() - timeMillis) / 1000));
      return h(
        Badge,
        { tone: isCurrent ? 'good' : 'danger' },
        `${region}: ${isCurrent ? '' : 'stale, '}${formatDuration(ageSeconds)} ago`,
      );
    }),
  );
}

/** @param {{poll: Poll, error: Error}} props */
function RegionError({ poll: { region, timeMillis }, error }) {
  if (error instanceof ApiError && error.status === 401) {
    return h(
      Notice,
      { tone: 'danger', title: `${region} does not accept the token.` },
      `Sign out, then sign in with a valid token for ${region}.`,
    );
  }
  const title = `${region} ${describeFailure(error)}.`;
  const lastAnswer = timeMillis === null ? '' : ` Its last answer is from ${formatShortTime(timeMillis)} UTC.`;
  return h(Notice, { tone: 'danger', title }, `Cause: ${error.message}.${lastAnswer} The console keeps trying.`);
}

/** @param {Error} error */
function describeFailure(error) {
  if (error instanceof NoQuorumError) {
    return 'has no ZooKeeper quorum';
  }
  return error instanceof ApiError ? 'answered with an error' : 'is unreachable';
}
