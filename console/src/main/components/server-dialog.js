import { h } from 'preact';
import { useLayoutEffect, useMemo, useRef, useState } from 'preact/hooks';
import { useOperation, useQuery } from '../api/hooks.js';
import { describeChangeFailure } from '../api/region-client.js';
import { announceChange, getClient } from '../api/session.js';
import { ErrorNotice } from './basics.js';
import { readValue } from './filters.js';

/** @typedef {{server: Schema<'ServerStatus'> & {region: string}, action: Schema<'ServerAction'>, label: string}} ServerChange */

/** @type {Record<Schema<'ServerAction'>, string>} */
const DESCRIPTIONS = {
  declare_handover:
    'Declare this before the hypervisor starts the migration. The first write through the chosen node then fences the source.',
  complete_handover: 'The source can no longer write. Do this only if the guest now runs on the target.',
  cancel_handover: 'The target can never write. Do this only if the guest still runs on the source.',
  migrate: 'The virtual machine keeps running, apart from a short pause. If the migration fails, it stays on its host.',
  restart: 'The server is shut down, and then starts on the chosen node.',
};

/** @param {ServerChange & {session: import('../api/session.js').Session, onClose: () => void}} props */
export function ServerDialog({ session, server, action, label, onClose }) {
  const dialog = useRef(/** @type {HTMLDialogElement | null} */ (null));
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const client = getClient(session, server.region);
  const nodes = useQuery(server.region, () => client.listNodes());
  const pendingNode = server.handover?.phase === 'pending' ? server.handover.to_node : null;
  const [node, setNode] = useState(pendingNode ?? (action === 'restart' ? server.host : null) ?? '');
  const requestId = useMemo(() => crypto.randomUUID(), [node]);
  const { isRunning, error, runOperation } = useOperation();

  /** @param {Event} event */
  function handleSubmit(event) {
    event.preventDefault();
    runOperation(async () => {
      await client.changeServer(server.group, server.name, { request_id: requestId, action, to_node: node });
      announceChange(session);
      dialog.current?.close();
    });
  }

  const nodeNames = (nodes.data?.nodes ?? []).filter(({ live }) => live).map(({ name }) => name);
  return h(
    'dialog',
    { ref: dialog, 'aria-labelledby': 'dialog-title', onClose },
    h('h2', { id: 'dialog-title' }, `${label}: ${server.group}/${server.name}`),
    h('p', null, DESCRIPTIONS[action]),
    h(
      'form',
      { id: 'server-form', onSubmit: handleSubmit },
      !pendingNode &&
        h(
          'label',
          { class: 'stacked-field' },
          'Node',
          h(
            'select',
            { required: true, value: node, onChange: (/** @type {Event} */ event) => setNode(readValue(event)) },
            ['', ...nodeNames].map((name) => h('option', { value: name }, name)),
          ),
        ),
    ),
    h(ErrorNotice, { title: 'The region did not list its nodes.', error: nodes.error }),
    h(ErrorNotice, { title: describeChangeFailure(error), error }),
    h(
      'div',
      { class: 'toolbar end' },
      h('button', { onClick: () => dialog.current?.close() }, 'Close'),
      h('button', { type: 'submit', form: 'server-form', class: 'primary', disabled: isRunning }, label),
    ),
  );
}

/** @param {{session: import('../api/session.js').Session, server: ServerChange['server'], onClose: () => void}} props */
export function ServerLogsDialog({ session, server: { region, group, name }, onClose }) {
  const dialog = useRef(/** @type {HTMLDialogElement | null} */ (null));
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const { data, error } = useQuery(name, () => getClient(session, region).readServerLogs(group, name));
  return h(
    'dialog',
    { ref: dialog, 'aria-labelledby': 'dialog-title', onClose },
    h('h2', { id: 'dialog-title' }, `Logs: ${group}/${name}`),
    data && h('pre', { class: 'log', tabindex: 0 }, data.output || 'The server has written no output.'),
    data?.serial_console && [
      h('h3', null, 'Serial console'),
      h('pre', { class: 'log', tabindex: 0 }, data.serial_console),
    ],
    h(ErrorNotice, { title: 'The logs could not be read.', error }),
    h('div', { class: 'toolbar end' }, h('button', { onClick: () => dialog.current?.close() }, 'Close')),
  );
}
