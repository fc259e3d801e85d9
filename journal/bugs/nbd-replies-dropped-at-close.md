# The node dropped replies of a client that was reading them

- **Found by** an independent, model-run tester of NBD clients (the reset), and by a model's reading of the code (the slow reader).
- **Symptoms.** Input after `DISC`, such as TLS's close_notify, reset the connection before the replies arrived. A client that needed over
  30 s for one large reply was closed as stalled while others waited for memory.
- **Causes.** Linux resets a socket that is closed with unread input. Progress counted only whole replies.
- **Fix.** The node ends its output, and discards input until the client closes, for 10 s at most. Any part of a reply counts as progress.
- **Also fixed.** A server's directory named `*.process` was read as a process record, and stopped the node's start.
- **Tests.** `TransmissionTest.deliversRepliesAlthoughInputFollowsDisconnect`, `MemoryBudgetTest.keepsAClientThatReadsOneReplyForSeveralTimeouts`,
  `ProcessDriverTest.ignoresDirectoryWithTheNameOfARecord`.
