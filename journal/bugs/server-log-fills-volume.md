# A managed server's output filled the replicas' volume

Found by a model tester of 0.4.0 (`server_log_fills_replica_volume`). An error in a loop took all free space, and other groups' writes failed.

**Cause.** Nothing limited `SERVER.log` or `SERVER.console`.

**Fix.** Each inspection truncates a file above 64 MiB, and keeps its last 4 MiB beside it.

**Test.** `ProcessDriverTest.truncatesALargeLogAndKeepsItsEnd`.

**Cost.** Older output is lost, as is any that is written during the truncation. Nothing limits the files while the node is down.

A pipe to the node would end with the node, which servers outlive. Punching holes would leave a file that starts with gigabytes of zeroes.
