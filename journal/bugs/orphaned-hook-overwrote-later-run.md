# The hook of a killed primary overwrote a later run's result

- **Found by** a model tester, with `orphaned_hook_overwrites_later_run`. 0.4.0 has the bug too.
- **Symptom.** A stalled hook outlived its node and its timeout, and published a server's former host last.
- **Cause.** Only the node enforced the timeout.
- **Fix.** A hook runs under timeout(1), in its own process group. A shell in that group kills it when the node's pipe closes.
- **Rejected.** timeout(1) alone, which leaves an orphan a minute by default. A parent-death signal, which Linux sends when the starting thread ends.
- **Cost.** Three more processes for each run, and a missing program is reported as exit code 127. Probes are unchanged, because an orphaned one changes nothing.
- **Later.** The hook of a paused node runs until its timeout, so [a new primary runs it once more](paused-primary-hook-ends-last.md).
- **Test.** `ProcessCommandsTest.hookEndsAlthoughItsNodeIsKilledOrPaused`. Only its first case, the kill, was run without the fix.
