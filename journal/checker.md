# The checker applies plain rules first, and then searches for a linearization

The checker judges a *history*, the record of every call that clients made, against [the
guarantees](../docs/spec/guarantees.md). It applies plain rules first, so that a failure names the
promise that was broken. Only then does it search for a *linearization*, one order of the calls that
explains every answer, with the Porcupine library, on a history that it has first made smaller
without changing the answer.

**Status:** decided in the first version, and still in force. Defects that are planted on purpose
show that it can fail. All times here are from a shared machine with a load of about three times its
cores.

## Rules first, then a search

Porcupine says yes or no. "Not linearizable" does not tell anyone which promise broke, so plain
rules run first: a put that was seen although its body was never finished, a retry with another
answer, a read that is older than something known before it began. Each names its case and two
operations. Only a key that passes them all goes to Porcupine, which catches what they cannot:
conditions, and a delete in doubt that would have had to take effect twice.

## Keys with many writers

Porcupine's time is exponential in the number of operations that overlap, and its memory is
quadratic in their total. A popular key has hundreds that overlap, and a write *in doubt*, whose
client never learned its outcome, overlaps everything after it. We make the problem smaller without
changing its answer:

- Versions put all puts, deletes and successful reads in one order. Of a version's reads only two
  matter: the one that ends first and the one that starts last.
- Operations that observe the same thing ("no object", "the condition failed") can be put in a fixed
  order among themselves. So can writes in doubt. The search then only interleaves seven such
  ordered sequences, or *chains*.
- Porcupine gets a *window* of 512 steps at a time. Half of the order that it finds is kept, and the
  rest is carried over.

The test case was one simulated key with 30,000 events, 100 at once, and one write in 500 in doubt.

| Attempt | Result |
|---|---|
| Chains and windows | No verdict in 100 s |
| The same, allowing 0 writes in doubt to take effect at first, and then one more at a time | No verdict in 15 s |
| **Narrowing each call's interval by the order of versions, dropping refusals that are surely right, and placing a read as soon as it is true** | 0.2 s |

Our wrong guess was that chains would be enough, since they make the search polynomial. In the first
attempt, Porcupine used up every delete in doubt at the first place where it did no harm, because
those start earliest. A later window then needed one, and the search fell back to the whole history.
In the second, each allowance that proved too small cost an exhaustive search, whose polynomial was
still too large.

| History | Time |
|---|---|
| Simulated: 1,000,000 events on one key, 10 or 100 at once, one write in 1,000 in doubt | 25 s, 27 s |
| Real: 440,000 lines on two keys from 404 streams, with two gateways and two catalog members killed | 6 s, with parsing |
| Simulated: 20,000 events on one key, 100 at once, one write in 20 in doubt | No verdict in 60 s |

The last is a limit, and so is this: a fault that only the search can see, more than 50,000 steps
into a key, is reported as "cannot tell", with the operation at which it stopped. Neither is a pass.

Pruning is where a checker goes wrong unseen. So 10,000 small random histories, many of them
spoiled, go both through it and to Porcupine with no pruning at all. The verdicts must agree, and
each verdict must come up in at least a tenth of them.

## Planted defects

Each scenario is staged, and runs once without its defect and once with it.

| Defect | Scenario | Named as |
|---|---|---|
| `no-sync` | Write, and cut all power | P1.f: the record survives, and its bytes cannot be read back |
| `stale-read` | Read, overwrite, read | P4.h |
| `no-receipt` | Resend every put | P3.a |
| `no-checksum` | Flip a bit in a different block of each copy | P4.f |
| `no-fence` | Stall an upload until its first chunk is collected, and let it end | P1.f, as above |
| `old-disk-votes` | Write with one member down; kill the second; start the first, and the third on an old disk | P1.a |

The stale read is a cache that answers by itself. Serializable reads from a deposed leader would be
closer to etcd's own hazard, but a gateway leaves such a member at its first slow request, so a test
of that would pass by luck on a busy machine.

## Two gaps

[A later search](refusing-unknown-parameters.md) found that the checker passed two kinds of bad
history. One was a write reported as failed after one of its attempts had succeeded. The other was a
put in doubt that was then seen with the wrong size. The load generator checks sizes itself, but
other recorders need not. Both are rules now.

**Topic:** Testing and measuring. The rules name the promise that was broken, and the search catches the rest.
