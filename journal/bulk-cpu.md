# Five small changes did not lower the CPU of bulk

Gets with no cache still cost about 1.85 times the [bare relay](bare-relay.md), against a target of 1.4. Coded puts cost 1.7 times with their data in memory, and 1.34 in one
run on a disk, against 1.6. None of the changes below showed a gain above the noise, so none was kept.

**Status:** open. [The patch](patches/bulk-cpu.patch) has them all, with a switch for each.

## The profile

| Share of that role's samples | Get: gateway | Get: storage | Put: gateway | Put: storage |
|---|---|---|---|---|
| Encrypting; decrypting | 18%; 8% | 11%; | 16%; 4% | ; 8% |
| Checksums | 7% | 3% | 8% | 3% |
| Our copies | 4% | 1% | 3% | 6% |
| The kernel's copies | 6% | 15% | 5% | 5% |
| Finding pages in the page cache | | 9% | | |
| Waking and switching threads | 8% | 14% | 10% | 18% |

No function of ours has 2%. A gateway takes over twice as long to encrypt a byte as to decrypt it, which suggests that the page has left the core's cache by then.
The relay reuses one cell.

## What was tried

The set-up is that of [the cache](popular-chunks.md#the-figures). These are medians of three alternating rounds, in s/GB. Settings that should not matter moved
a get between 3.15 and 3.31.

| | Get | Put, in memory |
|---|---|---|
| The relay | 1.78 | 3.18 |
| **As it is** | 3.28 | 5.48 |
| A link sends each cell whole, and not a block of each by turns | 3.31 | 5.45 |
| That, and a cell's last frame joins its full batch | 3.46 | 5.02 |
| That first change, and each line of a page is touched before it is encrypted | 3.50 | 5.19 |
| That first change, with larger batches and a longer queue in the kernel | 3.21 | 5.28 |
| That first change, with 4 reads in flight to a node, and not 48 | 3.40 | |

We were sure of the first, since with turns every cell arrives only when all do. On three busy cores it had even seemed to save 12%. The second is
worth another run on puts, on a quiet machine.

What is left to try changes the design: one request for several cells of a piece, and keeping a block on one core from its arrival until it leaves.

**Topic:** Speed. What is above the floor is spread thinly.
