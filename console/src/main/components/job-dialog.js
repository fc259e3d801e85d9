import { h } from 'preact';
import { useLayoutEffect, useMemo, useRef, useState } from 'preact/hooks';
import { useOperation, useQuery } from '../api/hooks.js';
import { checkAnsweringRegions, selectByCustody } from '../api/job-checks.js';
import { describeChangeFailure, isRejection } from '../api/region-client.js';
import { checkNameFreeInPeer, checkNotSuperseded } from '../api/restore-checks.js';
import { getClient } from '../api/session.js';
import { mayLeaveCopy } from '../model/backups.js';
import { formatCount } from '../model/format.js';
import { ErrorNotice, Notice } from './basics.js';
import { readValue } from './filters.js';
import { JobOutcome } from './job-outcome.js';
import { ResultTable } from './job-tables.js';

/** @import { Submission } from './job-outcome.js' */

/**
 * A change that the operator confirms in a dialog.
 * @typedef {object} JobDescription
 * @property {string} title
 * @property {string} description what will happen
 * @property {string} submitLabel
 * @property {Schema<'JobAction'>} action
 * @property {string} [backupId]
 * @property {boolean} [force]
 * @property {boolean} [requiresPeerCopy] makes the region refuse a deletion unless the other one keeps its copy
 * @property {boolean} [isBackupInPeer] makes a restore in place copy the backup from the other region first
 * @property {boolean} [isLock] asks for the length of a hold that no request can end
 * @property {string} [confirmationText] must be typed before a disruptive change
 */

/**
 * A job acts on groups in one region, or on backups: a copy where each is listed first, and any other action in both regions.
 * @typedef {JobDescription & ({region: string, groupNames: string[]} | {backups: Schema<'BackupView'>[]})} JobProposal
 */

/** The group names or backup IDs that one region's job acts on. @typedef {{region: string, names: string[]}} JobScope */

/** By group name, the epoch that a check has seen, or null for a group that did not answer. @typedef {Record<string, number | null>} Epochs */

const REFUSAL_PAGE_ROW_COUNT = 3;
const SECONDS_PER_DAY = 86_400;

/** Below it, a node of release 0.4.0 can get the request, and rejects `confirmed_messages`. */
const CONFIRMED_MESSAGES_FEATURE_LEVEL = 2;

/** These are refused for a group whose custody has changed since the check. @type {Schema<'JobAction'>[]} */
const CUSTODY_ACTIONS = ['takeover', 'failover', 'restore_in_place'];

/**
 * Dry-runs a job, and submits it for the whole selection, so that the job records each refusal too.
 * @param {{session: import('../api/session.js').Session, proposal: JobProposal,
 *   onSubmit: (submission: Submission) => void, onClose: () => void}} props
 */
