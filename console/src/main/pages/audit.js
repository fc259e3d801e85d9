import { h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { Badge, ItemLink } from '../components/basics.js';
import { Page } from '../components/page.js';
import { renderTable } from '../components/table.js';
import { formatTime } from '../model/format.js';
import { formatLink } from '../routes.js';

/** @typedef {Schema<'AuditEvent'> & {region: string}} AuditRow */

const MAX_EVENT_COUNT = 500;
const FILTER_TITLES = { group: 'Group', actor: 'Actor', action: 'Action', request_id: 'Request ID' };

/** @param {import('../app.js').PageProps} props */
export function AuditPage({ session, route: { query } }) {
  const filters = Object.fromEntries(
    [...query].filter(([name]) => Object.hasOwn(FILTER_TITLES, name) || name === 'until_millis'),
  );
  const polls = useRegionPolls(session, (client) => readEvents(client, filters));
  // Before this time, the events of at least one region are missing.
  const cutoffMillis = Math.max(...polls.map((poll) => poll.data?.cutoffMillis ?? 0));
  const rows = polls.flatMap((poll) => poll.data?.events ?? []);
  return h(
    Page,
    { title: 'Audit trail', polls },
    h(
      'form',
      { class: 'toolbar', onSubmit: submitFilters },
      Object.entries(FILTER_TITLES).map(([name, title]) =>
        h('input', { name, placeholder: title, 'aria-label': title, defaultValue: filters[name], spellcheck: false }),
      ),
      h('button', null, 'Search'),
      cutoffMillis > 0 &&
        h(
          'span',
          { class: 'muted push' },
          `Incomplete before ${formatTime(cutoffMillis)}. `,
          h(
            'a',
            {
              href: formatLink('audit', { ...filters, until_millis: String(computeNextLimit(cutoffMillis, filters)) }),
            },
            'Older events',
          ),
        ),
    ),
    h(AuditTable, { rows }),
  );
}

/** Repeats the boundary's millisecond, unless that would repeat the page. @param {number} cutoffMillis @param {Record<string, string>} filters */
function computeNextLimit(cutoffMillis, filters) {
  return Number(filters.until_millis) === cutoffMillis + 1 ? cutoffMillis : cutoffMillis + 1;
}

/** @param {Event} event */
function submitFilters(event) {
  event.preventDefault();
  const fields = [...new FormData(/** @type {HTMLFormElement} */ (event.currentTarget))].map(([name, value]) => [
    name,
    String(value).trim(),
  ]);
  location.hash = formatLink('audit', Object.fromEntries(fields.filter(([, value]) => value !== '')));
}

/** @param {import('../api/region-client.js').RegionClient} client @param {Record<string, string>} filters */
async function readEvents(client, filters) {
  /** An event can be stored twice under one ID. @type {Map<string, AuditRow>} */
  const eventsById = new Map();
  /** @type {number | null} */
  let cursor = null;
  do {
    /** @type {Schema<'AuditPage'>} */
    const page = await client.readAuditPage({
      ...filters,
      limit: String(MAX_EVENT_COUNT),
      ...(cursor !== null && { cursor: String(cursor) }),
    });
    page.events.forEach((event) => eventsById.set(event.id, { ...event, region: client.region }));
    cursor = page.next_cursor;
  } while (cursor !== null && eventsById.size < MAX_EVENT_COUNT);
  const events = [...eventsById.values()];
  return { events, cutoffMillis: cursor === null ? 0 : events[events.length - 1].time_millis };
}

/** @param {{rows: AuditRow[]}} props */
function AuditTable({ rows }) {
  return renderTable({
    label: 'Audit events',
    rows,
    getKey: (event) => `${event.region}/${event.id}`,
    emptyText: 'No event matches.',
    initialOrder: { title: 'Time (UTC)', descending: true },
    columns: [
      {
        title: 'Time (UTC)',
        getValue: (event) => event.time_millis,
        renderCell: (event) => formatTime(event.time_millis),
      },
      { title: 'Region', getValue: (event) => event.region },
      { title: 'Actor', getValue: (event) => event.actor },
      { title: 'Action', getValue: (event) => event.action },
      {
        title: 'Group',
        getValue: (event) => event.group,
        renderCell: ({ group: id }) => id && h(ItemLink, { section: 'groups', id }),
      },
      {
        title: 'Outcome',
        getValue: (event) => event.outcome,
        renderCell: ({ outcome }) => h(Badge, { tone: outcome === 'done' ? 'good' : 'warning' }, outcome),
      },
      {
        title: 'Request',
        getValue: (event) => event.request_id,
        renderCell: ({ request_id: id }) =>
          id && h('a', { class: 'truncated', title: id, href: formatLink('audit', { request_id: id }) }, id),
      },
      {
        title: 'Detail',
        layout: 'wrapping',
        getValue: (event) => event.detail,
        renderCell: ({ detail }) => h('span', { class: 'clamped', title: detail }, detail),
      },
    ],
  });
}
