# A large download is a few long ranges, and the disk writes behind them

A download of 32 MiB or more into a file, or into Python's `bytes`, is split into up to one range for
each connection. The ranges are of one version, and their checksums are combined and compared with the
object's. The disk is set to work every 8 MiB, so the last sync finds little to do.

**Status:** in force.

## The problem

`cp` of a large object to a disk ran at 700 MB/s. One stream is bound by one task at each hop, and
the disk was idle until the sync before the rename.

## The measurements

`python3 -m bench.compare clients` has these cases. The machine was an otherwise idle AMD EPYC with ext4,
12 vCPUs for the servers and 4 for the client, and one gateway with no cache. The builds took turns
against one cluster, the data was new in each round, and every byte was compared. "Before" is the
client of `ef32bf44`, so it lacks other changes too, such as a quicker start.

| `cp` of 1 GiB, from start to exit | MB/s, each round | Over before |
|---|---|---|
| Before | 656, 713, 778 | 1 |
| Four ranges | 1,264, 1,289, 1,249 | 1.8 |
| Four ranges, and writing behind | 1,943, 1,882, 1,790 | 2.6 |

## The options

- **Ranges of 32 MiB, six at a time,** was the prototype. It balances uneven connections, and writes
  the file nearly in order. But a gateway renews a replaced version only for a request that has lasted
  a while, so a long download made of short requests would fail after the grace time. We rejected it
  on reading that code, and did not time it again.
- **One range for each connection** keeps every promise of a plain download, since each range is one.
  The slowest connection sets the end, and a file system with no sparse files has to fill the gaps with
  zeros first. We measured neither.
- The extra ranges share the allowance of parallel puts, or `cp -r` would ask for more slots than
  its pool has. A download that finds none left is one stream.

## Small files: the folder's sync is shared

Each file had two syncs: its own, and its folder's after the rename. In a profile of 10,000 files of 4 KiB,
42% of the CPU was in `fsync`, half of that in waits for an inode that another thread was writing. Now a file waits for
any sync of its folder that began after its rename. It is still reported only when it is durable.

| Files a second | First in its round | Second | Third |
|---|---|---|---|
| Before | 2,288 | 2,055 | 1,796 |
| A sync of the folder for each | 5,581 | 1,945 | 1,706 |
| Shared | 2,636 | 2,623 | 2,308 |

The medians differ by a third, but the fastest run of all had no sharing, so the gain is not proven. That run was the
first on its file system, and each of the others followed the deletion of 10,000 files. This remains the widest gap:
Rust gets 58,000 such objects a second into memory. One `syncfs` for many files would
also wait for every other program's writes, so we did not try it.

**Topic:** Speed. Short ranges would lose a version that is replaced meanwhile.
