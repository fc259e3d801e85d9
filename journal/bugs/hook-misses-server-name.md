# The libvirt hook missed a server's name on a line of its own

- **Found by** a model tester of 0.4.0, with `hook_skips_multiline_metadata`.
- **Symptom.** The hook exited with 0 and declared nothing, so the migrated guest could not write.
- **Cause.** It matched the element with `sed`, by line and by prefix.
- **Fix.** Python's XML parser finds it by its namespace. Malformed XML, or anything but one valid name, fails the migration.
- **Cost.** Hypervisors need `python3`.
- **Test.** `ServerMoveIT`, whose domain now has line breaks and another prefix.
