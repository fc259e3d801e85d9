# A repeated command follows its group to the other region

A model tester of 0.4.0 found it by reading, and wrote no script. A `mirror pause`, `backup create` or `group delete` that missed the standby region acts there when it is repeated after a failover.
So does any repeated server command.

**Cause.** Each region knows only its own requests. The empty job that protects the standby is missing if it was silent.

**Fix.** With an explicit request ID, `MovedRequestCheck` looks for the job, or for the server request's audit event, in the other region, and refuses. A split group's second side still gets the job.
If the first region is lost, the repeat counts as new, because `mirror pause` and a server's restart must work then.

**Test.** `MovedRequestTest`. It was written after the fix, and seen to fail with the two calls removed.

**Cost.** One or two more API calls for a command with `--request-id`.
