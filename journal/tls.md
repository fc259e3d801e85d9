# TLS and credentials

## Problem

Only the API checked a credential, and nothing was encrypted. A node has eight ports behind three libraries (Netty, Jetty,
ZooKeeper), and all of them had to take new certificates without a restart.

## Where a certificate's rights are stated

| Option | Why not |
|---|---|
| A CA for each purpose | An operator with one corporate CA cannot use it, and a rotation has three times the steps. |
| A list on each node that maps subjects to groups | Adding a hypervisor means editing every node. |
| Subject attributes such as OU | A corporate CA issues those for other purposes too, so unrelated certificates could match. |
| **URI subject alternative names** | Chosen. Nothing matches by accident. Changing a client's groups needs a new certificate. |

Nodes compare no host names, because a link address can belong to a relay. API and NBD clients do.

## Provider for Netty's channels

CPU of the shard threads of a region's three nodes, in seconds per GiB, for `nbdcopy -C1` of 512 MiB of random data through
the primary, with the link cut. Three consecutive runs each, measured on a machine with a load average near 65 on 32 cores.

| | Read (encrypted once) | Write (decrypted three times, encrypted twice) |
|---|---|---|
| No TLS | 1.64, 1.46, 1.26 | 15.1, 11.4, 8.4 |
| BoringSSL | 2.07, 2.05, 1.79 | 15.5, 14.1, 11.8 |
| JDK | 1.91, 2.01, 2.14 | 20.3, 14.5, 15.0 |

One encryption costs about 0.5 CPU-s per GiB, or 0.6 of a core at 10 Gb/s (extrapolated). The write runs were still
warming up, and show only that the JDK is not faster. BoringSSL was chosen: ZooKeeper already brings it, it works on direct
buffers, and it does not depend on the optimizing compiler, which local clusters turn off on small machines. Netty falls
back to the JDK where the native library does not load.

## Reloading

The usual way is a key manager and a trust manager that delegate to the current files. That leaves the context's session
cache alive, and the JDK does not verify a resumed session again, so a retired CA's clients would still get in. Each
reload therefore builds new contexts, and Jetty and ZooKeeper hold a `DelegatingSslContext`. ZooKeeper's own reloading was
not used: it needs key stores, and offers no place for the rule that a member belongs to the region.

## Replies after the client's close_notify

libnbd sends `DISC` and `close_notify` at once, and then waits for its outstanding replies. Netty's BoringSSL engine closes both
directions on that alert, so 64 pipelined writes were applied and none was acknowledged.

| Option | Result |
|---|---|
| The JDK provider on the NBD port | Not built. It is not faster (above), and only TLS 1.3 has half-closure |
| **Withhold the record that follows `DISC` from the engine** | Chosen. 64 of 64 are acknowledged, and it works for TLS 1.2 too. It reads 5 bytes of each record |

`nbdcopy -C1` of 2 GiB of random data through a gateway that holds no replica, with the mirror paused. Three alternating runs,
measured at a load average of 52 to 65 on 32 cores. CPU is that of the gateway's shard threads. No cost is visible.

| | Write, MiB/s | Write, CPU-s/GiB | Read, MiB/s | Read, CPU-s/GiB |
|---|---|---|---|---|
| Before | 172, 249, 242 | 2.10, 1.96, 1.98 | 306, 519, 478 | 1.80, 1.65, 1.61 |
| After | 276, 270, 292 | 1.86, 1.88, 1.88 | 536, 509, 549 | 1.62, 1.59, 1.58 |

## What went wrong

- GnuTLS, in libnbd, refused the first generated keys with "ASN1 parser: Element was not found". The JDK's PKCS #8
  encoding of an EC key omits the optional public key. Java clients had accepted them, so only the test with a real client
  showed it.
- `SslHandler.close` keeps a channel active for up to 3 s while it flushes `close_notify`. The transport assumes that a
  closed channel delivers nothing more, so `ChannelTls` closes the socket at once. This was found by reading, not by a test.
- A refused TCP connection fails the handshake future too, and was first logged as a TLS failure.
- In the first run with the JDK provider the primary's process ended during the second 512 MiB write, and the script deleted
  its log. Fifteen more such writes on two new clusters did not repeat it. The cause is unknown.

## The usage limit of a key

A connection between nodes kept one AES-GCM key for its life, and RFC 8446 advises a new one within 2^24.5 full records, which a 10 Gb/s connection sends in 5 minutes.
Netty's BoringSSL binding has no call for a key update, and ChaCha20, which has no such limit, would give up the processor's AES instructions. So a node closes a connection after sending 350 GiB, and it is
dialed again. With the limit lowered to 200 MB, 840 MB of serial writes had no error, and three of 3,200 took over 0.12 s, the longest 0.25 s (one run, on a shared machine). NBD connections have no limit, because not every client reconnects, and [the JDK's key updates disconnect GnuTLS clients](bugs/nbd-key-is-never-renewed.md).