function JobDialog({ session, proposal, onSubmit, onClose }) {
  const dialog = useRef(/** @type {HTMLDialogElement | null} */ (null));
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const [newGroupName, setNewGroupName] = useState('');
  const [typedText, setTypedText] = useState('');
  const [dayText, setDayText] = useState('');
  const [quiesces, setQuiesces] = useState(false);
  const [checkCount, setCheckCount] = useState(0);
  const requestId = useMemo(() => crypto.randomUUID(), [newGroupName, dayText, quiesces, checkCount]);
  const noun = 'backups' in proposal ? 'backup copy' : 'group';
  const scopes = listScopes(proposal, session);
  const needsName = proposal.action === 'restore_as_group';
  const needsDays = proposal.isLock === true;
  const isDayCountMissing = needsDays && !/^[1-9]\d{0,4}$/.test(dayText);
  const deletesAllCopies = 'backups' in proposal && proposal.action === 'delete_backup';

  const clearsEntries = proposal.action === 'clear_attachments';

  /** @param {JobScope} scope @param {boolean} dryRun @param {Epochs | null} epochs @param {Record<string, string> | null} messages */
  const submitJob = ({ region, names }, dryRun, epochs, messages = null) =>
    getClient(session, region).submitJob({
      request_id: requestId,
      action: proposal.action,
      ...('backups' in proposal
        ? { backups: { ids: names, created_by: null, selector: {}, empty: false, cause: null, confirmed_ids: null } }
        : { groups: { names, selector: {}, split: false, all: false } }),
      target: {
        backup_id: proposal.backupId ?? null,
        new_group: needsName ? newGroupName : null,
        start_servers: false,
        require_peer_copy: proposal.requiresPeerCopy ?? false,
        purge: false,
        all_copies: 'backups' in proposal && proposal.action !== 'copy_backup',
        restore_request_id: null,
        backup_in_peer: proposal.isBackupInPeer ?? false,
        allow_unreachable_peer: false,
        expire_after_seconds: null,
        local_only: false,
        quiesce: quiesces,
        hold_until_millis: null,
        hold_seconds: needsDays ? Number(dayText) * SECONDS_PER_DAY : null,
        at: null,
      },
      ...(epochs && { confirmed_groups: epochs }),
      ...(messages && { confirmed_messages: messages }),
      ...(proposal.force && { force: true }),
      dry_run: dryRun,
    });
  const isNameMissing = needsName && newGroupName === '';
  /** @param {JobScope[]} jobScopes @param {boolean} dryRun @param {Epochs | null} epochs */
  const submitJobs = (jobScopes, dryRun, epochs) =>
    Promise.all(jobScopes.map((scope) => submitJob(scope, dryRun, epochs)));
  const check = useQuery(requestId, async () => {
    if (isNameMissing || isDayCountMissing) {
      return null;
    }
    if ('backups' in proposal && proposal.action === 'hold_backup') {
      return checkAnsweringRegions(scopes, proposal.backups, (scope) => submitJob(scope, true, null));
    }
    const selection = CUSTODY_ACTIONS.includes(proposal.action)
      ? await selectByCustody(session, scopes[0], proposal.action)
      : { scopes, epochs: null, skippedRows: [] };
    const [jobs] = await Promise.all([submitJobs(selection.scopes, true, selection.epochs), checkRestore()]);
    return { ...selection, jobs };
  });
  const checkedScopes = check.data?.scopes ?? scopes;
  const skippedRows = check.data?.skippedRows ?? [];
  const regionText = (checkedScopes.length > 0 ? checkedScopes : scopes).map((scope) => scope.region).join(' and ');
  const submittedRequestId = useRef('');
  const checkedJobs = check.data?.jobs ?? [];
  const acceptedResults = checkedJobs.flatMap((job) => job.results).filter(({ outcome }) => outcome === 'done');
  const acceptedCount = acceptedResults.length;
  const refusals = [
    ...checkedJobs.flatMap((job) => job.results),
    ...listOmittedRows(proposal, checkedJobs, skippedRows),
  ].filter((result) => result.outcome !== 'done');
  const { isRunning, error, runOperation } = useOperation();
  const blocker = findBlocker();

  /**
   * A clear or a restore in place makes only the changes that these messages name.
   * @returns {Promise<Record<string, string> | null>}
   */
  async function mapCheckedMessages() {
    if (!clearsEntries && proposal.action !== 'restore_in_place') {
      return null;
    }
    const { feature_level: featureLevel } = await getClient(session, scopes[0].region).getRegion();
    if (featureLevel < CONFIRMED_MESSAGES_FEATURE_LEVEL) {
      return null;
    }
    return Object.fromEntries(checkedJobs.flatMap((job) => job.results).map(({ group, message }) => [group, message]));
  }

  /** Returns why the job cannot be submitted, or null if it can. */
  function findBlocker() {
    /** @type {[boolean, string][]} */
    const conditions = [
      [isRunning, 'Submitting…'],
      [isNameMissing, 'Enter a name for the new group.'],
      [isDayCountMissing, 'Enter a whole number of days.'],
      [check.error !== null, 'Nothing can be submitted until the check succeeds.'],
      [check.data === null, 'Checking…'],
      [acceptedCount === 0, `${regionText} would accept this for no ${noun}.`],
      [deletesAllCopies && mayLeaveCopy(checkedJobs), 'Nothing is deleted while only one copy of a backup could be.'],
      [typedText.trim() !== (proposal.confirmationText ?? ''), `Enter exactly “${proposal.confirmationText}” above.`],
    ];
    return conditions.find(([isBlocking]) => isBlocking)?.[1] ?? null;
  }

  /** Throws if the other region rules out a restore. */
  async function checkRestore() {
    const [{ region, names }] = scopes;
    if (needsName) {
      await checkNameFreeInPeer(session, region, newGroupName);
    } else if (proposal.action === 'restore_in_place') {
      await checkNotSuperseded(session, region, names[0]);
    }
  }

  async function passesCheckAgain() {
    if (deletesAllCopies) {
      return !mayLeaveCopy(await submitJobs(scopes, true, null));
    }
    return checkRestore().then(
      () => true,
      () => false,
    );
  }

  async function runJob() {
    // The check may be minutes old, and the regions cannot ask each other while the link is down.
    if (submittedRequestId.current !== requestId && !(await passesCheckAgain())) {
      setCheckCount(checkCount + 1);
      return;
    }
    submittedRequestId.current = requestId;
    const messages = await mapCheckedMessages();
    const jobs = await Promise.all(
      checkedScopes.map((scope) => submitJob(scope, false, check.data?.epochs ?? null, messages)),
    );
    onSubmit({
      title: proposal.title,
      noun,
      jobs,
      refusals: listOmittedRows(proposal, jobs, skippedRows),
      newGroupName: needsName ? newGroupName : null,
    });
    dialog.current?.close();
  }

  /** @param {Event} event */
  function handleSubmit(event) {
    event.preventDefault();
    if (blocker === null) {
      runOperation(runJob);
    }
  }

  return h(
    'dialog',
    { ref: dialog, 'aria-labelledby': 'dialog-title', onClose },
    h('h2', { id: 'dialog-title' }, proposal.title),
    h('p', null, proposal.description),
    h(
      'form',
      { id: 'job-form', onSubmit: handleSubmit },
      needsName &&
        h(TextField, {
          label: 'Name of the new group',
          onChange: (name) => setNewGroupName(name.trim()),
          disabled: isRunning,
        }),
      needsDays &&
        h(TextField, { label: 'Days to hold it', onChange: (text) => setDayText(text.trim()), disabled: isRunning }),
      proposal.action === 'create_backup' &&
        h(
          'label',
          null,
          h('input', { type: 'checkbox', disabled: isRunning, onChange: () => setQuiesces(!quiesces) }),
          ' Freeze the servers for the snapshot',
        ),
      proposal.confirmationText &&
        h(TextField, {
          label: `Type ${proposal.confirmationText} to confirm`,
          onChange: setTypedText,
          disabled: isRunning,
        }),
    ),
    h(ErrorNotice, { title: 'The check failed.', error: check.error }),
    check.error &&
      scopes.length > 1 &&
      !isRejection(check.error) &&
      h('p', null, 'This needs both regions. To act on the copy in one of them, use a backup’s own page.'),
    acceptedCount > 0 &&
      h(Notice, {
        tone: 'neutral',
        title: `${regionText} would accept this for ${formatCount(acceptedCount, noun)}.`,
      }),
    proposal.action === 'restore_in_place' &&
      acceptedCount > 0 &&
      h('p', { id: 'restore-preview' }, `The result would be: ${checkedJobs[0].results[0].message}.`),
    clearsEntries &&
      acceptedCount > 0 &&
      h(ResultTable, { results: acceptedResults, pageRowCount: REFUSAL_PAGE_ROW_COUNT }),
    refusals.length > 0 && [
      h(Notice, {
        tone: 'warning',
        title: `${formatCount(refusals.length, noun)} would be refused now. The job checks again, and acts wherever it can.`,
      }),
      h(ResultTable, { results: refusals, pageRowCount: REFUSAL_PAGE_ROW_COUNT }),
    ],
    h(ErrorNotice, {
      // One region can refuse while the other accepts.
      title:
        checkedScopes.length > 1 ? 'The outcome is not known. Submitting again is safe.' : describeChangeFailure(error),
      error,
    }),
    h(
      'div',
      { class: 'toolbar end' },
      h('span', { id: 'job-blocker', class: 'muted' }, blocker),
      // A new check has a new request ID, which a submission with an unknown outcome must keep.
      !isRunning &&
        !error &&
        (check.error || refusals.length > 0) &&
        h('button', { onClick: () => setCheckCount(checkCount + 1) }, 'Check again'),
      h('button', { onClick: () => dialog.current?.close() }, isRunning ? 'Close' : 'Cancel'),
      h(
        'button',
        {
          type: 'submit',
          form: 'job-form',
          class: proposal.confirmationText ? 'destructive' : 'primary',
          disabled: blocker !== null,
          'aria-describedby': 'job-blocker',
        },
        proposal.submitLabel,
      ),
    ),
  );
}

