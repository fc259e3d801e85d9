import { h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { Badge } from '../components/basics.js';
import { EnsembleNotice } from '../components/health.js';
import { Page } from '../components/page.js';
import { renderTable } from '../components/table.js';
import { formatNumber, NO_VALUE } from '../model/format.js';

/** @typedef {Schema<'NodeList.NodeView'> & {region: string, isStale: boolean}} NodeRow */

/** @param {import('../app.js').PageProps} props */
export function NodesPage({ session }) {
  const polls = useRegionPolls(session, (client) => client.listNodes());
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
          title: 'Console and API',
          getValue: (node) => node.api_url,
          renderCell: (node) => h('a', { href: node.api_url }, node.api_url),
        },
        { title: 'NBD', getValue: (node) => node.nbd_url },
      ],
    }),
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
  return node.draining ? { tone: 'busy', text: 'Draining' } : { tone: 'good', text: 'Up' };
}
