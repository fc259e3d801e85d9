import { h } from 'preact';
import { formatCount } from '../model/format.js';
import { Notice } from './basics.js';

const MAX_NAME_COUNT = 20;

const RESTRICTIONS = /** @type {const} */ ([
  { restriction: 'held', tone: 'danger', meaning: 'No write is acknowledged until the standby is within the RPO.' },
  { restriction: 'paced', tone: 'warning', meaning: 'They are slowed to the rate that the link delivers.' },
]);

/**
 * Names the groups whose writers wait for the mirror, in the command that releases them.
 * @param {{groups: import('../model/fleet.js').Group[]}} props
 */
export function WriteRestrictionNotices({ groups }) {
  return RESTRICTIONS.map(({ restriction, tone, meaning }) => {
    const names = groups
      .filter(
        (group) => !group.isStale && [...group.sides.values()].some((side) => side.write_restriction === restriction),
      )
      .map((group) => group.name);
    const command = h('code', null, `custody mirror pause ${names.join(' ')}`);
    return (
      names.length > 0 &&
      h(
        Notice,
        { tone, title: `Writes are ${restriction} in ${formatCount(names.length, 'group')}.` },
        `${meaning} To release them and give up the RPO: `,
        names.length <= MAX_NAME_COUNT ? command : h('details', null, h('summary', null, 'Show the command'), command),
      )
    );
  });
}
