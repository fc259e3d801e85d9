# A libvirt guest could not reconnect after `/tmp` had been cleaned

- **Found by** an independent, model-run test, with `systemd-tmpfiles` and an age of 2 s.
- **Symptom.** Under TLS, a guest that had run for longer than the cleaner's age (10 days by default on RHEL 8) waited for its disks for good after the next restart of its node.
- **Cause.** QEMU reaches the gateway's socket through a symbolic link beside its monitor, in `java.io.tmpdir`. The cleaner spares a socket that is in use, but not a link.
  A `qemu` driver has only the socket there.
- **Fix.** The process that lives as long as the domain holds a `flock` on the directory, which the cleaner then skips. That needs no file in `tmpfiles.d`, and no running node.
- **Tests.** `LibvirtLaunchTest`.
