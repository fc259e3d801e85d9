# A JVM warning preceded a command's JSON

- **Found by** a developer, who repeated the console's tests on a loaded machine. One `custody local link cut --json` printed text that was not JSON.
- **Cause.** The JVM writes its warnings to standard output. That run's output was not kept. Its parse error matches the warning for a locked
  `hsperfdata` file, which locking that file reproduces.
- **Fix.** The launcher, and the lab's own JVM commands, send those warnings to standard error.
- **Cost.** None.
- **Test.** `LauncherOutputTest`.
