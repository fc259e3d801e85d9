import { h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { BackupTable } from '../components/backup-table.js';
import { Notice } from '../components/basics.js';
import { FilterInput } from '../components/filters.js';
import { Page } from '../components/page.js';
import { sumBy } from '../model/collections.js';
import { filterItems } from '../model/filter.js';
import { formatBytes, formatCount, formatLabels, formatNumber } from '../model/format.js';
import { describeEmptyList, listIncompleteRegions } from '../model/polls.js';
import { useRouteParameter } from '../routes.js';

/** @param {import('../app.js').PageProps} props */
export function BackupsPage({ session }) {
  const [filterText, setFilterText] = useRouteParameter('filter');
  const polls = useRegionPolls(session, (client) => client.listBackups());
  const backups = polls.flatMap((poll) => poll.data?.backups ?? []);
  const rows = filterItems(backups, filterText, (backup) => [
    backup.id,
    backup.stored_in,
    backup.request_id,
    ...formatLabels(backup.spec.labels),
  ]);
  return h(
    Page,
    { title: 'Backups', polls },
    polls.map(
      ({ region, data }) =>
        data &&
        data.unavailable_groups.length > 0 &&
        h(
          Notice,
          { tone: 'warning', title: 'The list may be incomplete.' },
          `${formatCount(data.unavailable_groups.length, 'group')} did not answer in ${region}.`,
        ),
    ),
    h(
      'div',
      { class: 'toolbar' },
      h(FilterInput, { placeholder: 'Group, region, label or request ID', value: filterText, onChange: setFilterText }),
      h(
        'span',
        { class: 'muted push', role: 'status' },
        `${formatNumber(rows.length)} of ${formatCount(backups.length, 'backup')}, ${formatBytes(sumBy(rows, (backup) => backup.diverged_bytes))} diverged`,
      ),
    ),
    h(BackupTable, {
      backups: rows,
      emptyText: describeEmptyList(
        listIncompleteRegions(polls, (list) => list.unavailable_groups.length === 0),
        'matching backup',
        backups.length === 0 ? 'No backups. Every stand-down creates one.' : 'No backup matches.',
      ),
    }),
  );
}
