import { h } from 'preact';
import { formatBytes, formatEnum, formatShortTime } from '../model/format.js';
import { formatLink } from '../routes.js';

/** @import { Point } from '../model/timeline.js' */

const ACTIONS_WITH_BACKUP = ['stand_down', 'restore_in_place'];
const MARGIN_LEFT = 70;
const MARGIN_RIGHT = 160;
const COLUMN_WIDTH = 150;
const HEIGHT = 250;
const LANE_YS = [80, 160];
const MIDDLE_Y = (LANE_YS[0] + LANE_YS[1]) / 2;

/** @param {number} pointIndex */
const computeX = (pointIndex) => MARGIN_LEFT + pointIndex * COLUMN_WIDTH;

/**
 * Draws one lane for each region. Points are evenly spaced, because the seconds of an incident matter as much as the
 * months before it.
 * @param {{regions: string[], points: Point[]}} props
 */
export function HistoryDrawing({ regions, points }) {
  const width = computeX(points.length - 1) + MARGIN_RIGHT;
  return h(
    'figure',
    { class: 'history' },
    h(
      'div',
      { class: 'history-body' },
      h(
        'div',
        { class: 'history-regions' },
        regions.map((region) => h('strong', null, region)),
      ),
      h(
        'div',
        { class: 'history-viewport', tabIndex: 0 },
        h(
          'svg',
          { width, height: HEIGHT, role: 'group', 'aria-label': 'Custody history' },
          renderSplitBands(points),
          points.map((point, index) => point.action === 'fork' && renderFork(index)),
          regions.map((region, laneIndex) => renderLane(points, region, laneIndex)),
          points.map((point, index) =>
            h('text', { class: 'time', x: computeX(index), y: HEIGHT - 6 }, formatPointTime(point)),
          ),
        ),
      ),
    ),
    h(
      'figcaption',
      { class: 'muted' },
      'Thick: active. Dashed: released. Thin: standby. Times are UTC by each region’s own clock, and not to scale. A long history scrolls to the left.',
    ),
  );
}

/** @param {Point} point */
function formatPointTime({ action, timeMillis }) {
  if (action === 'now') {
    return 'now';
  }
  return timeMillis === null ? 'time unknown' : formatShortTime(timeMillis);
}

/** Shades each period in which both regions are active. @param {Point[]} points */
function renderSplitBands(points) {
  const splitFlags = points.map(
    ({ action, custody }) =>
      action !== 'now' && [...custody.values()].filter(({ state }) => state === 'active').length === 2,
  );
  return splitFlags.map((isSplit, index) => {
    if (!isSplit || splitFlags[index - 1]) {
      return null;
    }
    const width = (splitFlags.indexOf(false, index) - index) * COLUMN_WIDTH;
    return h(
      'g',
      { class: 'split-band' },
      h('rect', { x: computeX(index), y: LANE_YS[0], width, height: LANE_YS[1] - LANE_YS[0] }),
      h('text', { x: computeX(index) + width / 2, y: MIDDLE_Y + 4 }, 'Split'),
    );
  });
}

/** @param {number} index */
function renderFork(index) {
  const x = computeX(index);
  return h(
    'g',
    { class: 'fork' },
    h('title', null, 'The newest snapshot that both regions held'),
    h('line', { x1: x, x2: x, y1: LANE_YS[0], y2: LANE_YS[1] }),
    h('rect', { x: x - 24, y: MIDDLE_Y - 11, width: 48, height: 22, rx: 11 }),
    h('text', { x, y: MIDDLE_Y + 4 }, 'Fork'),
  );
}

/** @param {Point[]} points @param {string} region @param {number} laneIndex */
function renderLane(points, region, laneIndex) {
  const y = LANE_YS[laneIndex];
  // Labels are outside the two lanes, and epochs inside.
  /** @param {number} distance */
  const computeOuterY = (distance) => y + 4 + (laneIndex === 0 ? -distance : distance);
  return points.map((point, index) => {
    const x = computeX(index);
    const custody = point.custody.get(region);
    if (point.action === 'now') {
      return h(
        'text',
        { class: 'current', x: x + 10, y: y + 4 },
        custody ? `${formatEnum(custody.state)}, epoch ${custody.epoch}` : 'No answer',
      );
    }
    const hasEvent = point.region === region;
    return h(
      'g',
      null,
      custody?.state === 'released_or_standby'
        ? h('text', { class: 'note', x: x + COLUMN_WIDTH / 2, y: y + 4 }, 'Released or standby')
        : custody && h('line', { class: `lane ${custody.state}`, x1: x, x2: x + COLUMN_WIDTH, y1: y, y2: y }),
      (hasEvent || index === 0) &&
        custody?.epoch &&
        h('text', { class: 'epoch', x: x + COLUMN_WIDTH / 2, y: computeOuterY(-17) }, `epoch ${custody.epoch}`),
      hasEvent && h('circle', { cx: x, cy: y, r: 6 }),
      hasEvent && h('text', { class: 'action', x, y: computeOuterY(20) }, formatEnum(point.action)),
      hasEvent &&
        !point.backup &&
        ACTIONS_WITH_BACKUP.includes(point.action) &&
        h('text', { class: 'note', x, y: computeOuterY(46) }, 'Backup deleted here'),
      hasEvent &&
        point.backup &&
        h(
          'a',
          { href: formatLink('backups', { id: point.backup.id }) },
          h('rect', { x: x - 66, y: computeOuterY(46) - 16, width: 132, height: 24, rx: 4 }),
          h('text', { x, y: computeOuterY(46) }, `Backup, ${formatBytes(point.backup.diverged_bytes)}`),
        ),
    );
  });
}
