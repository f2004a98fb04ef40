# The first runs on separate machines

[docs/scale.md](../docs/scale.md#on-separate-machines) has the figures. The plan was about 150 machines. Seven could be had, and late,
so the farm ran at three fortieths of its size, and the catalog with one full shard in place of four.

## Which slice to run

A smaller farm can keep each gateway's load or the number of gateways, but not both. We ran each where it fitted. Three machines took a real
gateway's 60 connections and 660 small operations a second, with real links and power cuts. One machine took 40 gateways and 60 storage nodes
at a tenth of the clients. Neither shows what the two do together, and nothing here measures growth.

The network's ceiling was measured with plain TCP in the farm's own pattern, and not link by link, because the tunnels share the cores and so
sending slows receiving. That mattered: with the clients on the servers' machines, and a third of the traffic never leaving them, the ceiling
was 6.6 GB/s. With all of them on a fourth machine it was 0.9.

## What the runs found

**Forty gateways cannot race for one name.** Arithmetic on the workload showed it before any run: [hot-names.md](hot-names.md).

**Repair could fail an upload.** When one machine of three had no power, both of the others were needed for every seal, and 38 attempts failed
with "the chunk is being sealed already". Our reading is that the keeper had seen the chunk on one node and was copying it to the second, as the
writer's own seal arrived there. Its digests leave out chunks by when their *upload* began, which does not hide a slow upload's newest. The
clients tried again, so no call failed. The writer now repeats such a seal after 50 ms (07d237e). The second run had none, but it was
shorter, and no test stages the race.

## Wrong guesses

- We expected the network or the disks to be the limit. It was CPU, at a third of the network's ceiling, with the tunnel taking a seventh of each machine.
- We expected a full shard to show in the p99, through Go's collector walking a heap of 3 GB. On the three machines it did not. On one overloaded machine, just
  after a fill to 1.25 million and with its load average doubled, p99s were four to six times a small shard's; ten minutes later they were 1.2 to 1.4 times.

## Left open

- One slow, lossy link held small operations' p99 at seconds for as long as it lasted. That machine held a third of everything, and a client leaves a
  gateway that is silent but not one that is slow. We did not find out which hop cost most.
- Storage nodes wrote 1.8 times their payload at 313 MB/s, by the kernel's count, and more under lighter loads. Syncing small records is the suspect.
- Receipts outgrow the objects at the farm's rate of overwrites, and collection may not keep up. Both need a run of an hour at full size.
