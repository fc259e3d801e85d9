# Servers that the current spec did not list were not awaited or stopped

- **Found by** an independent, model-run test of NBD clients and servers.
- **Symptoms.** A failover fenced, unnamed, a server that was stopping after the group lost its last driver. A moved server without disks
  ran twice. A deleted group's server ran for good if the primary changed while its host was down.
- **Cause.** The primary derived the instances from the current spec and the disks' owners, and made no plan for a group without either.
- **Fix.** Every start needs a log entry, which lists the instance until its host reports its end. Each plan awaits or names the listed
  instances. Every group has a plan, so a server that a host announces is stopped even if the log lacks it.
- **Cost.** One entry for each start of a server without disks, and one for instances that have ended. While a former host is silent and still a
  node of the region, each new plan delays starts by up to 10 s.
- **Tests.** `ServerStopTest`; `ShardSupervisorTest`: `startsSuccessorWithoutDisksOnlyAfterEarlierInstanceHasExited`,
  `namesUnmanagedServerOfSilentHostUnderNewPrimary`.
