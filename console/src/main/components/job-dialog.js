import { h } from 'preact';
import { useLayoutEffect, useMemo, useRef, useState } from 'preact/hooks';
import { useOperation, useQuery } from '../api/hooks.js';
import { announceChange, getClient } from '../api/session.js';
import { formatCount } from '../model/format.js';
import { formatLink } from '../routes.js';
import { ErrorNotice, Notice } from './basics.js';
import { readValue } from './filters.js';
import { ResultTable } from './job-tables.js';

/**
 * A change that the operator confirms in a dialog.
 * @typedef {object} JobProposal
 * @property {string} title
 * @property {string} description what will happen
 * @property {string} submitLabel
 * @property {string} region
 * @property {Schema<'JobAction'>} action
 * @property {string[]} groupNames
 * @property {string} [backupId]
 * @property {string} [confirmationText] must be typed before a disruptive change
 */

const COMPLETION_WAIT_SECONDS = 3;
const REFUSAL_PAGE_ROW_COUNT = 3;

/**
 * Dry-runs a job, and submits it for the groups that would accept it. A job that is not done within a few seconds is
 * followed on its own page.
 * @param {{session: import('../api/session.js').Session, proposal: JobProposal, onClose: (doneTitle: string | null) => void}} props
 */
function JobDialog({ session, proposal, onClose }) {
  const dialog = useRef(/** @type {HTMLDialogElement | null} */ (null));
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const [newGroupName, setNewGroupName] = useState('');
  const [typedText, setTypedText] = useState('');
  const requestId = useMemo(() => crypto.randomUUID(), [newGroupName]);
  const client = getClient(session, proposal.region);
  const needsName = proposal.action === 'restore_as_group';

  /** @param {string[]} names @param {boolean} dryRun */
  const submitJob = (names, dryRun) =>
    client.submitJob({
      request_id: requestId,
      action: proposal.action,
      groups: { names, selector: {}, split: false, all: false },
      target: {
        backup_id: proposal.backupId ?? null,
        new_group: needsName ? newGroupName : null,
        start_servers: false,
      },
      dry_run: dryRun,
    });
  const isNameMissing = needsName && newGroupName === '';
  const check = useQuery(requestId, async () => (isNameMissing ? null : submitJob(proposal.groupNames, true)));
  const results = check.data?.results ?? [];
  const acceptedNames = results.filter((result) => result.outcome === 'done').map((result) => result.group);
  const refusals = results.filter((result) => result.outcome !== 'done');
  const { isRunning, error, runOperation } = useOperation();
  const canSubmit = acceptedNames.length > 0 && typedText.trim() === (proposal.confirmationText ?? '') && !isRunning;

  async function runJob() {
    await submitJob(acceptedNames, false);
    const job = await client.findJob(requestId, COMPLETION_WAIT_SECONDS);
    announceChange(session);
    if (job?.results.every((result) => result.outcome === 'done')) {
      dialog.current?.close('done');
    } else {
      location.hash = formatLink('jobs', { id: requestId });
    }
  }

  /** @param {Event} event */
  function handleSubmit(event) {
    event.preventDefault();
    if (canSubmit) {
      runOperation(runJob);
    }
  }

  const handleClose = () => onClose(dialog.current?.returnValue ? proposal.title : null);
  return h(
    'dialog',
    { ref: dialog, 'aria-labelledby': 'dialog-title', onClose: handleClose },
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
      proposal.confirmationText &&
        h(TextField, {
          label: `Type ${proposal.confirmationText} to confirm`,
          onChange: setTypedText,
          disabled: isRunning,
        }),
    ),
    !isNameMissing && !check.data && !check.error && h('p', { class: 'muted' }, 'Checking…'),
    h(ErrorNotice, { title: 'The check failed.', error: check.error }),
    acceptedNames.length > 0 &&
      h(Notice, {
        tone: 'good',
        title: `${proposal.region} would accept this for ${formatCount(acceptedNames.length, 'group')}.`,
      }),
    refusals.length > 0 && [
      h(Notice, {
        tone: 'warning',
        title: `${formatCount(refusals.length, 'group')} would be refused, and will not be changed.`,
      }),
      h(ResultTable, { results: refusals, pageRowCount: REFUSAL_PAGE_ROW_COUNT }),
    ],
    h(ErrorNotice, { title: 'The outcome is not known. Submitting again is safe.', error }),
    h(
      'div',
      { class: 'toolbar end' },
      h('button', { onClick: () => dialog.current?.close() }, isRunning ? 'Close' : 'Cancel'),
      h(
        'button',
        {
          type: 'submit',
          form: 'job-form',
          class: proposal.confirmationText ? 'destructive' : 'primary',
          disabled: !canSubmit,
        },
        proposal.submitLabel,
      ),
    ),
  );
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
 * Returns a function that opens the dialog, and the element that shows it or its success.
 * @param {import('../api/session.js').Session} session
 */
export function useJobDialog(session) {
  const [proposal, proposeJob] = useState(/** @type {JobProposal | null} */ (null));
  const [doneTitle, setDoneTitle] = useState(/** @type {string | null} */ (null));
  /** @param {string | null} title */
  function closeDialog(title) {
    proposeJob(null);
    setDoneTitle(title);
  }
  const jobDialog = proposal
    ? h(JobDialog, { session, proposal, onClose: closeDialog })
    : doneTitle && h(Notice, { tone: 'good', title: 'Done:' }, doneTitle);
  return { proposeJob, jobDialog };
}
