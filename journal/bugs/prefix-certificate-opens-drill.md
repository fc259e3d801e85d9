# A certificate for `erp.*` opened the drill of `erp`

- **Found by** a model tester of 0.4.0, with `prefix_certificate_opens_other_drill`.
- **Symptom.** It read `erp.drill/d`, although it could not read `erp/d`.
- **Cause.** Only tokens removed `.drill` before matching.
- **Fix.** `GroupPatterns` has the one rule for both. A drill's exact name allows only the drill.
- **Cost.** None.
- **Test.** `StartTlsTest.treatsDrillAsPartOfItsGroup`.
