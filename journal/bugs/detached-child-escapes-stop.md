# A failover neither stopped nor named a server's daemon

Found by a model tester of 0.4.0 (`detached_child_escapes_stop`). A child with a double fork, a new session, an empty environment and no inherited descriptor got no signal, and its cache was lost.

**Cause.** Those four were the only ties between a process and its instance.

**Fix.** The start sets the soft `RLIMIT_LOCKS` to a number derived from the instance ID. Linux has not enforced that limit since 2.4.25, every descendant inherits it, and `/proc/PID/limits` shows it to any user.

**Test.** Two rows of `ProcessDriverTest.awaitsAndKillsChildThatOutlivesItsWrapper`.

**Cost.** One more file read for each foreign process in a scan. A daemon that a server starts for others to share now stops with it.

A cgroup needs delegation, which a node outside systemd lacks. A subreaper needs one more resident process for each server, and a native helper or a second JVM to call `prctl`.
A PID namespace needs privileges. A libvirt launch gets no tag: `virsh` can start the session's daemon, whose later guests would all have inherited the first one's tag.
A process that resets its limits, as `sudo` can through PAM, and also drops the other four ties, still escapes.
