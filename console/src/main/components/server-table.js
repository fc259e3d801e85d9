import { Fragment, h } from 'preact';
import { useState } from 'preact/hooks';
import { useRegionPolls } from '../api/hooks.js';
import { formatEnum, NO_VALUE } from '../model/format.js';
import { ServerDialog, ServerLogsDialog } from './server-dialog.js';
import { renderTable } from './table.js';

/** @type {Record<Schema<'HandoverStatus.Kind'>, string>} */
const HANDOVER_PREFIXES = { external: 'Handover to', live: 'Migration to', restart: 'Restart on' };

/**
 * The servers of one group, in each region where it is active.
 * @param {{session: import('../api/session.js').Session, group: string}} props
 */
export function ServerTable({ session, group }) {
  const polls = useRegionPolls(session, (client) => client.findServers(group));
  const [change, setChange] = useState(/** @type {import('./server-dialog.js').ServerChange | null} */ (null));
  const [logServer, setLogServer] = useState(/** @type {(typeof rows)[number] | null} */ (null));
  const rows = polls.flatMap(({ region, data, isCurrent }) =>
    data && isCurrent ? data.servers.map((server) => ({ ...server, region })) : [],
  );

  /** @param {(typeof rows)[number]} server */
  const renderButtons = (server) => [
    ...listActions(server).map(([action, label]) => [
      h('button', { onClick: () => setChange({ server, action, label }) }, `${label}…`),
      ' ',
    ]),
    server.driver && h('button', { onClick: () => setLogServer(server) }, 'Logs'),
  ];

  return h(
    Fragment,
    null,
    h('h2', null, 'Servers'),
    renderTable({
      label: 'Servers',
      rows,
      getKey: (server) => `${server.region}/${server.name}`,
      emptyText: 'No active region has reported its servers.',
      initialOrder: { title: 'Server', descending: false },
      columns: [
        { title: 'Server', getValue: (server) => server.name },
        { title: 'Region', getValue: (server) => server.region },
        { title: 'Driver', getValue: (server) => server.driver ?? NO_VALUE },
        { title: 'Host', getValue: (server) => server.host ?? NO_VALUE },
        {
          title: 'State',
          getValue: ({ condition, driver }) => formatEnum(condition?.state ?? (driver ? 'running' : 'external')),
        },
        { title: 'Latest move', layout: 'wrapping', getValue: (server) => formatHandover(server.handover) },
        ...(session.isOperator ? [{ title: 'Actions', getValue: () => '', renderCell: renderButtons }] : []),
      ],
    }),
    logServer && h(ServerLogsDialog, { session, server: logServer, onClose: () => setLogServer(null) }),
    change && h(ServerDialog, { session, ...change, onClose: () => setChange(null) }),
  );
}

/** @param {Schema<'ServerStatus'>} server @returns {[Schema<'ServerAction'>, string][]} */
function listActions({ driver, handover }) {
  if (handover?.phase === 'pending') {
    return driver
      ? [['cancel_handover', 'Cancel migration']]
      : [
          ['complete_handover', 'Complete handover'],
          ['cancel_handover', 'Cancel handover'],
        ];
  }
  return driver
    ? [
        ['migrate', 'Migrate'],
        ['restart', 'Restart'],
      ]
    : [['declare_handover', 'Hand over']];
}

/** @param {Schema<'HandoverStatus'> | null} handover */
function formatHandover(handover) {
  if (!handover) {
    return NO_VALUE;
  }
  const { kind, to_node: node, phase, reason } = handover;
  return `${HANDOVER_PREFIXES[kind]} ${node}${kind === 'restart' ? '' : ` ${phase}`}${reason && `: ${reason}`}`;
}
