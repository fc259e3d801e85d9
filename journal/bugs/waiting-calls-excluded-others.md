# 32 waiting calls excluded the calls that would end them

- **Found by** an independent, model-run test of backups.
- **Symptom.** 32 queued copies blocked `mirror pause`, `backup hold` and `backup delete`. 32 block status requests deadlocked a group that was restored under its own name.
- **Cause.** `RunningCalls` had one limit for each request class. Most commands share a class, and a clone forwards block status to its origin, which was the same primary.
- **Fix.** The limit applies to each combination of class, action and backup.
- **Cost.** A stalled primary can hold 32 small calls for each backup that is named.
- **Test.** `RunningCallsTest`.
