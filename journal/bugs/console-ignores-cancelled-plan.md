# The console stood groups down after their plan was cancelled

- **Found by** an independent, model-run test in a real browser. `job cancel` cancelled the plan's takeover and exited with 0, and the console then submitted the stand-downs.
- **Cause.** Only `resync apply` looked at the takeovers' outcomes.
- **Fix.** The console submits no stand-down after a cancelled takeover either, and shows the job.
- **Test.** `review.test.js`, "submits no stand-down after a takeover of the plan was cancelled".
