# A machine with one disk more kept two pieces of a chunk

**Found by** an independent test of the record of requests.

**How it showed.** Three zones had three machines of three disks each, and one disk was removed. The cluster was healthy. After the loss of another zone and then a machine, 19 of 120 objects could not be read.

**Cause.** A machine could keep its fair part of a group, rounded up. With three of its zone's eight disks, that was two pieces.

**Fix.** Each machine keeps one piece, as long as that leaves half of the zone's disks usable. We did not make it a rule without exception: a new machine with one disk beside two with twelve would then make the cluster full at an eighth of its size. Such a zone goes by fair parts as before, and the status now says so.

**Test.** `p1_h_machines_that_differ_by_a_disk_keep_one_piece_each`.

**Cost.** A zone of three machines can use three times its smallest: six disks of eight in that scene.

**Topic:** In the keeper and storage.
