import { h } from 'preact';
import { createCustodyColumn, GROUP_COLUMNS } from '../components/group-columns.js';
import { formatBytes, formatShortTime } from '../model/format.js';
import { canChooseSurvivor, countUnknownServers, countUnsentBytes, needsTakeover } from '../model/plan.js';

/** @import { GroupColumn } from '../components/group-columns.js' */
/** @import { Choices } from '../model/choices.js' */
/** @import { Group } from '../model/fleet.js' */

/** @param {string[]} regions @param {Choices | null} choices null omits the controls @returns {GroupColumn[]} */
export function listSplitColumns(regions, choices) {
  /** @param {Group} group */
  const findForkTime = (group) =>
    [...group.sides.values()].find((side) => side.fork_time_millis !== null)?.fork_time_millis;
  return [
    {
      ...GROUP_COLUMNS.name,
      layout: 'wrapping',
      renderCell: (group) => [GROUP_COLUMNS.name.renderCell(group), ' ', GROUP_COLUMNS.labels.renderCell(group)],
    },
    ...(choices ? [createChoiceColumn(regions, choices)] : []),
    ...regions.flatMap(listSideColumns),
    { title: 'Fork', getValue: findForkTime, renderCell: (group) => renderTime(findForkTime(group)) },
  ];
}

/** A date and its time may wrap onto two lines. @param {number | null | undefined} timeMillis */
function renderTime(timeMillis) {
  return h(
    'span',
    { class: 'time-parts' },
    formatShortTime(timeMillis)
      .split(' ')
      .map((part) => h('span', null, part)),
  );
}

/** @param {import('../model/fleet.js').Status | undefined} side */
function renderUnsentBytes(side) {
  if (!side?.diverged_bytes) {
    return null;
  }
  const text = side.peer_branch?.age_seconds === 0 ? 'all sent' : `${formatBytes(countUnsentBytes(side))} unsent`;
  return h('small', { class: 'muted cell-note' }, text);
}

/** @param {string} region @returns {GroupColumn[]} */
function listSideColumns(region) {
  /** @param {Group} group */
  const findDivergedBytes = (group) => group.sides.get(region)?.diverged_bytes;
  /** @param {Group} group */
  const findLastWrite = (group) => group.sides.get(region)?.last_write_time_millis;
  return [
    { ...createCustodyColumn(region), heading: region, title: 'Custody' },
    {
      heading: region,
      title: 'Diverged',
      layout: 'numeric',
      getValue: findDivergedBytes,
      renderCell: (group) => [
        h(findDivergedBytes(group) ? 'strong' : 'span', null, formatBytes(findDivergedBytes(group))),
        renderUnsentBytes(group.sides.get(region)),
      ],
    },
    {
      heading: region,
      title: 'Last write',
      layout: 'numeric',
      getValue: findLastWrite,
      renderCell: (group) => renderTime(findLastWrite(group)),
    },
    {
      heading: region,
      title: 'Servers',
      layout: 'numeric',
      getValue: (group) => group.sides.get(region)?.running_servers.length,
      renderCell: (group) => {
        const side = group.sides.get(region);
        const unknownCount = side ? countUnknownServers(side) : 0;
        return `${side?.running_servers.length ?? '?'}${unknownCount ? ` + ${unknownCount} unknown` : ''}`;
      },
    },
  ];
}

/** @param {string[]} regions @param {Choices} choices @returns {GroupColumn} */
function createChoiceColumn(regions, choices) {
  return {
    title: 'Keep',
    getValue: (group) => choices.findDecision(group)?.row.keep,
    renderCell(group) {
      const row = choices.findDecision(group)?.row;
      const buttons = regions.map((region) =>
        h(
          'button',
          {
            'aria-label': `Keep ${region} for ${group.name}`,
            'aria-pressed': row?.keep === region,
            disabled: !canChooseSurvivor(group),
            onClick: () =>
              row?.keep === region ? choices.clearChoices([group]) : choices.chooseSurvivor([group], region),
          },
          region,
        ),
      );
      return h(
        'span',
        { class: 'choice' },
        buttons,
        h('small', { class: 'muted' }, row && needsTakeover(row) && '+ takeover'),
      );
    },
  };
}
