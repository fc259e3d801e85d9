/**
 * One bar of the lag chart. It is `unknown` unless the regions have recorded all of its time.
 * @typedef {{startMillis: number, maxAgeMillis: number, status: 'within' | 'breach' | 'unknown'}} LagBucket
 */

/** The gap that a failover leaves between the two regions' records, or that separates the last record from now. */
const MAX_GAP_MILLIS = 5_000;

/**
 * Merges the regions' series with the index `seriesIndex`, up to the bucket of `nowMillis`.
 * @param {Schema<'RpoHistory'>[]} histories @param {number} seriesIndex @param {number} nowMillis
 * @returns {LagBucket[]}
 */
export function listLagBuckets(histories, seriesIndex, nowMillis) {
  const seriesList = histories.map((history) => history.lag[seriesIndex]);
  const { bucket_millis: bucketMillis, max_bucket_count: bucketCount } = seriesList[0];
  const lastStartMillis = nowMillis - (nowMillis % bucketMillis);
  const periods = histories.flatMap((history) => history.recorded).sort((a, b) => a.start_millis - b.start_millis);
  const breaches = histories.flatMap((history) => history.breaches);
  return Array.from({ length: bucketCount }, (_, index) => {
    const startMillis = lastStartMillis - (bucketCount - 1 - index) * bucketMillis;
    const endMillis = Math.min(startMillis + bucketMillis, nowMillis);
    const ages = seriesList.map((series) => series.max_ages_millis[(startMillis - series.start_millis) / bucketMillis]);
    const recordedUntilMillis = periods.reduce(
      (until, period) => (period.start_millis <= until + MAX_GAP_MILLIS ? Math.max(until, period.end_millis) : until),
      startMillis,
    );
    const hasBreach = breaches.some((breach) => breach.start_millis < endMillis && breach.end_millis > startMillis);
    const isRecorded = recordedUntilMillis > startMillis && recordedUntilMillis + MAX_GAP_MILLIS >= endMillis;
    return {
      startMillis,
      maxAgeMillis: Math.max(...ages.map((age) => age ?? 0)),
      status: hasBreach ? 'breach' : isRecorded ? 'within' : 'unknown',
    };
  });
}
