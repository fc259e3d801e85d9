# Native libraries and system calls

zstd-jni and Netty extract their libraries to the temporary directory. On a `noexec` mount zstd failed at the first
compressed chunk and halted each primary in turn, while Netty silently chose NIO and the JDK's TLS. The earlier guess, that a
failed load meant a full directory and would pass, had turned the error at start-up into a warning.

| Option | Verdict |
|---|---|
| Send uncompressed without zstd | The peer still sends compressed chunks |
| Extract into the data directory | It can be `noexec` or full too |
| **Unpack at build time into `lib/native`, and load all three before the node starts** | Chosen. The NIO branch is gone |

ZooKeeper links against Snappy's classes but never loads its libraries, so the archive repacks that jar without them.

The test's first temporary directory was a path that cannot exist. Netty's loader then fails in its static initializer even when
it has nothing to extract, which a `noexec` mount does not cause. The test uses `/proc`.

## System calls

- `syncfs` reports writeback errors only since Linux 5.8. Refusing older kernels would break installations that work, and
  removing the call would slow large folds, so older kernels sync each file.
- Advice applies to one descriptor. Reads of logs and indexes of up to 256 KiB now use the advised one. Longer reads keep the
  channel, because they are sequential and gain from readahead.
