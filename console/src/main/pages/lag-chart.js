import { h } from 'preact';
import { useState } from 'preact/hooks';
import { useRegionPolls } from '../api/hooks.js';
import { Card, Notice } from '../components/basics.js';
import { readValue } from '../components/filters.js';
import { formatDuration, formatEnum, formatTime } from '../model/format.js';
import { listLagBuckets } from '../model/lag.js';
import { isSettled, listIncompleteRegions } from '../model/polls.js';

/** In the order of a history's series. */
const RANGES = ['Last hour, by minute', 'Last 2 days, by hour', 'Last 40 days, by day'];
const STATUS_TEXTS = { within: 'within the RPO', breach: 'in breach', unknown: 'not fully recorded' };
const MAX_LISTED_BREACH_COUNT = 5;

/** Leaves room for the label of the RPO's line. */
const RPO_HEADROOM_RATIO = 1.25;

/** Draws the age of a group's oldest unmirrored write over time. @param {{session: import('../api/session.js').Session, name: string}} props */
export function LagChart({ session, name }) {
  const polls = useRegionPolls(session, (client) => client.queryRpoHistory(name));
  const [seriesIndex, setSeriesIndex] = useState(0);
  const entries = polls.flatMap((poll) => poll.data?.groups ?? []);
  const histories = entries.map((entry) => entry.history);
  const incompleteRegions = listIncompleteRegions(
    polls.filter(isSettled),
    (list) => list.unavailable_groups.length === 0,
  );
  const incompleteNotice =
    incompleteRegions.length > 0 &&
    h(
      Notice,
      { tone: 'warning', title: `The record of ${incompleteRegions.join(' and ')} is missing or outdated.` },
      'It may have higher ages and further breaches.',
    );
  if (histories.every((history) => history.recorded.length === 0)) {
    return incompleteNotice && h(Card, { title: 'Lag' }, incompleteNotice);
  }
  const buckets = listLagBuckets(histories, seriesIndex, Math.max(...polls.map((poll) => poll.data?.time_millis ?? 0)));
  const rpoMillis = Math.max(...entries.map((entry) => entry.rpo_millis ?? 0));
  const peakMillis = Math.max(...buckets.map((bucket) => bucket.maxAgeMillis));
  const isComplete =
    incompleteRegions.length === 0 && polls.every(isSettled) && buckets.some(({ status }) => status !== 'unknown');
  /** @param {number} millis */
  const formatHeight = (millis) => `${(100 * millis) / Math.max(peakMillis, rpoMillis * RPO_HEADROOM_RATIO)}%`;
  const breaches = polls
    .flatMap(({ region, data }) => (data?.groups[0]?.history.breaches ?? []).map((breach) => ({ ...breach, region })))
    .filter((breach) => breach.end_millis >= buckets[0].startMillis)
    .sort((a, b) => b.start_millis - a.start_millis);
  return h(
    Card,
    { title: 'Lag' },
    incompleteNotice,
    h(
      'div',
      { class: 'toolbar' },
      h(
        'select',
        {
          'aria-label': 'Time range',
          value: seriesIndex,
          onChange: (/** @type {Event} */ event) => setSeriesIndex(Number(readValue(event))),
        },
        RANGES.map((label, index) => h('option', { value: index }, label)),
      ),
      h('span', { class: 'muted' }, `Highest age of an unmirrored write: ${formatPeak(peakMillis, isComplete)}`),
    ),
    h(
      'figure',
      { class: 'point-timeline lag-chart' },
      h(
        'div',
        { class: 'bars', 'aria-hidden': true },
        buckets.map(({ startMillis, maxAgeMillis, status }) =>
          h(
            'div',
            {
              key: startMillis,
              class: status,
              title: `${formatTime(startMillis)}: ${formatPeak(maxAgeMillis, isComplete && status !== 'unknown')}, ${STATUS_TEXTS[status]}`,
            },
            h('span', { style: { height: formatHeight(maxAgeMillis) } }),
          ),
        ),
        h(
          'p',
          { class: 'rpo-line', style: { bottom: formatHeight(rpoMillis) } },
          `Present RPO ${formatDuration(rpoMillis / 1000)}`,
        ),
      ),
      h(
        'figcaption',
        { class: 'muted' },
        h('span', null, `${formatTime(buckets[0].startMillis)} UTC`),
        h('span', null, 'Red marks a breach, and grey a time that is not fully recorded.'),
        h('span', null, 'Now'),
      ),
    ),
    breaches.length > 0 &&
      h(
        'ul',
        { 'aria-label': 'Breaches' },
        breaches.slice(0, MAX_LISTED_BREACH_COUNT).map((breach) => h('li', null, formatBreach(breach))),
        breaches.length > MAX_LISTED_BREACH_COUNT &&
          h('li', null, `And ${breaches.length - MAX_LISTED_BREACH_COUNT} earlier; see custody report rpo.`),
      ),
  );
}

/** An incomplete record gives only a lower bound. @param {number} ageMillis @param {boolean} isComplete */
function formatPeak(ageMillis, isComplete) {
  if (isComplete) {
    return formatDuration(ageMillis / 1000);
  }
  return ageMillis < 1000 ? 'unknown' : `at least ${formatDuration(ageMillis / 1000)}`;
}

/** @param {Schema<'RpoHistory.Breach'> & {region: string}} breach */
function formatBreach(breach) {
  const duration = formatDuration((breach.end_millis - breach.start_millis) / 1000);
  const causes = breach.causes.map(formatEnum).join(', ').toLowerCase();
  return `Breach in ${breach.region} at ${formatTime(breach.start_millis)} UTC, for ${duration}: ${causes}`;
}
