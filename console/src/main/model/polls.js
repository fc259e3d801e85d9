/**
 * The state of one region's repeated query.
 * @template T
 * @typedef {object} Poll
 * @property {string} region
 * @property {T | null} data the latest answer, which is kept when a later query fails
 * @property {number | null} timeMillis when the query that returned `data` was sent
 * @property {Error | null} error of the latest query
 * @property {boolean} isCurrent false before the first answer, after a failed query, and once the answer has expired
 */

/** @param {Poll<unknown>} poll */
export function isSettled(poll) {
  return poll.timeMillis !== null || poll.error !== null;
}

/**
 * Lists the regions without a current answer for which `isComplete` holds.
 * @template T
 * @param {Poll<T>[]} polls @param {(data: T & {}) => boolean} [isComplete]
 */
export function listIncompleteRegions(polls, isComplete = () => true) {
  return polls.filter(({ isCurrent, data }) => !isCurrent || (data && !isComplete(data))).map(({ region }) => region);
}

/**
 * Returns the text of an empty list. `absenceText` states that no item exists, which needs every region's answer.
 * @param {string[]} incompleteRegions @param {string} noun @param {string} absenceText
 */
export function describeEmptyList(incompleteRegions, noun, absenceText) {
  return incompleteRegions.length === 0
    ? absenceText
    : `No ${noun} is known, but there is no complete answer from ${incompleteRegions.join(' or ')}.`;
}
