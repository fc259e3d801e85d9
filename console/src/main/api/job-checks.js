import { isRejection } from './region-client.js';
import { getClient } from './session.js';

/** @import { Epochs, JobScope } from '../components/job-dialog.js' */

/** The part of a selection that is submitted, and a row for the rest. @typedef {{scopes: JobScope[], epochs: Epochs | null, skippedRows: Schema<'JobView.Result'>[]}} Selection */

/**
 * Reads the groups' epochs. A takeover skips the active groups, which it would only flag, unless it must release their writes.
 * @param {import('./session.js').Session} session @param {JobScope} scope @param {Schema<'JobAction'>} action
 * @returns {Promise<Selection>}
 */
export async function selectByCustody(session, { region, names }, action) {
  const { groups } = await getClient(session, region).queryGroups(names);
  const statuses = new Map(groups.map(({ name, status }) => [name, status]));
  /** @param {string} name */
  function isSkipped(name) {
    const status = statuses.get(name);
    return action === 'takeover' && status?.state === 'active' && status.write_restriction === 'none';
  }
  const selectedNames = names.filter((name) => !isSkipped(name));
  return {
    scopes: selectedNames.length > 0 ? [{ region, names: selectedNames }] : [],
    epochs: Object.fromEntries(selectedNames.map((name) => [name, statuses.get(name)?.epoch ?? null])),
    skippedRows: names
      .filter(isSkipped)
      .map((name) => createSkippedRow(name, null, null, `skipped, because ${name} is already active in ${region}`)),
  };
}

/**
 * Dry-runs a job on `backups` in each region, and leaves out a region that does not answer.
 * @param {JobScope[]} scopes @param {Schema<'BackupView'>[]} backups @param {(scope: JobScope) => Promise<Schema<'JobView'>>} dryRunJob
 * @returns {Promise<Selection & {jobs: Schema<'JobView'>[]}>}
 */
export async function checkAnsweringRegions(scopes, backups, dryRunJob) {
  const answers = await Promise.allSettled(scopes.map(dryRunJob));
  const jobs = answers.flatMap((answer) => (answer.status === 'fulfilled' ? [answer.value] : []));
  const errors = answers.flatMap((answer) => (answer.status === 'rejected' ? [answer.reason] : []));
  if (jobs.length === 0 || errors.some(isRejection)) {
    throw errors.find(isRejection) ?? errors[0];
  }
  /** @param {JobScope} scope */
  const hasAnswered = ({ region }) => jobs.some((job) => job.region === region);
  const skippedRows = scopes
    .filter((scope) => !hasAnswered(scope))
    .flatMap(({ region }) =>
      backups.map(({ group, id }) =>
        createSkippedRow(
          group,
          id,
          'peer_unreachable',
          `${region} did not answer; repeat this once it does, for any copy of ${id} there`,
        ),
      ),
    );
  return { jobs, scopes: scopes.filter(hasAnswered), epochs: null, skippedRows };
}

/**
 * @param {string} group @param {string | null} backupId @param {Schema<'RefusalReason'> | null} reason @param {string} message
 * @returns {Schema<'JobView.Result'>}
 */
function createSkippedRow(group, backupId, reason, message) {
  return { group, outcome: 'refused', reason, backup_id: backupId, epoch: null, message, downtime_seconds: null };
}
