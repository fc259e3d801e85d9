import { h } from 'preact';
import { sumBy } from '../model/collections.js';
import { formatBytes, formatDuration, formatNumber, NO_VALUE } from '../model/format.js';
import { ItemLink, Labels } from './basics.js';
import { Custody, PROTECTIONS, ProtectionBadge } from './status.js';

/** @typedef {import('./table.js').Column<import('../model/fleet.js').Group>} GroupColumn */

const PROTECTION_ORDER = Object.keys(PROTECTIONS);

/** @satisfies {Record<string, GroupColumn>} */
export const GROUP_COLUMNS = {
  name: {
    title: 'Group',
    getValue: (group) => group.name,
    renderCell: (group) => h(ItemLink, { section: 'groups', id: group.name }),
  },
  protection: {
    title: 'Protection',
    getValue: (group) => PROTECTION_ORDER.indexOf(group.protection),
    renderCell: ({ protection }) => h(ProtectionBadge, { protection }),
  },
  labels: {
    title: 'Labels',
    getValue: (group) => group.labels.join(),
    renderCell: ({ labels }) => h(Labels, { labels }),
  },
  priority: { title: 'Priority', layout: 'numeric', getValue: (group) => group.priority },
  lag: {
    title: 'Lag',
    layout: 'numeric',
    getValue: (group) => group.lagSeconds,
    renderCell: (group) => formatDuration(group.lagSeconds),
  },
  age: {
    title: 'Age',
    layout: 'numeric',
    getValue: (group) => group.ageSeconds,
    renderCell: (group) => formatDuration(group.ageSeconds),
  },
  stored: {
    title: 'Stored',
    layout: 'numeric',
    getValue: findMaxStoredBytes,
    renderCell: (group) => formatBytes(findMaxStoredBytes(group)),
  },
  latency: {
    title: 'Latency',
    layout: 'numeric',
    getValue: findMaxLatencySeconds,
    renderCell: (group) =>
      sumRate(group, 'requests_per_second') ? `${(findMaxLatencySeconds(group) * 1000).toFixed(1)} ms` : NO_VALUE,
  },
  iops: createRateColumn('IOPS', 'requests_per_second', (rate) => formatNumber(Math.ceil(rate))),
  bandwidth: createRateColumn('Bandwidth', 'bytes_per_second', (rate) => `${formatBytes(rate)}/s`),
};

/** @param {string} title @param {keyof Schema<'RequestRates'>} rateName @param {(rate: number) => string} formatRate @returns {GroupColumn} */
function createRateColumn(title, rateName, formatRate) {
  return {
    title,
    layout: 'numeric',
    getValue: (group) => sumRate(group, rateName),
    renderCell(group) {
      const rate = sumRate(group, rateName);
      return rate === null ? 'Unknown' : formatRate(rate);
    },
  };
}

/** Returns null unless the active region, or both regions, have a current answer. @param {import('../model/fleet.js').Group} group @param {keyof Schema<'RequestRates'>} rateName */
function sumRate(group, rateName) {
  const sides = [...group.sides.values()];
  const isKnown = sides.length > 1 || sides[0]?.state === 'active';
  return isKnown && !group.isStale ? sumBy(sides, (side) => side.rates?.[rateName] ?? 0) : null;
}

/** @param {import('../model/fleet.js').Group} group */
function findMaxStoredBytes(group) {
  return group.sides.size === 0 ? null : Math.max(...[...group.sides.values()].map((side) => side.stored_bytes));
}

/** @param {import('../model/fleet.js').Group} group */
function findMaxLatencySeconds(group) {
  return Math.max(0, ...[...group.sides.values()].map((side) => side.rates?.latency_seconds ?? 0));
}

/** @param {string} region @returns {GroupColumn} */
export function createCustodyColumn(region) {
  return {
    title: region,
    getValue(group) {
      const side = group.sides.get(region);
      return side && `${side.state} ${side.epoch}`;
    },
    renderCell: (group) => h(Custody, { group, region }),
  };
}
