# Two backups had no second copy after a long history (open)

- **Found by** a model-run `check record --operations --branches`: 30 minutes, 3 groups, 5+5 nodes, 230 node, disk and network faults, and 140 link cuts. It was run once.
- **Symptom.** `SECOND_COPY` was violated for two backups of one group, after about 10 minutes without faults. No other check failed, and all groups were protected.
- **Also seen.** A node's descriptors rose from 401 to 2,199 while hundreds of backups were kept.
- **Not examined, and without a test,** for lack of time. The fault may be in the service or in the checker.
