import { h } from 'preact';
import { useState } from 'preact/hooks';
import { useRegionPolls } from '../api/hooks.js';
import { Badge, ItemLink } from '../components/basics.js';
import { EnsembleNotice } from '../components/health.js';
import { MaintenanceDialog } from '../components/maintenance-dialog.js';
import { Page } from '../components/page.js';
import { renderTable } from '../components/table.js';
import { formatBytes, formatNumber, formatRepair, formatShortTime, NO_VALUE } from '../model/format.js';

/** @typedef {Schema<'NodeList.NodeView'> & {region: string, isStale: boolean}} NodeRow */

/** @param {import('../app.js').PageProps} props */
export function NodesPage({ session }) {
  const polls = useRegionPolls(session, (client) => client.listNodes());
  const [dialogNode, setDialogNode] = useState(/** @type {NodeRow | null} */ (null));
  return h(
    Page,
    { title: 'Nodes', polls },
    polls.map(({ data, isCurrent }) => isCurrent && data && h(EnsembleNotice, data)),
    renderTable({
      label: 'Nodes',
      rows: polls.flatMap(
        ({ region, data, isCurrent }) => data?.nodes.map((node) => ({ ...node, region, isStale: !isCurrent })) ?? [],
      ),
      getKey: (node) => `${node.region}/${node.name}`,
      emptyText: 'No region has answered.',
      initialOrder: { title: 'Region' },
      columns: [
        { title: 'Node', getValue: (node) => node.name, renderCell: (node) => h('strong', null, node.name) },
        { title: 'Region', getValue: (node) => node.region },
        {
          title: 'State',
          getValue: (node) => describeState(node).text,
          renderCell: (node) => h(Badge, { tone: describeState(node).tone }, describeState(node).text),
        },
        {
          title: 'Maintenance',
          getValue: (node) => node.maintenance_end_millis,
          renderCell: (node) => {
            const endText =
              node.maintenance_end_millis === null ? null : `Until ${formatShortTime(node.maintenance_end_millis)} UTC`;
            return session.isOperator && node.storage
              ? h('button', { onClick: () => setDialogNode(node) }, endText ?? 'Start…')
              : (endText ?? NO_VALUE);
          },
        },
        {
          title: 'Role',
          getValue: (node) => `${node.storage ? 'Storage' : 'Gateway'}${node.controller ? ', controller' : ''}`,
        },
        { title: 'Rack', getValue: (node) => node.rack ?? NO_VALUE },
        {
          title: 'Replicas',
          layout: 'numeric',
          getValue: (node) => node.replica_count,
          renderCell: (node) => formatNumber(node.replica_count),
        },
        {
          title: 'Primaries',
          layout: 'numeric',
          getValue: (node) => node.primary_count,
          renderCell: (node) => formatNumber(node.primary_count),
        },
        {
          title: 'Used',
          layout: 'numeric',
          getValue: (node) => node.space?.used_bytes,
          renderCell: (node) => formatBytes(node.space?.used_bytes),
        },
        {
          title: 'Free',
          layout: 'numeric',
          getValue: (node) => node.space?.free_bytes,
          renderCell: (node) => formatBytes(node.space?.free_bytes),
        },
        {
          title: 'API and NBD',
          getValue: (node) => node.api_url,
          renderCell: (node) => [h('a', { href: node.api_url }, node.api_url), h('br', null), node.nbd_url],
        },
      ],
    }),
    h(CapacityTable, { session }),
    h(MissingReplicaTable, { polls }),
    dialogNode && h(MaintenanceDialog, { session, node: dialogNode, onClose: () => setDialogNode(null) }),
  );
}

/** It is absent until a region has enough history. @param {{session: import('../app.js').PageProps['session']}} props */
function CapacityTable({ session }) {
  const rows = useRegionPolls(session, (client) => client.getCapacityReport()).flatMap(({ data }) => data ?? []);
  if (rows.every((report) => report.growth_bytes_per_day === null)) {
    return null;
  }
  return renderTable({
    label: 'Capacity',
    rows,
    getKey: (report) => report.region,
    emptyText: 'No region has answered.',
    columns: [
      { title: 'Region', getValue: (report) => report.region },
      {
        title: 'Free',
        layout: 'numeric',
        getValue: (report) => report.free_bytes,
        renderCell: (report) => formatBytes(report.free_bytes),
      },
      {
        title: 'Not counted',
        getValue: (report) => [report.down_nodes, report.draining_nodes].flat().join(', ') || NO_VALUE,
      },
      {
        title: 'Growth per day',
        layout: 'numeric',
        getValue: (report) => report.growth_bytes_per_day,
        renderCell: ({ growth_bytes_per_day: bytes }) =>
          bytes === null ? NO_VALUE : `${bytes < 0 ? '-' : ''}${formatBytes(Math.abs(bytes))}`,
      },
      {
        title: 'Days left',
        layout: 'numeric',
        getValue: (report) => report.days_left,
        renderCell: (report) => (report.days_left === null ? NO_VALUE : formatNumber(Math.floor(report.days_left))),
      },
    ],
  });
}

/** @param {{polls: import('../model/polls.js').Poll<Schema<'NodeList'>>[]}} props */
function MissingReplicaTable({ polls }) {
  const rows = polls.flatMap(({ region, data, isCurrent }) =>
    isCurrent && data ? data.missing_replicas.map((entry) => ({ ...entry, region })) : [],
  );
  return (
    rows.length > 0 && [
      h('h2', null, 'Missing replicas'),
      renderTable({
        label: 'Missing replicas',
        rows,
        getKey: (row) => `${row.region}/${row.group}`,
        emptyText: 'No group lacks a copy.',
        initialOrder: { title: 'Copies in sync' },
        columns: [
          {
            title: 'Group',
            getValue: (row) => row.group,
            renderCell: (row) => h(ItemLink, { section: 'groups', id: row.group }),
          },
          { title: 'Region', getValue: (row) => row.region },
          { title: 'Copies in sync', layout: 'numeric', getValue: (row) => row.in_sync_count },
          { title: 'Not in sync', getValue: (row) => row.out_of_sync_nodes.join(', ') },
          { title: 'Repair', getValue: (row) => row.repairs.map(formatRepair).join('; ') || NO_VALUE },
        ],
      }),
    ]
  );
}

/** @param {NodeRow} node @returns {{tone: import('../components/basics.js').Tone, text: string}} */
function describeState(node) {
  if (node.isStale || node.state === 'unknown') {
    return { tone: 'warning', text: 'Unknown' };
  }
  if (node.state === 'down') {
    return { tone: 'danger', text: 'Down' };
  }
  if (node.failing_disk) {
    return { tone: 'danger', text: node.draining ? 'Failing disk, draining' : 'Failing disk' };
  }
  return node.draining ? { tone: 'busy', text: 'Draining' } : { tone: 'good', text: 'Up' };
}
