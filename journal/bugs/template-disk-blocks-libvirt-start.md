# A libvirt template with a disk never started

Found by a model tester of 0.4.0 (`template_disk_blocks_libvirt_start`). QEMU refused a second `bootindex` 1.

**Cause.** libvirt gives that index to the template's first disk.

**Fix.** The boot device `hd` becomes `fd`, which takes the position and gives no disk an index. Custody's first disk has index 1 unless the template puts another device first, and the others start at 1,000.

**Test.** `LibvirtTemplateTest.givesNoBootIndexToTheTemplatesDisks`.

**Cost.** None.
