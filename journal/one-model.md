# One model for every feature

The simulator has one model of a bucket and one enum of operations. Each seed draws some of fourteen features, and uses them on the same
six names, natively and through S3. The same generator drives the catalog's rules alone.

**Status:** in use. It replaces the simulator's mode for versions, and the checker's own model of those.

## The problem

Most of the 256 bugs before 5bd4df9f were where two features meet. The simulator had no mirror, revocation, quota, access log or restore,
versions ran in a mode of their own, and the rules' model test sent 4 of 30 commands.

## The options

| | For | Against |
|---|---|---|
| Teach the checker every feature | Writes to one name may race | Each feature multiplies its search, and it judges only at the end |
| One exact state for each name | Simple | Expiry and changes of settings happen during a call, so it would have to stop them, and they are what is to be tested |
| **A set of possible states, and one call at a time on each name** | Exact wherever the product must be, and it fails at the first wrong answer | No races between two writes of one name |

A list after each write makes the set small again. A name gets at most six versions, since any subset of them may expire.

For the rules alone, commands could have been built by hand. The catalog's real client makes them instead, on shards in memory. So the driver
needed no change when seven commands became one, and it also tests that client's retries. It sent 29 of the 30 commands that there were then.
A history of the rules takes about 0.3 s of a core, and one of a cluster 10 to 30 s, in the debug build on a busy machine.

## What it found

| Features | The bug |
|---|---|
| An application's key, and versions | A set of a version that had gone was reported as unknown, however often it was sent. |
| S3, retries and versions | A repeated copy of a version that had gone was told that it was a delete marker, with a 400. |
| The mirror, and a lost answer | It stopped for good with "the settings have changed" as it gave its destination a feed. |

Only the first has a test of its own. The second came in 4 of about 60 histories, and the third in one.

Of about 150 further histories of a cluster and 1,100 of the rules, one failed, and that is **open**. In seed 1146 at 9f5027fb, a gateway that had been added
0.8 s before served a read 0.1 s after the token's revocation had succeeded. A revocation tells only the gateways in the map, and this one was probably not there yet.

## Twenty fixes, by lot

Between 195dfb0a and 5bd4df9f, 120 commits changed both a server's source and `journal/bugs`. Python's `random.Random(63).sample` chose twenty
of them, oldest first, before any was tried. The aim was to find fifteen. **It found three.**

Fifteen were taken out by hand, all at once, behind a switch each. What was found was switched off, and the run went on. That was about 60 histories of a
cluster and 340 of the rules, which is too few to call the others invisible.

| | Fixes |
|---|---|
| Found | a7bb4fea (a full shard says so), 11214fbf (no quota stops the log), 5aede656 (a gateway that has missed a revocation stops) |
| Taken out, and not found | f3a6497b, 3b55ad85, 4e45ab26, 7993ac0d, 964ad6e9, 1a42ba55, e7d77e81, fa30183b, df9be499, db04e85e, cb5b5411, 0b6a519e |
| Not tried, since the model cannot reach them | a97e4da9 (hosts' identities), d932f058 (nodes' files), a549cd74 (URLs), bed33565 (a name that is used again), bc1bc437 (undo by time) |

5aede656 showed in one history, in which a gateway was cut off from the root and its peers. That passed once the fix was put back, but also with only that
fix taken out, which is another history.

All three were found by checks that were added after the lot had been read: sieges, quotas of a whole tenant, and full shards. So they are no
blind result. The first version of the model had no check that could have found them.

## Wrong guesses

- **That a model of answers would find most of the servers' bugs.** Few of the twenty gave a wrong answer about a name. About half were a lack of service
  during a particular lasting fault, or a wrong health report. A siege is a start on that kind, but has only one fault.
- **That a recovery keeps every answer.** It gives an object in a bucket without versions a new id, tells a repeated put the new number, and a backup
  has no keys of uploads. None applies a write twice, so the model allows them.
- **That a draw can use any state.** After an expiry a name's numbers are unknown until it is listed. A call that guessed one removed a version that
  the model thought was not there.
