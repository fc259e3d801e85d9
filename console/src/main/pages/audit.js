import { h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { Badge, ItemLink } from '../components/basics.js';
import { STATUS_TONES } from '../components/job-status.js';
import { Page } from '../components/page.js';
import { renderTable } from '../components/table.js';
import { findJobId, summarizeDetail } from '../model/audit-events.js';
import { formatTime } from '../model/format.js';
import { describeEmptyList, listIncompleteRegions } from '../model/polls.js';
import { formatLink } from '../routes.js';

/** @typedef {Schema<'AuditEvent'> & {region: string}} AuditRow */

const MAX_EVENT_COUNT = 500;
const FILTER_TITLES = { group: 'Group', actor: 'Actor', action: 'Action', request_id: 'Request ID' };
const END_OF_TRAIL = 'end';

/** Any other outcome is an error code of the API. @type {Record<string, import('../components/basics.js').Tone | undefined>} */
const TONE_BY_OUTCOME = { ...STATUS_TONES, accepted: 'neutral', started: 'neutral' };

/** @param {string} region */
const formatCursorKey = (region) => `cursor.${region}`;

/**
 * A trail is in the order of recording, which is not exactly that of time, so each region is paged by its own cursor.
 * @param {import('../app.js').PageProps} props
 */
export function AuditPage({ session, route: { query } }) {
  const filters = Object.fromEntries([...query].filter(([name]) => Object.hasOwn(FILTER_TITLES, name)));
  const polls = useRegionPolls(session, (client) =>
    readEvents(client, filters, query.get(formatCursorKey(client.region))),
  );
  const nextCursors = Object.fromEntries(
    polls.flatMap(({ region, data }) => {
      // A region that has not answered stays at its position.
      const cursor = data?.nextCursor ?? query.get(formatCursorKey(region));
      return cursor === null ? [] : [[formatCursorKey(region), cursor]];
    }),
  );
  const hasOlderEvents = polls.some(({ data }) => data && data.nextCursor !== END_OF_TRAIL);
  const hasNewerEvents = Object.keys(nextCursors).some((key) => query.has(key));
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
      h(
        'span',
        { class: 'toolbar push' },
        hasNewerEvents && h('a', { href: formatLink('audit', filters) }, 'Newest events'),
        hasOlderEvents && h('a', { href: formatLink('audit', { ...filters, ...nextCursors }) }, 'Older events'),
      ),
    ),
    h(AuditTable, {
      rows: polls.flatMap((poll) => poll.data?.events ?? []),
      emptyText: describeEmptyList(listIncompleteRegions(polls), 'matching event', 'No event matches.'),
    }),
  );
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

/**
 * @param {import('../api/region-client.js').RegionClient} client @param {Record<string, string>} filters
 * @param {string | null} firstCursor null for the newest events
 */
async function readEvents(client, filters, firstCursor) {
  /** An event can be stored twice under one ID. @type {Map<string, AuditRow>} */
  const eventsById = new Map();
  let cursor = firstCursor;
  while (cursor !== END_OF_TRAIL && eventsById.size < MAX_EVENT_COUNT) {
    const limit = String(MAX_EVENT_COUNT - eventsById.size);
    const page = await client.readAuditPage({ ...filters, limit, ...(cursor !== null && { cursor }) });
    page.events.forEach((event) => eventsById.set(event.id, { ...event, region: client.region }));
    cursor = String(page.next_cursor ?? END_OF_TRAIL);
  }
  return { events: [...eventsById.values()], nextCursor: cursor };
}

/** @param {{rows: AuditRow[], emptyText: string}} props */
function AuditTable({ rows, emptyText }) {
  return renderTable({
    label: 'Audit events',
    rows,
    getKey: (event) => `${event.region}/${event.id}`,
    emptyText,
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
        renderCell: ({ outcome }) => h(Badge, { tone: TONE_BY_OUTCOME[outcome] ?? 'danger' }, outcome),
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
        renderCell: (event) =>
          event.group === null
            ? h(
                'details',
                null,
                h('summary', { title: 'Show the whole request' }, summarizeDetail(event)),
                h('code', { class: 'muted' }, event.detail),
              )
            : event.detail,
      },
      {
        title: 'Job',
        getValue: findJobId,
        renderCell(event) {
          const id = findJobId(event);
          return id && h('a', { href: formatLink('jobs', { id }) }, 'Show job');
        },
      },
    ],
  });
}
