import { h } from 'preact';
import { useLayoutEffect, useRef, useState } from 'preact/hooks';
import { useOperation } from '../api/hooks.js';
import { describeChangeFailure } from '../api/region-client.js';
import { announceChange, getClient } from '../api/session.js';
import { ErrorNotice } from './basics.js';
import { readValue } from './filters.js';

const MAX_HOUR_COUNT = 168;

/**
 * Starts, extends or ends a node's maintenance.
 * @param {{session: import('../api/session.js').Session, node: Schema<'NodeList.NodeView'> & {region: string}, onClose: () => void}} props
 */
export function MaintenanceDialog({ session, node, onClose }) {
  const dialog = useRef(/** @type {HTMLDialogElement | null} */ (null));
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const [hourText, setHourText] = useState('2');
  const { isRunning, error, runOperation } = useOperation();
  const client = getClient(session, node.region);
  const isInMaintenance = node.maintenance_end_millis !== null;

  /** @param {() => Promise<unknown>} sendChange */
  function submitChange(sendChange) {
    runOperation(async () => {
      await sendChange();
      announceChange(session);
      dialog.current?.close();
    });
  }

  /** @param {Event} event */
  function handleSubmit(event) {
    event.preventDefault();
    submitChange(() => client.startMaintenance(node.name, Number(hourText) * 3600));
  }

  return h(
    'dialog',
    { ref: dialog, 'aria-labelledby': 'dialog-title', onClose },
    h('h2', { id: 'dialog-title' }, `Maintenance of ${node.name}`),
    h(
      'p',
      null,
      'During maintenance, the node can be down without its replicas being rebuilt on other nodes. Its groups have two copies while it is down. A group with one copy left is repaired regardless.',
    ),
    h(
      'form',
      { id: 'maintenance-form', onSubmit: handleSubmit },
      h(
        'label',
        { class: 'stacked-field' },
        'Hours from now',
        h('input', {
          type: 'number',
          min: 1,
          max: MAX_HOUR_COUNT,
          required: true,
          value: hourText,
          onInput: (/** @type {Event} */ event) => setHourText(readValue(event)),
        }),
      ),
    ),
    h(ErrorNotice, { title: describeChangeFailure(error), error }),
    h(
      'div',
      { class: 'toolbar end' },
      h('button', { onClick: () => dialog.current?.close() }, 'Close'),
      isInMaintenance &&
        h(
          'button',
          { disabled: isRunning, onClick: () => submitChange(() => client.cancelMaintenance(node.name)) },
          'End maintenance',
        ),
      h(
        'button',
        { type: 'submit', form: 'maintenance-form', class: 'primary', disabled: isRunning },
        isInMaintenance ? 'Change its end' : 'Start maintenance',
      ),
    ),
  );
}