/** @param {JobProposal} proposal @param {import('../api/session.js').Session} session @returns {JobScope[]} */
function listScopes(proposal, session) {
  if (!('backups' in proposal)) {
    return [{ region: proposal.region, names: proposal.groupNames }];
  }
  if (proposal.action !== 'copy_backup') {
    // Each region finds its copies itself, because the page's list may be old or lack a region.
    return session.clients.map(({ region }) => ({ region, names: proposal.backups.map((backup) => backup.id) }));
  }
  return [...new Set(proposal.backups.map((backup) => backup.stored_in))].map((region) => ({
    region,
    names: proposal.backups.filter((backup) => backup.stored_in === region).map((backup) => backup.id),
  }));
}

/**
 * Supplies a refusal for each selected group or backup for which `jobs` have no row.
 * @param {JobProposal} proposal @param {Schema<'JobView'>[]} jobs @param {Schema<'JobView.Result'>[]} skippedRows those that the check left out
 * @returns {Schema<'JobView.Result'>[]}
 */
function listOmittedRows(proposal, jobs, skippedRows) {
  if (jobs.length === 0) {
    return skippedRows;
  }
  const results = [...jobs.flatMap((job) => job.results), ...skippedRows];
  return [
    ...skippedRows,
    ...('backups' in proposal ? listMissingBackups(proposal.backups, results) : listSkippedGroups(proposal, results)),
  ];
}

