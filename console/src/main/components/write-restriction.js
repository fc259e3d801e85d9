import { Fragment, h } from 'preact';
import { abbreviateNames, formatCount } from '../model/format.js';
import { Notice } from './basics.js';

const MAX_NAME_COUNT = 20;

const RESTRICTIONS = /** @type {const} */ ([
  { restriction: 'held', tone: 'danger', meaning: 'No write is acknowledged until the standby is within the RPO.' },
  { restriction: 'paced', tone: 'warning', meaning: 'They are slowed to the rate that the link delivers.' },
]);

/** @type {Record<Schema<'SuspensionReason'>, string>} */
const SUSPENSION_CAUSES = {
  cut: 'a cut between the regions',
  split: 'a split',
  pause: 'a pause of the mirror',
  seeding: 'the first copy to the standby',
  reseed: 'a reseed',
  peer_replaced: 'a replaced or restored region',
  upgrade: 'a backlog from before the upgrade',
};

/** @param {{groups: import('../model/fleet.js').Group[]}} props */
export function WriteRestrictionNotices(props) {
  return h(
    Fragment,
    null,
    h(TakeoverLossNotice, props),
    h(IsolationNotice, props),
    h(RestrictionNotices, props),
    h(SuspensionNotices, props),
  );
}

/** @param {{groups: import('../model/fleet.js').Group[]}} props */
function TakeoverLossNotice({ groups }) {
  const losses = groups
    .filter((group) => !group.isStale)
    .map((group) => ({
      name: group.name,
      seconds: Math.max(0, ...[...group.sides.values()].map((side) => side.peer?.takeover_loss_seconds ?? 0)),
    }))
    .filter((loss) => loss.seconds > 0);
  const maxSeconds = Math.ceil(Math.max(0, ...losses.map((loss) => loss.seconds)));
  const names = abbreviateNames(losses.map((loss) => loss.name));
  return (
    losses.length > 0 &&
    h(
      Notice,
      { tone: 'danger', title: `The takeover of ${formatCount(losses.length, 'group')} needs an operator.` },
      `The witness has lost the active region, but a takeover may lose up to ${maxSeconds} s of writes: ${names}.`,
    )
  );
}

/** @param {{groups: import('../model/fleet.js').Group[]}} props */
function IsolationNotice({ groups }) {
  const names = groups
    .filter(
      (group) => !group.isStale && [...group.sides.values()].some((side) => side.write_restriction === 'isolated'),
    )
    .map((group) => group.name);
  return (
    names.length > 0 &&
    h(
      Notice,
      { tone: 'danger', title: `Writes are held without a lease in ${formatCount(names.length, 'group')}.` },
      `Neither the witness nor the standby grants one: ${abbreviateNames(names)}. A takeover releases them, and accepts a split.`,
    )
  );
}

/** @param {{groups: import('../model/fleet.js').Group[]}} props */
function SuspensionNotices({ groups }) {
  return Object.entries(SUSPENSION_CAUSES).map(([reason, cause]) => {
    const names = groups
      .filter((group) => !group.isStale && [...group.sides.values()].some((side) => side.rpo_suspension === reason))
      .map((group) => group.name);
    return (
      names.length > 0 &&
      h(
        Notice,
        { tone: 'warning', title: `The RPO of ${formatCount(names.length, 'group')} is suspended by ${cause}.` },
        `Writes may pass it until the standby has caught up: ${abbreviateNames(names)}.`,
      )
    );
  });
}

/**
 * Names the groups whose writers wait for the mirror, in the command that releases them.
 * @param {{groups: import('../model/fleet.js').Group[]}} props
 */
function RestrictionNotices({ groups }) {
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
