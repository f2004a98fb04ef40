# The keeper keeps moving groups among small, equal disks that have room

**How it showed.** A hundred equal disks of 7.4 GiB were 50 to 60% full of short-lived objects. With no fault, about 20 groups were moving at any
time, and 18 GB moved in five minutes.

**Cause.** A group moves when two nodes' loads differ by a column and a half, of 24. Bytes were over half of a load, so 11% more bytes on one
node than on another was enough. Chance does that to disks which hold under a thousand pieces.

**Not fixed.** We made free room count four times in a load (`a96ad6f0`). By arithmetic, bytes then had to differ by 27% when the disks were
55% full, and a model of the hundred disks made no move. But a disk with few groups could then stay 90% full beside others at 25%, and the test
of a small disk failed 44 times in 90 on a busy machine. So we took it back (`45e89c68`).

A fixed fullness below which bytes do not count is as simple, but every move that it had put off would begin at once as the cluster passed it.
The needless moves cost traffic. A disk of 16 TB has tens of millions of pieces, so chance should matter far less there. We have not measured that.

**Topic:** In the keeper and storage.
