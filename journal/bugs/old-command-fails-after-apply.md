# The command of 0.4.0 could not apply a lower `keep` to upgraded nodes

- **Found by** a model tester of the unreleased fixes, with `old_command_fails_after_apply`.
- **Symptom.** It reported that the region did not answer, with a parser's error.
- **Cause.** The response had the new effect kind `shorten_keep`. That command ignores unknown keys, but not unknown enum values.
- **Fix.** These effects have a key of their own, `point_effects`. The API has gained no other enum value since 0.4.0.
- **Test.** `ApplyResultTest.listsOnlyTheKindsOfRelease040InEffects`, which failed before the fix.

**Cost.** The command of 0.4.0 shows the lower `keep` as a difference, and not as an effect.
