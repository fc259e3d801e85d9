# `NO_HOLE` reserves no space (open)

- **Found by** a model that compared the manual with the NBD specification.
- **Symptom.** A write to a range that was zeroed with `NO_HOLE` can get `ENOSPC`.
- **The specification** (`doc/proto.md` of the NBD project) says that the area "MUST be fully provisioned", so that later writes do not fail for lack of space. A server that offers `WRITE_ZEROES` must support the flag.
- **Why no reservation keeps that promise.** Every write takes new space, and snapshots, backups and an absent standby keep the earlier versions. So even a fully written range can get `ENOSPC`, and a reservation would cover only the first write.
- **Rejected.** Refusing the flag: QEMU sets it whenever a guest's zeroing may not unmap, and the guest would get an error. Storing the zeroes: that uses the space sooner, and guarantees nothing. Not offering `WRITE_ZEROES`: clients would write the zeroes as data, with the same result.
- **Test.** `NoHoleTest`, expected to fail. It runs below the NBD server, which drops the flag. `docs/reference/nbd.md` states the deviation.
