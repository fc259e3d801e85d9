# An NBD connection's TLS key is never renewed (open)

- **Found by** a model tester's reading.
- **Cause.** Netty's BoringSSL binding has no key update. Nodes close their own connections at the limit, but not every NBD client reconnects.
- **Tried: the JDK's engine,** which updates a key after 2^37 bytes. With `jdk.tls.keyLimits` at 2^23, the writes of `nbdcopy` 1.14 and of `qemu-img` 7.2 both lost their connection at the first limit.
  The JDK sent 124 updates and received 2: it appears to repeat its request until the client answers, and GnuTLS 3.7 allows 8 a second. `nbdcopy`'s reads passed the updates. With the default limit, both clients copied 40 MiB correctly.
  A node whose native library does not load uses this engine, and so probably drops such a writer after 128 GiB.
- **It is slower too.** CPU-s per GiB of an NBD server in front of a disk in memory, for `nbdcopy -C1`. The last two of four consecutive rounds, at a load average near 100 on 32 cores:

| | Read | Write | Read, without the optimizing compiler |
|---|---|---|---|
| BoringSSL | 1.49, 1.46 | 1.92, 1.88 | 2.42, 2.22 |
| JDK | 1.90, 1.85 | 2.52, 2.51 | 36.1, 36.1 |

- **Not built: ChaCha20,** which has no such limit. The binding cannot choose TLS 1.3's ciphers, so the port would have to drop to TLS 1.2, and give up the processor's AES instructions.
- **What would work.** A binding of BoringSSL's `SSL_key_update`, for the sending direction only.
- **Test.** `KeyUsageLimitTest.updatesKeyAtTheLimitAndKeepsTheConnection`, which is expected to fail.
