import { h } from 'preact';
import { sumBy } from '../model/collections.js';
import { formatBytes, formatCount, formatNumber } from '../model/format.js';

/** @import { JobProposal } from '../components/job-dialog.js' */
/** @import { Backup } from '../model/backups.js' */

/** @param {{selected: Backup[], allBackups: Backup[], onPropose: (proposal: JobProposal) => void}} props */
export function BulkActions({ selected, allBackups, onPropose }) {
  return [
    h(
      'div',
      { class: 'toolbar' },
      h('span', { class: 'selection-count' }, `${formatNumber(selected.length)} selected`),
      listProposals(selected).map((proposal) =>
        h(
          'button',
          { disabled: selected.length === 0, onClick: () => onPropose(proposal) },
          `${proposal.submitLabel}…`,
        ),
      ),
    ),
    selected.length > 0 &&
      h(
        'details',
        null,
        h('summary', null, 'Commands to verify or export the selection'),
        ['verify', 'export --output-directory DIR'].map((command) =>
          h('p', null, h('code', null, `custody backup ${command} ${formatSelection(selected, allBackups)}`)),
        ),
      ),
  ];
}

/** @param {Backup[]} backups @returns {JobProposal[]} */
function listProposals(backups) {
  const countText = formatCount(backups.length, 'backup');
  const divergedText = formatBytes(sumBy(backups, (backup) => backup.diverged_bytes));
  return [
    {
      backups,
      action: 'hold_backup',
      submitLabel: 'Hold',
      title: `Hold ${countText}`,
      description: 'They can neither be deleted nor expire until the hold is removed.',
    },
    {
      backups,
      action: 'unhold_backup',
      submitLabel: 'Remove hold',
      title: `Remove the hold from ${countText}`,
      description: 'They can then be deleted.',
    },
    {
      backups,
      action: 'copy_backup',
      submitLabel: 'Copy to the other region',
      title: `Copy ${countText} to the other region`,
      description: 'Only what that region lacks is sent, as background traffic.',
    },
    {
      backups,
      action: 'delete_backup',
      submitLabel: 'Delete',
      title: `Delete ${countText}`,
      description: `They hold ${divergedText} of diverged data. They are deleted in both regions, and cannot be recovered.`,
      confirmationText: `delete ${backups.length}`,
    },
  ];
}

/** Returns the CLI's arguments for `selected`: `--created-by` if it is all of one request's backups, or else their IDs. @param {Backup[]} selected @param {Backup[]} allBackups */
function formatSelection(selected, allBackups) {
  const ids = new Set(selected.map((backup) => backup.id));
  const requestId = selected[0].request_id;
  const isWholeRequest = allBackups.every((backup) => ids.has(backup.id) === (backup.request_id === requestId));
  return isWholeRequest ? `--created-by ${requestId}` : [...ids].join(' ');
}
