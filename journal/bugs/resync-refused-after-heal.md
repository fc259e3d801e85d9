# Resyncs were refused as `peer_unreachable` with the link up (S20)

- **Found by** the storm benchmark: 9 of 600, 7 s after a heal, while one machine had lost half of its CPU time. The simulator showed the same with one slow node.
- **Cause.** The check gave the peer 4 s. One slow node, or a failover in the peer region, takes longer.
- **Fix.** While any replica may have a link, the check waits 15 s for the same query. The run on 64 machines was not repeated. The benchmarks no longer repeat a refused resync, so their tests fail on one.
- **Cost.** If the peer's nodes answer but its group has no quorum, the refusal comes after 15 s instead of 4 s.
- **Test.** `PartialLinkFaultTest.standsDownToAPeerThatAnswersLateAfterAHeal`.
