/** A backup across both regions, with the fields of its first copy. @typedef {Schema<'BackupView'> & {name: string, copies: Schema<'BackupView'>[]}} Backup */

/** Returns one backup for each ID, with the original as its first copy. @param {Schema<'BackupView'>[]} views @returns {Backup[]} */
export function mergeBackups(views) {
  /** @type {Map<string, Schema<'BackupView'>[]>} */
  const copiesById = new Map();
  for (const view of views) {
    const otherCopies = copiesById.get(view.id) ?? [];
    copiesById.set(view.id, view.stored_in === view.region ? [view, ...otherCopies] : [...otherCopies, view]);
  }
  return [...copiesById].map(([id, copies]) => ({ ...copies[0], name: id, copies }));
}

/** @param {Backup} backup */
export function listHeldCopies(backup) {
  return backup.copies.filter((copy) => copy.held);
}

/**
 * Returns whether a deletion could remove one copy of a backup and leave the other, or one that is crossing the link or behind a cut.
 * @param {Schema<'JobView'>[]} jobs its dry run in each region
 */
export function mayLeaveCopy(jobs) {
  const results = jobs.flatMap((job) => job.results);
  const doneResults = results.filter((result) => result.outcome === 'done');
  const doneIds = new Set(doneResults.map((result) => result.backup_id));
  const doneGroups = new Set(doneResults.map((result) => result.group));
  return results.some(
    ({ outcome, reason, group, backup_id: id }) =>
      outcome !== 'done' &&
      (reason === 'copy_in_progress' ||
        reason === 'peer_unreachable' ||
        (id ? doneIds.has(id) : doneGroups.has(group))),
  );
}

/** The shortest period of a schedule. A manual point can follow another so closely that its rate would be noise. */
const MIN_INTERVAL_MILLIS = 5_000;

/** `changedBytes` is null for the oldest point. @typedef {{point: Schema<'BackupView'>, changedBytes: number | null, bytesPerSecond: number}} PointChange */

/** @param {Schema<'BackupView'>} backup */
export function isRecoveryPoint({ cause }) {
  return cause === 'manual' || cause === 'schedule' || cause === 'remove_disks';
}

/** Orders one region's points by time, each with its changes since the previous one. @param {Schema<'BackupView'>[]} points @returns {PointChange[]} */
export function listPointChanges(points) {
  const sorted = [...points].sort((first, second) => first.seal_time_millis - second.seal_time_millis);
  return sorted.map((point, index) => {
    if (index === 0) {
      return { point, changedBytes: null, bytesPerSecond: 0 };
    }
    const intervalMillis = Math.max(MIN_INTERVAL_MILLIS, point.seal_time_millis - sorted[index - 1].seal_time_millis);
    return {
      point,
      changedBytes: point.diverged_bytes,
      bytesPerSecond: (1000 * point.diverged_bytes) / intervalMillis,
    };
  });
}
