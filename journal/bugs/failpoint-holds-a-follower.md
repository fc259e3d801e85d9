# A failpoint could hold a follower in place of the primary (T6)

- **Found by** a full test run: in `ResyncReportsIT.convergesQuietlyWhenFinalAcknowledgementIsLost`, south's lag was 0.0 after the restart.
- **Suspected first:** that a restart understates the lag. It cannot give 0.0, because `WriteTimes` adds a millisecond to any unmirrored write, so the
  acknowledgement had arrived.
- **Cause,** by reading. The hold took the first node of north that applied the last chunk, on the belief that followers apply after the primary. A primary
  applies 1 MiB a turn, and sends its commit index after each turn. When many chunks commit at once, a follower can reach the last one first. The
  primary then passed freely, and its acknowledgement crossed before the cut.
- **Fix.** The failpoints after a commit fire only on the node that the placement names as primary. The test is unchanged.
- **Not done.** The race was not forced, so no test fails without this change.
