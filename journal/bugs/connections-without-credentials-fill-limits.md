# Connections without a credential kept real ones out

- **Found by** a model's reading of the journal's admitted limits, and reproduced in unit tests.
- **Symptom.** 1,024 connections that sent a header byte every 200 ms blocked the API for good. As many idle ones made the ZooKeeper leader close a new follower's.
- **Cause.** At its limit the API closed only idle connections, and the quorum port closed the newest.
- **Fix.** At its limit the API also closes those that have shown no token for 2 to 4 s. The quorum port closes the oldest that has not named its member.
- **Rejected.** Displacing the oldest API connection at once would fail a burst of real clients, which now only waits.
- **Election port.** ZooKeeper reads each connection's first message in its accepting thread, so each idle one delayed the next by 2.5 s. `ElectionConnections`
  reads them concurrently, under the same limit. That alone would let a member's abandoned connection replace its current one, so a connection is closed if
  a later one of that member has been adopted.
- **Tests.** `ApiConnectionLimitTest` and `MemberPortLimitTest`.
