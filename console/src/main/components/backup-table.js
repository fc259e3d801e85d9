import { h } from 'preact';
import { listHeldCopies } from '../model/backups.js';
import { formatBytes, formatTime } from '../model/format.js';
import { Badge, ItemLink } from './basics.js';
import { renderTable } from './table.js';

/** @import { Backup } from '../model/backups.js' */

/** @param {Backup} backup */
function renderHold(backup) {
  const heldCopies = listHeldCopies(backup);
  return (
    heldCopies.length > 0 &&
    h(
      Badge,
      { tone: 'neutral' },
      heldCopies.length === backup.copies.length ? 'Held' : `Held in ${heldCopies[0].stored_in}`,
    )
  );
}

/** @param {{backups: Backup[], emptyText: string, selection?: import('./selection.js').Selection<Backup> | null}} props */
export function BackupTable({ backups, emptyText, selection }) {
  return renderTable({
    label: 'Backups',
    rows: backups,
    getKey: (backup) => backup.id,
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
      { title: 'Stored in', getValue: (backup) => backup.copies.map((copy) => copy.stored_in).join(', ') },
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
        getValue: (backup) => -listHeldCopies(backup).length,
        renderCell: renderHold,
      },
    ],
  });
}
