# The older side of a split listed a server on a host that it never reached

Found by a model tester of 0.4.0 (`split_loser_lists_wrong_host`). A drain of the real host would have found no server.

**Cause.** The listing took the host from the spec, and nothing moves while the peer has newer custody.

**Fix.** A running server is listed on the host of its logged instance.

**Test.** `ServerHandoverTest.listsThePresentHostWhileNewerCustodyPreventsAMove`.

**Cost.** None.
