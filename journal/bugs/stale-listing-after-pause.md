# A node that resumed from a pause omitted groups, with no cache age

- **Found by** an independent, model-run test of the clients.
- **Symptom.** A query that waited at a paused node omitted a group that had been created before the query was sent, or returned 404 for it.
- **Cause.** The caches counted as current while the ZooKeeper client believed itself connected.
- **Fix.** A request that finds them unconfirmed for 2 s synchronizes them first. If that takes 2 s more, the answer carries their age.
- **Not changed.** A cache may trail by less than 2 s. Synchronizing for every query would make the status wait for ZooKeeper's slowest disk.
- **Test.** `ZooKeeperRegionTest.cachesThatLagBehindALiveSessionAreNotCurrent`.
