# Limits on replicated state

Each backup stored its group's spec twice. With a spec at the API's limits, 176 backups ended all three replicas with
`OutOfMemoryError` at a heap of 2 GiB, and again at each start.

| Option | Verdict |
|---|---|
| Only limit the bytes of each group | A large group could keep about five backups, and 4,000 groups at any useful limit still exceed the heap. A cluster that already fails would go on failing |
| Keep labels in files of their own | They would need their own replication, rebuild and repair |
| CBOR's string references | They share strings but not structure, which leaves an estimated 100 KB a copy |
| Store equal specs once, and limit each group and each shard | Chosen, and the only one built |

Measured with nodes of 2 GiB:

- The cluster that failed at each start came up with the new build, and its manifest shrank from 422 MiB to 1.7 MiB.
- Of 160 groups with the largest specs, 76 were accepted. All 76 were then split and resynced, and 843 MiB of heap was live on one node.
  Half of these specs had 61,440 short parameters, whose objects take far more than their encoding, so each map entry counts 24 bytes more.

That run also showed that a refused creation left a placement behind, which `--all` selected and which never became protected.
A group at epoch 0 in both regions is now not listed.

A takeover cannot be refused, so no refusal bounds the request table and the history: an estimated 200 KB a group when both are
full. Lowering their sizes for everybody would cost history that nearly every node has room for. They are trimmed by a log entry
when the shard nears its limit.

Two things are not bounded. A follower's shard is not consulted, so the limit relies on balanced placement and equal heaps. And a
region that never becomes standby keeps one number for each of its takeovers.
