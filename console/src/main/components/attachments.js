import { Fragment, h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { Notice } from './basics.js';
import { renderTable } from './table.js';

/**
 * The NBD clients of one group in both regions.
 * @param {{session: import('../api/session.js').Session, group: string, hasEntries: boolean}} props
 */
export function Attachments({ session, group, hasEntries }) {
  const polls = useRegionPolls(session, (client) => client.findAttachments(group));
  const lists = polls.flatMap((poll) => (poll.data && poll.isCurrent ? poll.data : []));
  const unreachable = polls.flatMap((poll) => (poll.error ? poll.region : (poll.data?.unreachable_nodes ?? [])));
  const isComplete = unreachable.length === 0 && polls.every((poll) => poll.isCurrent);
  const noClientText = hasEntries
    ? 'No connection is open, but the clients named above may reconnect.'
    : 'No client is attached.';
  return h(
    Fragment,
    null,
    h('h2', null, 'Attached clients'),
    unreachable.length > 0 &&
      h(Notice, { tone: 'warning', title: 'The list may be incomplete.' }, `No answer from ${unreachable.join(', ')}.`),
    renderTable({
      label: 'Attached clients',
      rows: lists.flatMap((list) => list.attachments).map((entry, index) => ({ ...entry, key: String(index) })),
      getKey: (entry) => entry.key,
      emptyText: isComplete ? noClientText : 'No client has been reported so far.',
      initialOrder: { title: 'Export', descending: false },
      columns: [
        { title: 'Export', getValue: (entry) => entry.export },
        { title: 'Region', getValue: (entry) => entry.region },
        { title: 'Node', getValue: (entry) => entry.node },
        { title: 'Client', getValue: (entry) => entry.client_address },
        { title: 'Access', getValue: (entry) => (entry.writable ? 'Read-write' : 'Read-only') },
        { title: 'Server', getValue: (entry) => (entry.managed ? 'Managed' : 'Unmanaged') },
      ],
    }),
  );
}
