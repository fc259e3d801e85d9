/** @import { JobProposal } from '../components/job-dialog.js' */

/**
 * Returns the changes that apply to one stored copy of a backup.
 * @param {Schema<'BackupView'>} backup
 * @param {{region: string, copy: Schema<'BackupView'> | null} | undefined} peer `copy` is null unless it is known to exist
 * @param {string | null} restoreRegion where this copy can replace the group's disks
 * @returns {JobProposal[]}
 */
export function listBackupProposals(
  { id, group, held, held_until_millis: heldUntilMillis, stored_in: region },
  peer,
  restoreRegion,
) {
  const hasIntactPeerCopy = peer?.copy?.lost_ranges.length === 0 && !peer.copy.deletion_pending;
  /** @type {((Omit<JobProposal, 'region' | 'groupNames'> & {region?: string}) | false)[]} */
  const proposals = [
    {
      action: 'restore_as_group',
      submitLabel: 'Restore as new group',
      title: 'Restore the backup as a new group',
      description: `The new group is writable at once in ${region}, and its servers do not start. ${group} does not change.`,
    },
    restoreRegion !== null && {
      action: 'restore_in_place',
      submitLabel: 'Restore in place',
      title: `Replace the disks of ${group} in ${restoreRegion}`,
      region: restoreRegion,
      isBackupInPeer: restoreRegion !== region,
      description:
        (restoreRegion === region ? '' : `The backup is first copied to ${restoreRegion}. `) +
        'The servers stop, the current disks are kept as a new backup, this backup replaces them, and its servers start. ' +
        'The group keeps its present policy, labels and schedule.',
      confirmationText: group,
    },
    peer?.copy === null && {
      action: 'copy_backup',
      submitLabel: `Copy to ${peer.region}`,
      title: `Copy the backup to ${peer.region}`,
      description: `Only what ${peer.region} lacks is sent, as background traffic.`,
    },
    held
      ? heldUntilMillis === null && {
          action: 'unhold_backup',
          submitLabel: 'Remove hold',
          title: `Remove the hold in ${region}`,
          description: 'This copy can then be deleted.',
        }
      : {
          action: 'hold_backup',
          submitLabel: 'Hold',
          title: `Hold the backup in ${region}`,
          description: 'This copy cannot be deleted until the hold is removed.',
        },
    {
      action: 'hold_backup',
      submitLabel: 'Lock',
      title: 'Hold the backup for a fixed time',
      description: 'Nobody can end this hold early or delete the backup meanwhile, in either region.',
      isLock: true,
      confirmationText: group,
    },
    !held && {
      action: 'delete_backup',
      submitLabel: 'Delete',
      title: `Delete the backup in ${region}`,
      description: hasIntactPeerCopy
        ? `This copy is deleted only if ${peer.region} confirms that it keeps its own.`
        : 'No other intact copy is known. The writes in this one cannot be recovered afterwards.',
      requiresPeerCopy: hasIntactPeerCopy,
      confirmationText: group,
    },
  ];
  return proposals.flatMap((proposal) => (proposal ? { region, ...proposal, groupNames: [group], backupId: id } : []));
}

/** @param {string} group @param {string} region @returns {JobProposal} */
export function createBackupProposal(group, region) {
  return {
    action: 'create_backup',
    submitLabel: 'Create backup',
    title: `Create a backup of ${group}`,
    description: 'A snapshot of all its disks is kept in both regions until it is deleted. The servers keep running.',
    region,
    groupNames: [group],
  };
}
