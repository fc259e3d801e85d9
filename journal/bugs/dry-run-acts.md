# A requested dry run acted, twice without an audit event

- **Found by** an independent, model-run test of jobs and the API, one of maintenance, and one of the code against its dependencies.
- **Symptom.** `{"dry_run": true}` in the body drained or removed a node or cancelled a job, unaudited. An unknown charset in `Content-Type`
  dropped `?dry_run=true`.
- **Cause.** The auditor believed the body of routes that never read it. Javalin decodes the query with the body's charset, and drops what
  it cannot decode.
- **Fix.** Routes without keys refuse any. The auditor believes the body only for `POST /v1/jobs`. The query is decoded by Jetty, as UTF-8.
- **Cost.** A client that sent ignored keys gets status 400.
- **Tests.** `ChangeRequestsTest.refusesDryRunInBodyOfEveryOtherRoute`, which covers future routes too, and
  `decodesQueryAsUtf8WhateverCharsetBodyHas`.
