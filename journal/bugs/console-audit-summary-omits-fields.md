# The audit summary omitted `split_mirroring: false` and a label named `attempt`

- **Found by** an independent, model-run test of the console in a real browser (C8).
- **Cause.** It dropped every `false`, and the keys `request_id` and `attempt` at any depth.
- **Fix.** It drops those keys only at the top level, and `false` only for the listed flags whose default it is.
- **Test.** `model.test.js`, "summarizes a setting that is false, and labels that are named like omitted fields".
