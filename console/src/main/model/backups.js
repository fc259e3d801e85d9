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
