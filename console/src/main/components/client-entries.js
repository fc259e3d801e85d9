import { Fragment, h } from 'preact';
import { formatCount } from '../model/format.js';
import { ItemLink, Notice } from './basics.js';
import { useJobDialog } from './job-dialog.js';

const MAX_LISTED_GROUP_COUNT = 5;

const KINDS = /** @type {const} */ ({
  stale: {
    tone: 'danger',
    title: 'Stale clients may remain',
    meaning: 'They attached before the content of the disks was replaced, so GROUP/DISK refuses writes there.',
  },
  fenced: {
    tone: 'danger',
    title: 'The writes of some clients are refused',
    meaning: 'They may have cached content that the disks no longer hold.',
  },
  current: {
    tone: 'neutral',
    title: 'Clients without @EPOCH are connected or may reconnect',
    meaning: 'A restore in place is refused until they have disconnected properly, or their entries are cleared.',
  },
});

/**
 * Names the clients that the logs of `groups` list, by region, and offers to clear their entries.
 * @param {{session: import('../api/session.js').Session, groups: import('../model/fleet.js').Group[],
 *   regions: string[], kinds: (keyof KINDS)[]}} props
 */
export function ClientEntryNotices({ session, groups, regions, kinds }) {
  const { proposeJob, jobDialog } = useJobDialog(session);

  /** @param {string} region @param {keyof KINDS} kind */
  function renderNotice(region, kind) {
    const entries = groups.flatMap(({ name, sides, isStale }) => {
      const clients = sides.get(region)?.client_entries?.[kind];
      return clients && !isStale ? { name, clients } : [];
    });
    const list = h(
      'ul',
      null,
      entries.map(({ name, clients }) => h('li', null, h(ItemLink, { section: 'groups', id: name }), `: ${clients}`)),
    );
    const proposeClear = () =>
      proposeJob({
        action: 'clear_attachments',
        submitLabel: 'Clear entries',
        title: `Clear the client entries in ${region}`,
        description:
          'Make sure that these clients have stopped. One that is still running could overwrite newer data from its cache.',
        confirmationText: 'stopped',
        region,
        groupNames: entries.map(({ name }) => name),
      });
    const { tone, title, meaning } = KINDS[kind];
    return (
      entries.length > 0 &&
      h(
        Notice,
        { tone, title: `${title} in ${region}, in ${formatCount(entries.length, 'group')}.` },
        meaning,
        entries.length <= MAX_LISTED_GROUP_COUNT
          ? list
          : h('details', null, h('summary', null, 'Show the clients'), list),
        h('button', { type: 'button', onClick: proposeClear }, 'Clear entries…'),
      )
    );
  }

  return h(
    Fragment,
    null,
    regions.flatMap((region) => kinds.map((kind) => renderNotice(region, kind))),
    jobDialog,
  );
}