/**
 * A failover skips the groups for which its region is the standby of an active peer.
 * @param {{region: string, groupNames: string[]}} proposal @param {Schema<'JobView.Result'>[]} results
 * @returns {Schema<'JobView.Result'>[]}
 */
function listSkippedGroups({ region, groupNames }, results) {
  const foundNames = new Set(results.map((result) => result.group));
  return groupNames
    .filter((group) => !foundNames.has(group))
    .map((group) => ({
      group,
      outcome: 'refused',
      reason: 'not_active',
      backup_id: null,
      epoch: null,
      message: `skipped, because ${region} is already the standby of ${group}`,
      downtime_seconds: null,
    }));
}

/**
 * A job has no row for a backup that has been deleted since it was selected.
 * @param {Schema<'BackupView'>[]} backups @param {Schema<'JobView.Result'>[]} results
 * @returns {Schema<'JobView.Result'>[]}
 */
function listMissingBackups(backups, results) {
  const foundIds = new Set(results.map((result) => result.backup_id));
  const unavailableGroups = new Set(results.filter((result) => !result.backup_id).map((result) => result.group));
  return backups
    .filter((backup) => !foundIds.has(backup.id) && !unavailableGroups.has(backup.group))
    .map(({ id, group, stored_in: region }) => ({
      group,
      outcome: 'refused',
      reason: 'unknown_backup',
      backup_id: id,
      epoch: null,
      message: `${region} no longer stores backup ${id}`,
      downtime_seconds: null,
    }));
}

/** @param {{label: string, disabled: boolean, onChange: (value: string) => void}} props */
function TextField({ label, disabled, onChange }) {
  return h(
    'label',
    { class: 'stacked-field' },
    label,
    h('input', {
      autocomplete: 'off',
      spellcheck: false,
      disabled,
      onInput: (/** @type {Event} */ event) => onChange(readValue(event)),
    }),
  );
}

/**
 * Returns a function that opens the dialog, and the element that shows it or the outcome of its job.
 * @param {import('../api/session.js').Session} session
 */
export function useJobDialog(session) {
  const [proposal, setProposal] = useState(/** @type {JobProposal | null} */ (null));
  const [submission, setSubmission] = useState(/** @type {Submission | null} */ (null));
  /** @param {JobProposal} newProposal */
  function proposeJob(newProposal) {
    setSubmission(null);
    setProposal(newProposal);
  }
  const jobDialog = [
    proposal && h(JobDialog, { session, proposal, onSubmit: setSubmission, onClose: () => setProposal(null) }),
    submission && h(JobOutcome, { key: submission.jobs[0].request_id, session, submission }),
  ];
  return { proposeJob, jobDialog };
}
