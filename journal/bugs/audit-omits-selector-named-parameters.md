# The audit trail omitted a selector with the key `parameters`

- **Found by** a model tester of 0.4.0, by reading. A model developer reproduced it with the test.
- **Symptom.** A takeover by that label was recorded with an empty selector.
- **Cause.** `BodySummary` dropped every key of that name, to hide servers' secrets.
- **Fix.** It keeps one with a scalar value inside a map. A server is an array's element, and its parameters are an object.
- **Cost.** None.
- **Test.** `AuditRoutesTest.keepsASelectorsKeyNamedParameters`.
