import { h } from 'preact';
import { formatEnum } from '../model/format.js';
import { Badge } from './basics.js';

/** @import { Protection } from '../model/fleet.js' */
/** @import { Tone } from './basics.js' */

/** In the order of urgency. @type {Record<Protection, {tone: Tone, meaning: string}>} */
export const PROTECTIONS = {
  split: { tone: 'danger', meaning: 'Both regions hold custody, and neither one’s disks get the other’s writes' },
  possibly_split: { tone: 'danger', meaning: 'There was a takeover without a handover, and one region did not answer' },
  source_damaged: { tone: 'danger', meaning: 'The mirror has stopped at a block that no replica can supply' },
  no_common_snapshot: { tone: 'danger', meaning: 'The standby has to be reseeded' },
  standby_full: { tone: 'danger', meaning: 'The standby has no space for deltas' },
  peer_unreachable: { tone: 'warning', meaning: 'A region cannot reach the other one' },
  unknown: { tone: 'warning', meaning: 'No active side has answered, or it awaits the other region’s record' },
  paused: { tone: 'neutral', meaning: 'An operator has paused the mirror' },
  resyncing: { tone: 'busy', meaning: 'The survivor’s changes are on their way' },
  catching_up: { tone: 'busy', meaning: 'The standby is not yet within the recovery point objective' },
  seeding: { tone: 'busy', meaning: 'The first snapshot has not arrived' },
  protected: { tone: 'good', meaning: 'The standby is within the recovery point objective' },
};

/** @param {{protection: Protection}} props */
export function ProtectionBadge({ protection }) {
  return h(Badge, { tone: PROTECTIONS[protection].tone }, formatEnum(protection));
}

/**
 * One region's state and epoch. For a region that did not answer, it shows what was last seen of it.
 * @param {{group: import('../model/fleet.js').Group, region: string}} props
 */
export function Custody({ group, region }) {
  const side = group.sides.get(region);
  if (side && !group.isStale) {
    return h(
      'span',
      { class: side.state === 'standby' ? 'muted' : '' },
      `${formatEnum(side.state)}, epoch ${side.epoch}`,
    );
  }
  const [otherSide] = group.sides.values();
  const lastSeen = side ?? otherSide?.peer;
  return h('em', { class: 'muted' }, lastSeen ? `Last seen ${lastSeen.state}, epoch ${lastSeen.epoch}` : 'No answer');
}
