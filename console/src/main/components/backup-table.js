import { h } from 'preact';
import { formatBytes, formatTime } from '../model/format.js';
import { Badge, ItemLink } from './basics.js';
import { renderTable } from './table.js';

/** @param {Schema<'BackupView'>} backup */
export function formatCopyKey(backup) {
  return `${backup.stored_in}/${backup.id}`;
}

/**
 * Has one row for each stored copy.
 * @template {Schema<'BackupView'>} Row
 * @param {{backups: Row[], emptyText: string, selection?: import('./selection.js').Selection<Row> | null}} props
 */
export function BackupTable({ backups, emptyText, selection }) {
  return renderTable({
    label: 'Backups',
    rows: backups,
    getKey: formatCopyKey,
    selection,
    emptyText,
    initialOrder: { title: 'Sealed (UTC)', descending: true },
    columns: [
      {
        title: 'Backup',
        getValue: (backup) => backup.id,
        renderCell: ({ id }) => h(ItemLink, { section: 'backups', id }),
      },
      {
        title: 'Group',
        getValue: (backup) => backup.group,
        renderCell: ({ group }) => h(ItemLink, { section: 'groups', id: group }),
      },
      { title: 'Data of', getValue: (backup) => `${backup.region}, epoch ${backup.epoch}` },
      { title: 'Stored in', getValue: (backup) => backup.stored_in },
      {
        title: 'Sealed (UTC)',
        getValue: (backup) => backup.seal_time_millis,
        renderCell: (backup) => formatTime(backup.seal_time_millis),
      },
      {
        title: 'Diverged',
        layout: 'numeric',
        getValue: (backup) => backup.diverged_bytes,
        renderCell: (backup) => formatBytes(backup.diverged_bytes),
      },
      {
        title: 'Differing',
        layout: 'numeric',
        getValue: (backup) => backup.differing_bytes,
        renderCell: (backup) => formatBytes(backup.differing_bytes),
      },
      { title: 'Operator', getValue: (backup) => backup.operator },
      {
        title: 'Hold',
        getValue: (backup) => Number(!backup.held),
        renderCell: (backup) => backup.held && h(Badge, { tone: 'neutral' }, 'Held'),
      },
    ],
  });
}
