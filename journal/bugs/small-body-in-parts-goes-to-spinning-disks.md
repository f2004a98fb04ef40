# A small body that arrived in parts went to the spinning disks

If those were full, the put was refused, though the solid-state disks were empty. `keelhaul cp -r` met this with some files of
20 to 250 KB, and a put of 32 KiB that paused halfway met it every time.

**Cause.** Only a chunk that was written whole could choose a group for small objects. An open chunk always counted as large.

**Fix.** An open chunk goes by its request's priority, which follows the declared size. A body that declares none, and
pauses, still goes to the spinning disks: its group is chosen before anybody knows that it is small.

**Topic:** In gateways and the S3 front. An open chunk's class of disk follows the declared size.
