export const NO_VALUE = '–';

const NUMBER_FORMAT = new Intl.NumberFormat('en-US');
const SIZE_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB', 'EiB'];

/** @param {number} value */
export function formatNumber(value) {
  return NUMBER_FORMAT.format(value);
}

/** @param {number} count @param {string} noun */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${count === 1 ? noun : `${noun.replace(/(?<![aeiou])y$/, 'ie')}s`}`;
}

/** @param {number | null | undefined} byteCount */
export function formatBytes(byteCount) {
  if (typeof byteCount !== 'number') {
    return NO_VALUE;
  }
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${SIZE_UNITS[exponent]}`;
}

/** Only 0 is shown as "0 s", because a lag of 0 means that the standby holds every write. @param {number | null} seconds */
export function formatDuration(seconds) {
  if (seconds === null) {
    return 'Unknown';
  }
  if (seconds > 0 && seconds < 1) {
    return '< 1 s';
  }
  const wholeSeconds = Math.round(seconds);
  const minutes = Math.floor(wholeSeconds / 60);
  if (minutes === 0) {
    return `${wholeSeconds} s`;
  }
  return minutes < 60 ? `${minutes} min ${wholeSeconds % 60} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** Formats in UTC. @param {number | null | undefined} timeMillis */
export function formatTime(timeMillis) {
  return typeof timeMillis === 'number' ? new Date(timeMillis).toISOString().slice(0, 19).replace('T', ' ') : NO_VALUE;
}

/** Like `formatTime`, but omits today's date. @param {number | null | undefined} timeMillis */
export function formatShortTime(timeMillis) {
  const todayPrefix = formatTime(Date.now()).slice(0, 'YYYY-MM-DD '.length);
  return formatTime(timeMillis).replace(todayPrefix, '');
}

/** Turns `catching_up` into `Catching up`. @param {string} value */
export function formatEnum(value) {
  return value.charAt(0).toUpperCase() + value.slice(1).replaceAll('_', ' ');
}

/** @param {Record<string, string>} labels */
export function formatLabels(labels) {
  return Object.entries(labels).map(([key, value]) => `${key}=${value}`);
}

/** Zeroed ranges need neither space nor link time, so they are shown apart. @param {Schema<'GroupView.Status'>} status */
export function formatDivergence(status) {
  const zeroedBytes = status.diverged_bytes - status.diverged_data_bytes;
  return formatBytes(status.diverged_data_bytes) + (zeroedBytes > 0 ? ` + ${formatBytes(zeroedBytes)} zeroed` : '');
}

/** @param {number | null} minSeconds @param {number | null} maxSeconds */
export function formatDurationRange(minSeconds, maxSeconds) {
  return [...new Set([minSeconds, maxSeconds].map(formatDuration))].join(' to ');
}

/** @param {string[]} names */
export function abbreviateNames(names, maxCount = 5) {
  const shownNames = names.slice(0, maxCount).join(', ');
  return names.length > maxCount ? `${shownNames} and ${formatNumber(names.length - maxCount)} more` : shownNames;
}

/** @param {Schema<'RepairProgress'>} repair */
export function formatRepair(repair) {
  const totalBytes = repair.copied_bytes + repair.remaining_bytes;
  const progress = `${formatEnum(repair.phase)}: ${formatBytes(repair.copied_bytes)} of ${formatBytes(totalBytes)}`;
  return repair.remaining_seconds === null
    ? progress
    : `${progress} at ${formatBytes(repair.bytes_per_second)}/s, ${formatDuration(repair.remaining_seconds)} left`;
}

/** Sorts app-2 before app-10. */
export const COLLATOR = new Intl.Collator('en', { numeric: true });
