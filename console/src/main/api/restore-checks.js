// What a region cannot learn during a cut, and the console can. A recovery does not wait for a silent region.

/** @import { Session } from './session.js' */

/** Throws if only the other region holds a group `name`. @param {Session} session @param {string} region @param {string} name */
export async function checkNameFreeInPeer(session, region, name) {
  const holders = (await findSides(session, name)).map((side) => side.region);
  if (holders.length > 0 && !holders.includes(region)) {
    throw new Error(`Group ${name} exists in ${holders[0]}. Choose another name.`);
  }
}

/**
 * Throws if the other region has taken the group over, because a restore's new epoch would make this side the survivor.
 * @param {Session} session @param {string} region @param {string} name
 */
export async function checkNotSuperseded(session, region, name) {
  const sides = await findSides(session, name);
  const epoch = sides.find((side) => side.region === region)?.group.status?.epoch ?? null;
  const newer = sides.find((side) => epoch !== null && (side.group.status?.epoch ?? 0) > epoch);
  if (newer) {
    throw new Error(
      `${newer.region} has taken ${name} over. Resync it, or restore this side with custody backup restore --region ${region}.`,
    );
  }
}

/** @param {Session} session @param {string} name */
async function findSides(session, name) {
  const sides = await Promise.all(session.clients.map((client) => client.findGroup(name).catch(() => null)));
  return sides.filter((side) => side !== null);
}
