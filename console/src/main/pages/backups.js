import { h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { BackupTable } from '../components/backup-table.js';
import { Notice } from '../components/basics.js';
import { FilterInput, FilterSelect } from '../components/filters.js';
import { useJobDialog } from '../components/job-dialog.js';
import { Page } from '../components/page.js';
import { useSelection } from '../components/selection.js';
import { mergeBackups } from '../model/backups.js';
import { sumBy } from '../model/collections.js';
import { filterItems } from '../model/filter.js';
import { formatBytes, formatCount, formatLabels, formatNumber } from '../model/format.js';
import { describeEmptyList, listIncompleteRegions } from '../model/polls.js';
import { useRouteParameter } from '../routes.js';
import { BulkActions } from './backup-bulk-actions.js';

const ANY = 'Any';
const EMPTY = 'Empty';
const NOT_EMPTY = 'Not empty';

/** @param {import('../app.js').PageProps} props */
export function BackupsPage({ session }) {
  const [filterText, setFilterText] = useRouteParameter('filter');
  const [content, setContent] = useRouteParameter('content', ANY);
  const { proposeJob, jobDialog } = useJobDialog(session);
  const polls = useRegionPolls(session, (client) => client.listBackups());
  const backups = mergeBackups(polls.flatMap((poll) => poll.data?.backups ?? []));
  const rows = filterItems(backups, filterText, (backup) => [
    backup.id,
    backup.region,
    backup.request_id,
    ...formatLabels(backup.spec.labels),
  ]).filter((backup) => [ANY, backup.empty ? EMPTY : NOT_EMPTY].includes(content));
  const selection = useSelection(rows, `${content}/${filterText}`);
  return h(
    Page,
    { title: 'Backups', polls },
    jobDialog,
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
      h(FilterSelect, { label: 'Content', options: [ANY, EMPTY, NOT_EMPTY], value: content, onChange: setContent }),
      h(
        'span',
        { class: 'muted push', role: 'status' },
        `${formatNumber(rows.length)} of ${formatCount(backups.length, 'backup')}, ${formatBytes(sumBy(rows, (backup) => backup.diverged_bytes))} diverged`,
      ),
    ),
    session.isOperator && h(BulkActions, { selected: selection.rows, allBackups: backups, onPropose: proposeJob }),
    BackupTable({
      backups: rows,
      selection: session.isOperator ? selection : null,
      emptyText: describeEmptyList(
        listIncompleteRegions(polls, (list) => list.unavailable_groups.length === 0),
        'matching backup',
        backups.length === 0 ? 'No backups. Every stand-down creates one.' : 'No backup matches.',
      ),
    }),
  );
}
