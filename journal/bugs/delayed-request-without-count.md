# A request that the network delays undoes a later change (open)

A model developer found it by reading. An API client sends an apply without `X-Change-Count`, a proxy holds it, another apply lands, and the first arrives.

**No fix is possible while the header is optional.** Take a second run, in which the client sends the same bytes after the other apply, on purpose. The node sees the same in both runs, and must carry out the second.
A request of 0.4.0's API has no time and no count. Requiring the header would fix it, and refuse every program that follows 0.4.0's manual. A request that the client has also resent under its ID is [recognized](../request-records.md).

**Test.** `ChangeRequestsTest.requestWithoutCountThatTheNetworkDelaysDoesNotUndoLaterChange`, expected to fail.
