# The audits of the promises, up to `ef32bf44`

**The last results of that time are under [The list of promises](#the-list-of-promises),** and [a later audit](audit-of-notes-and-recovery.md) has its own page. The other audits on this page
are of earlier commits, and missed [many bugs](../INDEX.md#bugs) that were found later.

Someone who wrote none of Keelhaul listed its promises from the documents, recorded what clients sent and got back while nodes failed under load,
and checked the record against that list. This was done six times, each time by someone new. The last of these was of `e48af62`,
[under the farm's load](#under-the-farms-load), and the two before it were of [erasure coding](#erasure-coding) and of [the catalog on Raft and RocksDB](#the-catalog-on-raft). Within what is promised, no history showed a violation, through real power cuts of one machine and of all.
**One stall was found, and has since been mended:** [clients stayed with a gateway that is cut off from the cluster](#a-stall-clients-stay-with-a-gateway-that-is-cut-off).

The runs under [Results](#results), and all that follows them, were on `6003a7b`, whose catalog was etcd: no promise was
broken in 21 runs, 9.7 million calls and 1,457 faults. [One more run failed there](#a-run-that-failed-wrong-clocks-shortened-retention), and now passes.

    testing/audit/run --seed=7 --duration=10m     # takes the flags of `make soak`, and needs what it needs

A seventh audit, of `8161ede`, played [a mistaken operator, a rude tenant and a stranger](#misuse).
It found wrong answers and false reports of health after some of an operator's mistakes.

    testing/audit/run misuse                      # every scenario; or name some, as 'tenants.*'

[Two searches](#two-searches) look for more ways to lose a saved object.

    testing/audit/run search                      # some hours; or name some, as 'power_cuts.new_disks.*'

## The list of promises

[The list](../../testing/audit/promise-check/promise-list.md) has 131 promises, the last of them added after `fae68774`, and [its
rig](../../testing/audit/promise-check/README.md) records native, S3, command-line, Python and Go
clients while a cluster of real processes fails. Its author wrote none of the product or of its
fixes.

    testing/audit/run promises --layout coded --restore

**At `bdf9a443`, 35 promises are broken, 95 held as far as they were checked, and one was not
checked.** The runs showed one of the broken ones, 24 more are broken by a known issue or cost, and 10 only inside an exception that
the documents state. That commit had a whole run on `copies` and on `coded`, with 198 faults and 890,606
attempts in all. They lost no saved object that an override had not given up, and no read was stale or corrupt. One fix to the Python library, `69177ee6`, came later.

`81512c21`, a little earlier, had a whole run on all four layouts, with 391 faults and 1,231,875 attempts, and its counts were 39, 91 and 1. One of those four more was 59:
[a completion that had lost to an abort was told of missing parts](../bugs/completion-is-told-of-missing-parts-after-an-abort.md), which is fixed. The others were 7, 11 and 69,
which failed on an overloaded machine, [probably by the rig's own doing](#the-runs). Nothing was changed for them, and they held at `bdf9a443`.

At `9f029958` the counts were 32, 98 and 1, at `9a23ffeb` they were 28, 102 and 1, at `b47d8941` they were 23, 106 and 1, at `3eef05ff` they were 27, 102 and 1, at `3bff815` they
were 26, 88 and 16, and at `0924388` they were 84, 38 and 8. Since `9f029958`, 90 has been mended. Of the four that are new, 29, 53 and 67 rest on limits that were
there before and had not been counted, and 87 is a cost of a fix.

| | Promises | |
|---|---|---|
| Broken in the runs | 131 | [A root on copies from before a move](../bugs/old-copy-forgets-a-move.md) stays held after the override, and `resume-collection` is refused. That is by design, since it lost later puts while it did serve. Both layouts showed it. |
| Broken by a known cost | 85 | A copy onto itself, of a name that is written about ten times a second, can end as `Superseded` after its whole timeout. That is [the cost of undoing no write](../self-copies.md). Seed 70321 showed it once, at `81512c21`. |
| Broken by a known issue | 1, 9 | An old root lets [a gateway that is cut off with replaced storage nodes](../bugs/old-root-misses-a-gateway-cut-off-with-a-storage-node.md) confirm puts which cannot be read, and so does a root that goes back twice. |
| Broken by a known issue | 5, 10, 51, 94, 100 | A shard on old copies gives old answers, or passes for sound, while no storage node that is up has a mark of a lost write (X25). So can one with two old disks (X3, X5). |
| Broken by a known issue | 2, 44, 119 | A Python writer can save half a job's output, if native code in a wrapper hides its exception. |
| Broken by a known issue | 120 | The `BufReader` of `object_store` can mix two versions. |
| Broken by a known issue | 32 to 34 | [An S3 request that no front has read](../bugs/delayed-s3-request-commits-after-a-definite-resend.md) can take effect after its resend was told that there is no bucket. The rig's scenes, with the project's own clients, now hold. |
| Broken by a known issue | 50, 101 | A second restore gives lower versions if the clocks have gone back (X2). |
| Broken by a known issue | 116 | `cluster start` can exit with 0 for a node that another user has started in vain. |
| Broken by a known issue | 86 | A copy or a large upload with a short timeout can fail at a gateway that lacks a shard (85 too), and a client with one connection stays with a slow gateway. |
| Broken by a known issue | 87 | While the root is down, some names of other shards are out of reach if storage nodes in two failure domains are down too. With all of them up, the rig's outage of two minutes held. |
| Broken by a known issue | 70, 75 | Paused uploads can end as `Busy` once a storage node has too many open. A download whose version has gone fails, and so does an upload of over a day (X15, X16). |
| Broken by a known issue | 29 | A full shard keeps the bytes of its abandoned uploads, and a full node on btrfs those of groups that have left it. |
| Broken by a known issue | 93 | A copy that makes no progress outlasts a timeout of under 8 s, and a call of the Go library can outlast its own. |
| Broken inside an exception | 73 | The program, the allocator's slack, and the indexes of a catalog member's store and log are outside its budget (X20). |
| Broken inside an exception | 3, 4, 41, 42, 53, 67 | Keys that are older than `retention`, or whose write a restore has undone, and waits that fast clocks on most members shorten (X1, X2, X10, X11). |
| Broken inside an exception | 8 | Bytes that no peer's credit stands for (X19). |
| Broken inside an exception | 91 | A shard of three with one member dead and one crashed (X22). |
| Broken inside an exception | 95 | Damage that nothing has read yet (X24). |
| Held | 6, 7, 11 to 28, 30, 31, 35 to 40, 43, 45 to 49, 52, 54 to 66, 68, 69, 71, 72, 74, 76 to 84, 88, 90, 92, 96 to 99, 102 to 115, 117, 118, 121 to 130 | No record of that commit showed a violation. That is no proof, and [the rig has limits](../../testing/audit/promise-check/README.md#what-it-does-not-show). |
| Not checked | 89 | Running clients may take 20 minutes to return to a gateway, and no gateway is left alone for so long. |

The table is of that commit, and [the known issues](../../README.md#known-issues) say what is open now.
Those rest on their own tests, which this check did not run. The exceptions were found by
reading, and [the journal](../where-the-documents-promise-less.md) says why each stays.
Each is counted against the promises that it breaks directly, and each promise is counted once. A shard that has lost writes also gives old heads,
lists and feeds (49, 55, 56, 64), a key that is applied again can undo a later write (35), and a version that is issued again can pass a condition (48). Those count as held.

Some promises held only in the part that was tried. The largest object had 40 MB (11, 14, 24), and
two disks were lost at once but not three, and 6+3 was not run at that commit (21). A cursor was refused only after a restore (65), only
Python's transfers were stalled (82), and the report was asked only which node is down (103). The rig
imitates ffmpeg (114). No stored format was changed (128), the token key was rotated only at rest
(104), and `admin restart` was not run (98). That the libraries keep their keys (43) shows only in that
none of their writes took effect twice.

### The runs

All used release builds, but for the Python library in seeds 50101 to 50105, on a machine that was busy with other tests: two at a time on 16 cores, and
from seed 40101 up to four at a time on 32. All but 20101, 20102, 30201, 30202, 30403, 40103, 50284, 70051, 70141, 70201 and 70221 ended with a
restore, and their counts include the second record. From seed 50201 they include the faults that come apart too. The rig was extended after seeds 20102, 30104, 30402,
30403 and 50102, so earlier runs could not show the bugs of later ones. A run of a given length
does not deal every kind of fault. Every run of the whole check is listed.

| Commit | Layout | Seed | Minutes of faults | Faults | Attempts | Broken in the record |
|---|---|---|---|---|---|---|
| `0924388` | `copies` | 20101 | 10 | 62 | 230,488 | 4, 20, 26, 32, 38, 48, 63, 106 to 108 |
| `0924388` | `coded` | 20102 | 10 | 68 | 233,573 | The same, and 34 and 99 |
| `023dab5` | `copies` | 20201 | each kind once | 58 | 292,160 | 3, 4, 9, 20, 26, 32, 38, 63, 94, 106, 107. After the restore, saved puts were lost. |
| `023dab5` | `coded` | 20202 | each kind once | 60 | 278,822 | The same |
| `22a00d6` | `wide` | 20301 | each kind once | 61 | 280,116 | 20, 26, 32, 38, 63, 94. After the restore, saved puts were lost. |
| `22a00d6` | `three` | 20302 | each kind once | 58 | 258,732 | 4, 32, 34, 38, 63, 94. After the restore, saved puts were lost. |
| `333117b` | `copies` | 20401 | 6.5 | 45 | 186,152 | None |
| `333117b` | `coded` | 20402 | 6.5 | 46 | 175,697 | None |
| `333117b` | `wide` | 20403 | 7.5 | 51 | 202,723 | None |
| `333117b` | `three` | 20404 | 7.5 | 48 | 191,298 | None |
| `3bff815` | `copies` | 20501 | 6 | 37 | 176,241 | None |
| `3bff815` | `coded` | 20502 | 6 | 46 | 176,785 | None |
| `7a45d4a7` | `copies` | 30101 | each kind once, but no wrong clock | 58 | 277,764 | None |
| `7a45d4a7` | `coded` | 30102 | each kind once, but no wrong clock | 60 | 254,147 | None |
| `7a45d4a7` | `wide` | 30103 | each kind once, but no wrong clock | 60 | 254,716 | None |
| `7a45d4a7` | `three` | 30104 | each kind once, but no wrong clock | 58 | 283,701 | None |
| `02845fae` | `copies` | 30201 | each kind once | 69 | 305,007 | 2, 4, 9, 32 to 34, 44, 75, 79, 90, 92, 94, 100, 106, 119, 125, by bugs that were then open; 103, by a wrong claim |
| `02845fae` | `coded` | 30202 | each kind once | 70 | 289,730 | The same, but for 103 |
| `1701c7fa` | `copies` | 20601 | 1.5, of five kinds | 21 | 68,366 | 34, by a wrong claim |
| `1701c7fa` | `copies` | 20601 | The same, with that claim replaced | 20 | 63,532 | None |
| `1701c7fa` | `wide` | 30301 | each kind once | 77 | 320,455 | 75, 79, 90, 92, 94, 100, by bugs that were then open |
| `11adff37` | `three` | 30302 | Stopped halfway, for a newer commit | | | Not judged. Its claims showed 92. |
| `3eef05ff` | `copies` | 30401 | each kind once | 75 | 305,021 | 85, 86, 90, 94, 100, by two new bugs |
| `3eef05ff` | `coded` | 30402 | each kind once | 77 | 322,097 | 90, 94, 100, by one of those; 1, 3, 9, 57, by a mistake of the judge |
| `3eef05ff` | `three` | 30403 | six kinds, once | 7 | 28,835 | 33, 34, 75, 79, 125, by three open bugs |
| `c3631985` | `copies` | 40101 | each kind once | 82 | 323,170 | 32 to 34, 85, 86, 94, 100, by four bugs that were then open |
| `c3631985` | `coded` | 40102 | each kind once | 84 | 328,735 | The same |
| `c3631985` | `copies` | 40103 | seven kinds, once | 9 | 26,582 | The same |
| `45b7209f` | `coded` | 40104 | each kind once | 84 | 330,654 | 32 to 34, 94, 100, by two open bugs |
| `b47d8941` | `copies` | 40201 | each kind once | 82 | 289,371 | The same |
| `b47d8941` | `coded` | 40202 | each kind once | 84 | 317,647 | The same |
| `b47d8941` | `wide` | 40203 | each kind once | 84 | 308,355 | The same |
| `b47d8941` | `three` | 40204 | each kind once | 78 | 293,304 | 32 to 34. With one shard, none is taken back in time. |
| `fae68774` | `copies` | 50101 | each kind once | 82 | 311,707 | 32 to 34, 94, 100, by two open bugs |
| `fae68774` | `coded` | 50102 | each kind once | 84 | 305,986 | The same |
| `fae68774` | `wide`, `three` | 50103, 50104 | Stopped after two minutes, to free the machine | | | Not judged |
| `fae68774` | `copies` | 50105 | five kinds, once | 7 | 19,868 | None |
| `9a23ffeb` | `copies` | 50201 | each kind once | 94 | 361,579 | 32 to 34, 85, 86, 131, by three open bugs |
| `9a23ffeb` | `coded` | 50221 | each kind once | 96 | 357,650 | 32 to 34, 131, by two of those; 2, 9, 32, 39, by a mistake of the judge |
| `9a23ffeb` | `wide` | 50241 | each kind once | 96 | 350,038 | 32 to 34, 131 |
| `9a23ffeb` | `three` | 50261 | each kind once | 88 | 313,797 | The same |
| `9a23ffeb` | `copies` | 50284 | 3, of the kind that showed 85 and 86 | 12 | 80,561 | None |
| `9f029958` | `copies` | 60001 | each kind once | 94 | 428,462 | 32 to 34, 131, by two open bugs |
| `9f029958` | `coded` | 60021 | each kind once | 96 | 376,635 | The same |
| `9f029958` | `three` | 60041 | each kind once | 92 | 442,366 | The same |
| `719a9100` | `copies` | 60061 | sixteen kinds, once | 24 | 135,368 | None. The scenes of those two bugs were not among them. |
| `2f2e26ed` | `wide` | 60081 | each kind once | 96 | 360,928 | 32 to 34, 131, by the same two open bugs |
| `e0f12124` | `copies` | 70001 | each kind once | 94 | 282,560 | The same, and 85 and 86, by a new bug |
| `e0f12124` | `coded` | 70021 | each kind once | 96 | 304,043 | The same as 70001, and 7, 11 and 69 in one round |
| `e0f12124` | `coded` | 70051 | four kinds, once, with no restore | 7 | 14,054 | 85, 86, by that bug |
| `7296a6f7` | `wide` | 70101 | each kind once | 100 | 349,768 | 1, 9, 32 to 34, 85, 86, 131, by bugs that were then open; 7, 11 and 69 in one round |
| `7296a6f7` | `three` | 70121 | each kind once | 93 | 308,854 | 1, 5, 9, 32 to 34, 51, 131, by bugs that were then open; 78 once |
| `7296a6f7` | `copies` | 70141 | a source on old copies | 1 | 13,178 | None |
| `1034d709` | `copies` | 70201 | fifteen kinds, once, with no restore | 17 | 74,507 | 131 |
| `1034d709` | `copies` | 70221 | three kinds, once, with no restore | 3 | 22,448 | None |
| `81512c21` | `copies` | 70301, 70381 | each kind once | 98 | 307,688 | 131; 7, 11 and 69 in one round |
| `81512c21` | `coded` | 70321, 70386 | each kind once | 100 | 306,614 | 131; 59 and 85, once each |
| `81512c21` | `wide` | 70341, 70391 | each kind once | 100 | 322,195 | 131; 7, 11 and 69 in one round |
| `81512c21` | `three` | 70361, 70396 | each kind once | 93 | 295,378 | The same |
| `bdf9a443` | `copies` | 70401, 70481 | each kind once | 98 | 452,411 | 131 |
| `bdf9a443` | `coded` | 70421, 70486 | each kind once | 100 | 438,195 | 131 |

The four whole runs of `9a23ffeb` shared 32 cores with a soak and the simulator, at a load average of up to 266. Each
dealt every kind that suits its layout, and nothing was broken after any restore.
So it was in the three of `9f029958`, which ran one at a time on 8 cores of a busy machine. Their Python library was
built at `9a23ffeb`, and its source is the same at both commits.
Seed 60061 tried [the later fix for marks](../bugs/old-shard-passes-if-no-storage-node-has-its-marks.md), with six overrides, old
shards, a full cluster, and gateways that are cut off from storage or from a shard. It used the same Python and Go libraries, which lack the fix for 85 and 86.
Seed 60081 had all the later fixes, in the libraries too, and showed nothing new.

Seeds 70001 and 70021 shared 8 cores with up to three more clusters, at a load average of about 100. In each, one
`cp` failed while a gateway was cut off from a shard other than the root (85, 86). Such a gateway held a call for 8 s, which left
only 2 s of the timeout for another gateway. A new fault gives its calls 5 s, and 15 of 120 then failed with no other load (70051).

In one round of seed 70021, gets took 507 ms beside stalled streams, and 104 ms on another connection (7, 11, 69). The likely cause
is the rig. Its stalled downloads have given credit for 67 MB, which its client must still read from that connection. In a trial on two busy
cores, gets took 83 to 187 ms while those blocks came, against 24 to 52 ms on the other connection, and 2 to 11 ms afterwards, against 1 to 6 ms.
That record does not say whether blocks were still coming. The claim is unchanged, and now says how many came.
At `81512c21` it failed in 8 of the 223 rounds in which some came, five of them beside a fault that excuses it, and in none of the 218 in which none did.

In seed 70121, small gets on a slow link were overtaken by 13 or 14 blocks, where the limit is 12 (78). Other gets at that gateway took 118 ms just then, in which
that link carries 7 blocks. On a cluster with no other load, 100 such gets were overtaken by 2 to 10. So the likely cause is the busy machine. In seed 70101, three
copies failed beside a gateway that lacked a shard, and the first message that any call printed was that no gateway answered. Their cause was not traced.

Where a row has two seeds, the second dealt the four newest faults beside the first, to save time. The runs of `81512c21` shared 16 cores, at a load average of up to 330.

Seed 20601 has `--faults wrong-clock,cut-off,full-disk,one-failed-thread-at-each-start,remove-a-log-while-it-runs`.
At `2628047` it gave no verdict, since [a gateway whose clock was behind refused writes after the
restore](../bugs/slow-gateway-refuses-writes-after-a-restore.md). It also showed that a member
whose log is removed can be refilled between two reports, which the claim now accepts.
[The journal](../changing-fault-tests.md) has the two wrong claims above, and the judge's
mistake in 30402. A run that stays unhealthy leaves out its last scenes, as 30401 and 30402 did.

The judge was also wrong in seed 20202. It called a copy onto itself a lost write, because the
version before came from a cancelled copy whose bytes nobody had been told. It now compares their
sizes in that case. Someone else has checked that change, and the same record then showed nothing
under promise 58.

In seed 50221 it said that a put with a reused key had taken effect, since a version of that size was in the
feed. But it was there 10 s before the put began. A copy with no key, whose source had that size, had timed
out just then. The judge now [allows for that](../changing-fault-tests.md), and the same record then showed only 32 to 34.

### The rig can fail

Each of these was added to the rig, and run against the program of `0924388`. Most had shorter waits
for health and for the last reads, and those that had shown their bug were not always waited for to
their end.

| Fault or request | What it showed there |
|---|---|
| One failed read, lookup or thread at each start | Each of the three left a shard waiting for an operator (90). |
| A restore that a gateway sleeps through, and a disk from before it | Thousands of saved puts were lost (1, 5). |
| A disk from before its shard was added again | Stale reads, and objects that could not be read (1, 5, 84). |
| An old machine with two members of five | Saved puts were lost, and retries applied twice (1, 3). That topology is now refused. |
| Three disks replaced through a power cut, or while no keeper reaches them | `apply` succeeded, and objects were lost (1, 28). This showed with three machines. With five, earlier forms of both faults showed nothing. |
| Small files cut short in turn; a log that is removed | Objects were lost (1, 28); the report stayed healthy (94, 99). |
| Two members cut apart; gateways cut from storage | The report stayed healthy (95, 94). |
| Answers cut off for longer than the timeout | Resends of saved writes were called failures (33, 34). |
| Keys on S3's other writes, and at another kind of front; malformed rules | Repeats took effect (3, 106); rules were misread (67, 113). |
| A Python job that raises in an `ExitStack`; a Go source that shrinks | Both were saved (119). |
| Strangers at the ports and at a front | They took 128 MiB, where the flood stops, and up to 748 MiB (73, 112, 126). |
| A revoked URL; the owner's revoked token through S3 | Both still worked (129, 125). |

These were added too, and have never been seen to fail: wrong credentials, the revocation of an
ordinary token, rotation, unsigned requests, copies that are based on a version, changes of the
policy, removed chunk files, a slow link, two disks lost at once, and a shard that goes back in
time. One of the short runs on `0924388`, on a machine that was three times overloaded, also had a
round in which gets took 70 ms beside stalled streams and 6 ms on another connection (7). Its cause
was not found, and no later run has shown it.

The later additions were run against `7a45d4a7`, as it was (seeds 30151 and 30154) and with harm done to it
from outside (30152 and 30153).

| Program | What the rig showed |
|---|---|
| As it was | Nine of the ten bugs that were then open (2, 4, 32 to 34, 44, 51, 75, 79, 92, 94, 100, 106, 115, 119, 120, 125), and a key that applied twice across a restore (3, 101). The tenth, a member's memory (73), showed in 30152, by 1 MiB. |
| A member that cannot see that its log has gone | 94, 99. So the claim that accepts a refill can still fail. |
| Syncs that do nothing, in the commands and in `keelhaul serve` | 31, 115, 117 |
| An `mv` that removes blindly; a `sync` that deletes first | 117, 118 |
| A late collector; an early rule; wrong timeouts; a report with every node up | 29, 67, 93, 103 |
| Every disk hung; no `TCP_NOTSENT_LOWAT`; an encoder that the front does not know | 76, 78, 114 |

The new claims of 22, 65, 82, 87, 88, 110, 112 and 121 have never been seen to fail. Nor have those of
a chosen key that outlives its bucket, or of a call that gave up at a paused gateway. The scenes of a
`resume-collection` that timed out, and of copies while a gateway lacks a shard, failed at `c3631985`,
before their fixes.

### Overrides

Twelve faults [come apart](../../testing/audit/promise-check/overrides.py), each on a new cluster. Ten were
first run alone, at `fae68774`: on `copies` (seeds 50110 and 50115), `coded` (50111), and some on `three`
(50112 to 50114). The figures are of puts that began after the override, were confirmed, and could not be read.

| Fault | At `fae68774` |
|---|---|
| An override of the root loses a shard's addition | 12, 14 and 41 were lost (1, 5, 9, 51). With two shards before it, some names were never served again (131). |
| An override of another shard loses a move of keys | 37 and 36 were lost, and some names were never served again (1, 5, 9, 51, 131). |
| An override of the root loses an earlier override | 16 and 22 were lost (1, 5, 9, 51). |
| An override of the root loses a bucket | In two runs of three on `three`, one put that was under way as the cut ended was lost (1, 5, 9, 51). None was in three runs with two shards. |
| An override of the root under load; one followed by a crash of all its members; one of another shard | Held |
| A commit that is held up until every disk has been emptied, at a listed gateway and at a removed one | Held. The removed gateway's put ended as unknown, and did not commit. |
| Damage after a member's scrub has been stalled | Held |

The faults of the last three rows have never been seen to fail, and were not run on a program from before their fixes.

These later runs used debug builds.

| Program | Seeds | Outcome |
|---|---|---|
| `466a294f`, with [the fix for moves](../bugs/cut-off-gateway-writes-to-a-lost-shard.md) | 50116 to 50119 | Keys no longer move while a member is down, so the first two held. So did four overrides in the middle of a move, a new fault that has never been seen to fail. The lost bucket and the lost override each still lost one put that was under way as the cut ended, and two gets of that moment denied saved objects. |
| The same | 50120 | An override on [copies from before a shard was added](../bugs/old-copy-forgets-a-move.md) lost 37 later puts, and some names were never served again (1, 9, 131). |
| `fae68774`, with the fix that sends a request only in the era of its bucket | 50121 to 50129 | The lost bucket held nine times. Without that fix it had failed in three runs of seven. |
| `d9cda3bd`, which has the fix for moves, with that fix too | 50130 on `wide`, 50131 on `three` | All twelve ran, but for the two that `three` has no second shard for. Only the copies from before a shard failed, and lost 24 and 76 later puts (1, 5, 9, 51, 131). |

At `9a23ffeb`, in the four whole runs, only the copies from before a shard failed, as they did alone in seed 50281. The
root stayed held, so nothing could be read or saved (131), but no answer was wrong. That scene was left as it is.
A copy of it that goes on with `resume-collection --forget-moves` was run twice, and lost no later put. On `three` (50282) the cluster
then became healthy. On `copies` (50283), where keys had also moved from shard 1, that shard's keys stayed out
of reach, as [the manual](../../docs/operate/catalog.md#the-override) warns.

At `9f029958` the same scene failed in the same way in all three runs, and the others held. The two that are meant to lose a shard
and a move [no longer lose either](../changing-fault-tests.md#later-changes), since no keys move while a member is down.

Three more faults were added after `e0f12124`, and first run alone against it.

| Fault | Seeds | At `e0f12124` |
|---|---|---|
| The root and all storage nodes but one come back on copies from before a shard was added. That one is cut off with a gateway. | 70041 on `copies`, 70044 on `coded`, 70047 on `three` | 22, 17 and 46 later puts could not be read (1, 9). On `three`, gets said that they did not exist (5, 51). `resume-collection` was refused (131). |
| The source of a move is overridden on copies from before it | 70042 on `copies`, 70045 on `coded` | 23 of 123 and 17 of 102 older objects stayed out of reach (131). No answer was wrong. |
| The root has no majority for two minutes, while each gateway deletes, puts and gets the names of another shard | 70043 on `copies`, 70045 on `coded` | Held (87). Until then that promise was judged only in the first seconds of an outage, and the root's only where it was the one shard. This fault has never been seen to fail. |

At `81512c21`, the first lost no later put on any layout, though the old root still ended up held (131). The other two held on all three layouts that have a second shard.

## What is promised

**History** means that the checker judged it on every recorded call. **Tests** means that a history cannot show it, or that these loads did
not reach it: it rests on the tests in [guarantees.md](../../docs/spec/guarantees.md) alone.

| Promise | Stated in | Checked by |
|---|---|---|
| What was saved reads back exactly, after kills, power cuts, and one lost, old or damaged disk at a time | P1.a to c | History, with a read-back of every name, and another after a power cut of every node |
| An upload that outlives `abandon_after`, or its fence, fails or is whole | P1.d | History, with `abandon_after`, `retry_window` and `grace` at 3 s, wrong clocks and range moves |
| A full disk or a failed sync never gives a false success | P1.e | History |
| With one node down, 99.9% of calls are answered | P1.f | History |
| No size is special | P1.g | History, about 0, 16 KiB, 256 KiB, 5 MiB and 32 MiB. Past 4 GiB: tests |
| No partial or mixed object; what failed or was aborted is never seen | P2.a to e, O-12, O-14, O-22 | History |
| Abandoned and replaced bytes are freed, whichever keeper leads | P2.f | [The soak](../../docs/testing/fault-suite.md#creep), and tests. The history shows that nothing live was taken |
| A resend has no effect, and gets the first result | P3.a to e, h, O-17 | History, through range moves too |
| A library's key is good for `retry_window`, and longer in a slow upload. Later it is refused, and never applied twice. An application's key lasts for `retention` | P3.g, O-18 | History, with windows of 3 to 90 s. The end of `retention`: tests |
| A key with another request is refused | P3.f | Tests |
| Writes that one gateway commits for another obey all of this | P2.e, P3.c | History, with eight gateways on two names |
| Each name is linearizable, and versions only rise; conditions hold at the commit; a list shows every earlier write | P4.a to c, h, O-23, O-24, O-48 | History, with wrong clocks |
| A download has one version, and only verified bytes, and is never silently short | P4.d, f, g | History. Pinned versions (P4.e): tests |
| A copy outlives its source; a multipart object is exactly its chosen parts | O-44, O-60 on | History |
| The S3 front rides through a lost gateway, and honours `Idempotency-Key` and `If-None-Match` | [s3.md](../../docs/guide/s3.md) | History. Its signatures, and what it refuses: tests |
| The Go and Python clients keep all of this, and threads can share a client | their READMEs | History |
| A node with an old or empty disk catches up with no operator; nodes and shards come and go under load | P1.b, [deployment.md](../../docs/operate/deployment.md) | The suite's own checks, and the history |
| Stalled streams and stuck nodes hold back no others; memory stays within the budget; storms pass | P5, P6 | Tests. The history shows that calls are still answered, and rightly, with 6,144 busy streams on gateways of 48 MiB |
| Under overload, tenants take turns | [ARCHITECTURE.md](../../ARCHITECTURE.md), S-7 | Tests and [a drill](../replaced/round-robin-tenants.md). In seed 104202, two equal tenants' work differed by under 1% |
| Memory, descriptors, disk use and p99 do not creep | [fault-suite.md](../../docs/testing/fault-suite.md#creep) | The soak |
| Slow leaders hand over; tokens, quotas, expiry rules, backup and restore; the threat model | [runbooks.md](../../docs/operate/runbooks.md), [SECURITY.md](../../SECURITY.md) | Tests |

## The method

Several loads run at once, each on a bucket of its own. All but the last two are in `bench/workloads/`.

| Load | What it leans on |
|---|---|
| `audit`, `rivals`, `contention` | Fights over a few names, sizes about the boundaries, and late resends |
| `mixed` | Objects of several chunks |
| `expiry`, `slow` | Resends and uploads on either side of `retry_window` |
| `abandon` (new) | Uploads that wake before, as and after their chunks are collected and their fences purged |
| `crowd` (new) | 3,072 streams that never rest, beside some that stall |
| `testing/audit/neighbour` (new) | The same again, as a second tenant |
| `testing/audit/record` | The Python client, the Go client, and boto3 through `keelhaul s3`: puts, streams, copies, multipart uploads, deletes and resends |

All but the recorder use the Rust client. S3 tells no versions, so each of its names has one writer, which numbers its writes and settles each; all
clients read those names. The Go and Python libraries do not show their attempts, so the recorder has one line for each call.

**On one machine** of 8 cores, [the fault suite](../../docs/testing/fault-suite.md) deals the faults, to 2 gateways, 4 storage nodes, 2 shards and 2 keepers.
**On separate machines,** four virtual servers of 4 cores held 4 gateways and the same other nodes, and a fifth ran the loads. A power cut there is done from
outside: it ends all of a machine's nodes, and its file system loses what was not synced. Those runs and `crowd` used release builds, and the rest debug builds.

The method can fail. With the check of the fences' horizon taken out, `abandon` alone lost 13 saved objects in 50 s (seed 104003), and with it back, none.
Earlier, the recorder caught the planted defects `no-receipt` and `stale-read`, and with `no-sync` one real power cut left no storage node able to start.

## Misuse

The other audits on this page tried failing machines and polite clients. This one tried people. Its
auditor worked from the documents alone, and checked `8161ede`, in a release build, with seed 211.

### Promises that the list above lacks

| Promise | Stated in | Scenarios |
|---|---|---|
| A healthy report means that everything saved can be read, and that one failure domain may be wiped. `lost_objects` names what cannot be read, and nothing else | P1.h, [deployment.md](../../docs/operate/health.md) | All |
| A node refuses the folder of another node or cluster, and a folder that is in use | [deploy/config](../../deploy/config) | `disks.swapped_folders`, `disks.second_processes` |
| Members on the wrong folders cost no chunk, and the override does only what it says | [deployment.md](../../docs/operate/deployment.md), [catalog.md](../../docs/operate/catalog.md) | `disks.create_again_*`, `disks.the_override` |
| A disk that is put back under its node's name brings its objects back, and a dead node can be removed | [runbooks.md](../../docs/operate/runbooks.md) | `disks.*not_mounted`, `disks.*removed*` |
| A change that leaves too few nodes is refused. Any change may be interrupted or repeated, and `apply` returns when all data has moved | [deployment.md](../../docs/operate/deployment.md#growing-and-shrinking) | Most of `changes.*` |
| A restore gives what its table says, and can be undone while collection is held | [runbooks.md](../../docs/operate/runbooks.md#restore) | `changes.restore_*`, `changes.backups_that_fail` |
| A full disk fails writes, leaves reads and deletes working, and is reported | P1.e, [observing.md](../../docs/operate/observing.md) | `changes.*_disks_filled` |
| Bundles are all that a machine needs, and may be copied over the old ones | [deployment.md](../../docs/operate/deployment.md) | `changes.bundles_*` |
| Keys and certificates can be replaced, and the steps cannot be taken out of order | [runbooks.md](../../docs/operate/runbooks.md#rotation) | `keys.*` |
| No cursor, upload id, receipt or lifecycle rule reaches past a token's prefix or tenant | S-4, S-5, P3.f, O-123 | `tenants.reaching_*`, `tenants.lifecycle_rules` |
| Stalled requests of any kind stay within the budgets, and a tenant cannot shut another out | P5.l, S-7 | The rest of `tenants.*` |
| A stranger gets only what is public, at a bounded cost | S-1, S-3, S-8, S-18 | `strangers.*` |
| A feed agrees with its bucket | F.a | Every scenario that ends with a healthy cluster |

### How it is played

Each scenario starts a cluster of its own on loopback, and saves objects of 0 to 1.2 MB through the
Python client, the Go client, the S3 front and the command line in turn. It then makes its mistake
or its attack, in many cases beside a light load. `grace` and `abandon_after` are a few seconds, so
that whatever the keeper would wrongly collect is gone before the check. The rude tenant and the
stranger use `testing/audit/raw.py`, a client that was written from the specification and sends
whatever it is told to.

Afterwards the scenario reads every name back, and compares that with the health report in both
directions: a healthy report needs every read to be right, and no readable object may be called
lost. Where the mistake can be undone, the scenario undoes it. It then requires a healthy cluster,
writes that succeed, and a list and a feed that agree with its record.

A panic or a crash of any node breaks a scenario too.
A scenario ends as `held`, as `BROKEN` with the promise, or as `ERROR` if it could not set its scene.
Its folder under `target/misuse` keeps a `story` of the commands and their answers, every call in
`calls.jsonl`, and the nodes' logs. The two that fill disks mount small file systems in a private
namespace, so they need root.

### What it found

Of 76 scenarios, 57 held and 19 did not. No tenant or stranger read or changed anything that was not
theirs, no node panicked, and no budget of memory was exceeded. A gateway of 64 MiB grew by at most
28 MiB under each of eight kinds of stalled request. This table is of `8161ede`. Run a scenario to
see how it ends now.

| Severity | What happened | Scenario |
|---|---|---|
| Wrong answer | A removed shard was added again on folders from before its drain. The keeper took it, and 4 names were served as they had been before their deletes, under a healthy report. | `changes.removed_nodes_come_back` |
| Loss | The folders of three running catalog members were emptied in turn, each after a healthy report. A restart then lost every object. | `disks.folders_emptied_under_running_members` |
| Loss | The same with only the `.heap` files of three running storage nodes lost 19 of 48. | `disks.large_files_deleted_under_running_nodes` |
| False health | A shard other than the root was made anew, or was given three new members at once, which `apply` accepted. Half of the objects were unreadable under a healthy report. Undoing the mistake brought them back. | `disks.create_again_on_a_whole_shard`, `changes.shard_moved_to_new_machines_at_once` |
| False health | After a restore, the runbook's way back to `data.old` left storage nodes at epochs that the old map never reaches. Some writes failed, repair failed for good, and in one of two runs a saved object was unreadable. In the other, the report was healthy. | `changes.restore_regretted` |
| Stuck | Two dead storage nodes could not be removed. The groups that had both never finished moving, so the cluster stayed unhealthy. With three dead, the unreadable objects were not named. Empty nodes under their names ended the wait. | `disks.*_dead_*removed`, `changes.restore_of_a_backup_from_before_growth` |
| False health | With the catalog's disks full, every put failed, and the report had no problem or warning. | `changes.catalog_disks_filled` |
| Isolation | One tenant's 1,600 lifecycle rules of 1 ms made the keeper send an idle catalog 17,700 queries a second. | `tenants.lifecycle_rules` |
| Isolation | One tenant's flood of changes to its rules made another's change time out. | `tenants.rules_that_keep_changing` |
| Isolation | Idle connections to the metrics port used up a node's descriptors, whose limit had been lowered to 1,024. Storage nodes then called their disks failing. | `strangers.idle_connections_for_metrics` |
| Minor | A storage node took a catalog member's folder for a new disk. | `disks.swapped_folders` |
| Minor | `cluster` commands that ran at once left a node down, or a removal unfinished. | `changes.commands_at_once`, `changes.shrinking_a_coded_cluster` |
| Minor | `machine up --create` could not add a shard's member beside an existing one, and `machine down` left a removed node running. | `changes.bundles_grow_by_a_shard`, `changes.bundles_lose_a_node` |

Two of the scenarios that held show a loss that is outside the promises. When all of a shard's members
ran on an old copy of their folders, the sweep took newer objects' chunks for orphans. With the real
folders back, 21 and 31 of 96 objects were lost, and the report said so (`disks.old_copy_of_*`).

These have since been mended, and each scenario above now holds. The journal has the rules that came of them:
[health by observation](../health-by-observation.md), [removed files](../removed-files.md),
[fixed shards](../fixed-shards.md), [watermarks](../replaced/watermarks.md) and
[giving up dead nodes](../giving-up-dead-nodes.md).

This audit did not cover separate machines, power cuts, heavy load, the Debian package under systemd,
or 6+3 coding. One write is under way at a time, so its record cannot show a fault of concurrency.

## Two searches

Reviews of `0924388` found that one failed system call could destroy sound files, and that a power
cut in the middle of a change could lose what the change was moving. These searches try every case
of those two kinds. They are run and judged like [the scenarios of misuse](#how-it-is-played), and
CI does not run them. `--list` names their scenarios.

**`failed_calls`** starts real nodes under a seccomp filter, which sees every call on their data
folders and every start of a thread. It plays an episode once to learn its calls, and then once more
for each of them, which then fails (`.error`) or is the moment at which the node is killed (`.kill`).
The episodes are the start of a catalog member, a storage node and `keelhaul serve`; a member's
reopening after a failed sync; and a refill, at its source too. In a start or a reopening all three
nodes meet the same fault, so that none can cover for another. Every object must then read back, and
no sound file may count as damaged. The `story` also notes each node that panicked, stopped or needed a restart.
Of calls that are alike, such as the reads of one file, it tries the first three, the last three and
one between them, unless `AUDIT_ALIKE` gives another number. `AUDIT_CALLS` chooses calls by a regular
expression.

**`power_cuts`** follows each procedure that removes or moves a node, on bundles for several machines
and with the `cluster` commands. Those include dead disks and machines, disks that are carried to other
machines, a coded cluster, and a restore onto new machines. It kills every node after one step, starts them as the documents say,
and goes on. If the last command succeeds, it wipes every disk that the topology has left out or
drained. Every object must then read back, and again after one more cut. The cuts kill processes, and
so lose no unsynced writes: [the fault suite](../../docs/testing/fault-suite.md) does that.

On `0924388`, the first search found two more calls that cost a whole shard, and the second found that
[neither `machine up` nor `cluster up`](../bugs/power-cut-gives-up-live-nodes.md) started a
node that was still draining. They were run again as the fixes landed, and so on several commits. All
105 scenarios of `power_cuts` held. No object was lost in these of `failed_calls`, with `AUDIT_ALIKE` at 2 or 1:

| | Calls that failed | Calls at which it was killed |
|---|---|---|
| `keelhaul serve`: start, and reopening | 213, 163 | 212 in a start |
| A member: start, reopening, refill, and source of a refill | 262, 276, 331, 165 | 337 in a refill |
| A storage node: start, and refill | 72, 64 | 54, 61 |

The other `.kill` scenarios [were run later](#the-latest-runs). About one failed call in sixty still ended the process,
nearly always a thread that the runtime or RocksDB could not start. Those are
[now tried again](../bugs/one-failed-thread-ends-a-node.md).

## The latest runs

They shared a machine of 32 cores with other tests, at a load of 50 to 240. None lost an object or
gave a wrong answer. *Merged* is `ddf675a8` with the catalog's and the keeper's fixes that followed it,
as they stood just before they were committed. The scenarios had seed 77, and `AUDIT_ALIKE` was 1.

| Run | Commit | Outcome |
|---|---|---|
| The soak, for 30 minutes, with seed 77101 | `7a45d4a7` | 190 faults, all 928,607 calls answered, no violation, and no creep |
| The soak, for 30 minutes, with seed 79102, on a busy machine | `b47d8941` | 250 faults, 898,814 of 899,331 calls answered, no violation, and no creep. The other 517 were puts that had not ended 10 s after their round. |
| The soak, with seed 89102, beside four runs of the check of the promises, at a load of about 200 | `9a23ffeb` | **It failed** after four minutes, with no violation. `cluster add` gave up when one request for the status timed out, while groups were moving slowly. That [has been fixed](../bugs/change-gives-up-on-one-late-status.md). |
| The same again, for 30 minutes. The load was about 250 for the first half. | `9a23ffeb` | **It failed,** with no violation in 251 faults: 931,303 of 935,283 calls were answered, which is under the 99.9% that it asks for. The others were writes that had not ended 10 s after their round, all in the first five rounds. The other 22 answered every call. We put both failures down to the lack of CPU, and creep was not judged. |
| The same seed after the later fixes, for 30 minutes, on 24 cores of its own | `2f2e26ed` | 360 faults, all 1,009,749 calls answered, no violation, and no creep. Both the code and the load had changed, so it does not show which made the difference. |
| `power_cuts` | `7a45d4a7` | All 169 scenarios held, of which 64 are new. |
| `misuse` | `7a45d4a7` | 75 of 76 held. `disks.swapped_folders` found [a wrong exit code](../bugs/start-succeeds-for-a-node-that-refuses-its-folder.md), and holds since that was mended. |
| `failed_calls`: the four `.kill` scenarios that had never been run | `7a45d4a7` | They held, through 619 kills. 285 more calls were not met again. |
| `failed_calls`: a storage node | `1f4478f1` | All four held, through 129 failed calls and 116 kills. Two failed threads ended a node. |
| `failed_calls`: `.error` of `keelhaul serve` | Merged | Both held, through 220 failed calls. Two [stopped it](../bugs/one-failed-mkdir-stops-serve.md). |
| `failed_calls`: the other six | Merged | Stopped for lack of time, after a fifth to two fifths of their calls. **Once, a member stayed down** (below). |
| 49 of the 73 mutants: those that had changed, the planted defects, and all of a shard | `7a45d4a7`, `e1efd39a` | One went unnoticed, since it [no longer changed anything](../changing-fault-tests.md#later-changes). It was rewritten, and is noticed. |
| 1,000 seeds of a cluster, from 77000000 | Merged | No history failed, in 502,834 faults. |
| 3,000 seeds of a cluster, from 89000000 | `9a23ffeb` | No history failed, in 1,582,204 faults and 70.7 simulated hours. |
| 1,000 seeds of a cluster, from 99000000 | `bdf9a443` | **14 failed,** in 515,537 faults, all because [a delete needs a storage node](../bugs/delete-needs-a-storage-node.md), and their only one was down or slow. None lost an object or gave a wrong answer. |
| 10,000 seeds of a shard, from 77000000 | `508a2025` | No history failed. |

In `catalog_reopening.error`, a leader whose sync had failed never opened its files again, until it was
restarted after 46 s. The other two members served. Over 250 more such episodes did not repeat it. By reading, a
request that reaches a member just as its run ends can wait for ever, and so keep the files open. That
has been mended, in `59db3645`, but that it was the cause is not proven.

## A sick storage node under load

One storage node is made sick while a client saves objects without a break, and no operator helps.
The cluster has just enough other nodes for a whole group, and `dead_after` is 3 s. Every write must
succeed, the report must name the node, and every chunk must become whole while the load goes on. If
another node drains meanwhile, its drain must end. Then the keepers are stopped, two disks and the
drained one are taken away, and every object must read back. The scenario is
`testing/system/faults/sick_under_load.rs`. `make test` runs half of its cases, and this runs all:

    cargo test --test faults sick_under_load -- --include-ignored

| The node | Copies | Copies, and a drain | 4+2 | 4+2, and a drain | How it is named |
|---|---|---|---|---|---|
| Its disk hangs | Held | Held | Held | Held | `its disk is failing` |
| Its disk is read-only | Held | Held | Held | Held | `its disk is failing` |
| Its disk is full | Held | Held | Held | Held | `its disk is full` |
| It is cut off from its peers, and has an empty disk to refill | Held | Held | Held | Held | `cannot_copy` |

All 16 held the first time. In a second run, three of the last row did not end their moves in time,
which [was a bug](../bugs/failed-write-holds-up-a-move.md), and has been mended. A node that is cut off from its peers is named only
once it has something to copy. Coding as 6+3 was not tried.

## Under the farm's load

**The whole farm ran through twelve faults on 192 virtual machines, and no history had a violation.**
It had 600 clients, 40 gateways, 100 storage nodes with 6+3 coding, and 8 shards, and it moved
7.0 GB/s for 206 s, on `e48af62`. [Scale](scale.md#faults) lists the faults, and the time to
recover from each, which missed its aim three times. Three smaller loads ran beside the farm's, on
two of its client machines. The checker judged P1 to P4 and the feeds' promises.

| Load | Calls answered | Reads judged with no clock | Read back: found, and absent |
|---|---|---|---|
| The farm | All 8,360,950 | 158,614 | 407,543 and 1,469 |
| `audit` | All 57,330 | 4,613 | 471 and 97 |
| `feed` | All 22,995 | 3,374 | 1,759 and 11 |
| `large` | 11,707 of 11,708 | 978 | 555 and 5 |

- **The one call that failed** was a slow get that had run for 41 s when it found that its version had
  been collected. That is a stated limit: a replaced version is kept only for `grace`, which was 20 s
  in this run.
- **Every name was read back after a last power cut of all servers,** and no read failed or was
  wrong. There was no read-back before that cut.
- **The client machines' clocks were known to within 121 ms of each other,** so a read that was stale
  by less could pass. The reads in the third column need no clock, because the reader had word of
  the put from its writer.
- **No machine was replaced by a new one.** A storage machine lost power and returned with an empty
  disk.

Two rehearsals came first, on `97c0af3` and `ef92b05`, with 45 clients, 3 gateways and 7 storage
nodes. They had no violation, and all of their 928,941 and 946,943 calls were answered. Between
them, they also replaced a storage machine by a new one, cut a gateway off from storage alone and
from the catalog's answers alone, and read everything back both before and after a power cut.
[The journal](../the-large-run.md#the-rehearsal) has their figures, and the three bugs that
they found, which are mended.

## Erasure coding

These are the promises about coded objects, from [guarantees.md](../../docs/spec/guarantees.md), [the design](../../docs/design/coding.md) and [deployment.md](../../docs/operate/deployment.md). The runs are on `3153686` unless they say otherwise, and each was made once.

| Promise | Stated in | Outcome |
|---|---|---|
| A coded object that was saved survives a power cut of any or all machines | P1.a | Held |
| When the cluster is healthy, 4+2 survives two lost disks at once, and 6+3 three | P1.b | Held |
| A node with an empty or old disk gets its pieces back with no operator, even if it has since lost its positions | P1.b, P4.g | Held |
| What is saved while a node is down or late later gets all its pieces. A dead node's are rebuilt on others | P1.c | Held. That it has a piece to spare until then: tests |
| A node that dies, is cut off or is slow in the middle of stripes gives no error to an application | P1.f | Held: every call was answered, with two of seven down as well |
| An upload that is collected fails or is whole. A full disk or a failed sync gives no false success | P1.d, e | Held, on one machine |
| No size is special | P1.g | Held, for sizes from 300 KB to 40 MiB, and within a byte of a whole number of stripes |
| Health is true, and names exactly the objects that are lost | P1.h | Held |
| An upload that stalls or is aborted within a stripe leaves the old object or the whole new one | P2, O-93 | Held |
| A resend has no effect, and names are linearizable | P3, P4.a to d | Held |
| Downloads and ranges have only verified bytes, decoded or not. Damage is mended. What is beyond repair gives an error | P4.f, g | Held |
| Repair does not delete the pieces of a lost object, so a disk that is put back restores it | [runbooks.md](../../docs/operate/runbooks.md#lost-objects) | Held |
| Fast uploads are coded by default. A cluster that grows begins to code, and its old chunks stay readable through moves and drains | coding.md, O-92 | Held |
| The format is ISA-L's; wrong parity is found; stalled stripes keep within the budget and hold nobody up | coding.md, P5.g | Tests |

The main load is `bench/workloads/large.toml`: objects of 300 KB to 30 MB, uploaded fast and slowly, with stalls, aborts, overwrites, deletes, resends and ranges.

### Coding on separate machines

Seven virtual servers of 2 cores each held a storage node, and between them 3 gateways, 2 keepers and 2 shards of five, in a release build with a `grace` of 20 s. For 6+3, three of them held a second storage node, as a failure domain of its own.
An eighth ran `large`, `striped`, `audit` and `contention`, which upload about 40 MB/s. By the gateways' metrics 83 to 94% of that was coded. Two uploads of several megabytes a second hardly pause, so faults find stripes under way.

The first four histories end with a read-back of every name, a power cut of all, and another read-back. A file that is never synced lost lines in every one of their cuts.

| Seed | Scheme, and time | Faults under load | Calls answered |
|---|---|---|---|
| 305301 | 4+2, 390 s | Power cuts of one machine, of two, and twice of all. A partition of 18 s, and a disk held to 20 operations a second. An empty disk, an old one, and two emptied at once. 150 flipped bits on each of two disks at once | All 288,841 |
| 305302 | Copies, then 6+3, then 4+2; 300 s | Growth from six nodes to ten, with a cut of one and then of all. A disk put back from before the growth. A machine down for 75 s, so that its groups moved away and back. A drain, with two nodes cut during it. Two disks emptied at once | All 223,927 |
| 305304 | 4+2, 150 s; `0ddab6d` | Cuts of one, of two and of all. Two disks emptied at once. Another cut of all as the load ended | All 111,635 |
| 305306 | 4+2, 180 s; `0ddab6d` | The same, with both cuts of all under load | All 133,768 |
| 305305 | 6+3, 40 s; `0ddab6d` | Three disks emptied at once. One read-back | All 29,275 |

None had a violation. In the first two, no small write of `audit`, and no put of a new name in `large`, waited over 1.5 s, except through cuts of all, where the longest wait was 9.4 s. With 3 GB stored, the cluster was healthy within
about 40 s of one disk's or two disks' being emptied.

**More than the code can bear** (seed 305303, 4+2). Three of the seven disks were emptied at once, under load. The next health report, within a second, was unhealthy, and counted lost chunks within five.
In the end it named 81 of 1,339 objects, and **exactly those 81 failed their read-back.** No read gave a wrong byte, or said that a lost object did not exist. The checker reported those 81 under P1.f, and nothing else, which also shows that the method can fail.
A minute and a half later, one of the three disks was put back. The cluster was healthy within 7 s, and every name read back.

### Coding on one machine

With a debug build, on a machine of 32 cores that other work shared, for two to three minutes each. None had a violation.

| Seed | Storage nodes, and loads | Faults (at a time) | Calls answered |
|---|---|---|---|
| 305101 | Ten; `large`, `contention` | 61 (2) | All 79,022 |
| 305102 | Seven; `large`, `striped`, and `record`, which has the Python and Go clients and S3 | 29 (1) | All 33,075 |
| 305103 | Seven; `large`, `abandon`; [short times](#results) | 45 (3) | 27,747 of 31,524 |
| 305104 | Nine; `large`, `striped`; faults of power and disks only | 28 (1) | All 10,788 |

The calls that got no answer had keys that were too old, or uploads that had been collected, as times of 3 s intend. Growth from six nodes to seven and to ten, and a drain, with no failed call allowed, is now
the test `p1_c_a_cluster_grows_into_each_scheme_and_drains_a_node_under_load`.

### What was noticed, and what is not covered

- **A read of a lost object fails only when the client's retries run out.** The error is `Unavailable`, as for a node that is down, and its text, "it is not sealed here", does not say that the object is lost.
- **`admin apply` returns at once if the storage node that it adds is not running,** since no move is then due. The health report does name the node.
- **Draining one node of ten takes new uploads from 6+3 back to 4+2.** That follows from the table of schemes, but nothing warns of it.
- While a disk is refilled, the health report can take more than 5 s.

Not covered: disks of more than a gigabyte or so, more than eleven storage nodes, and coded objects of more than 40 MiB. The share of the recorder's bytes that was coded was not measured.

## The catalog on Raft

These are the promises that the catalog bears on, from [guarantees.md](../../docs/spec/guarantees.md), [catalog.md](../../docs/operate/catalog.md) and the README. Every run is on `c99c990` unless it says otherwise, and was made once.

| Promise | Stated in | Outcome |
|---|---|---|
| A commit and its receipt survive a power cut of any or all machines | P1.a, P3.e | Held |
| What failed is never seen, and what is unknown takes effect whole or not at all | P2.a, b, e | Held |
| A resend has no effect and gets the first result, across a failover, a power cut and a move | P3.a to e, h | Held |
| No wall clock shortens `retention` | P3.g | Held, in seed 104116 |
| Names are linearizable, and conditions hold at the commit. A leader that is cut off gives no old answer | P4.a to c, h | Held |
| A member with an empty or old disk catches up with no operator. A shard of five bears two empty disks | P1.b, catalog.md | Held |
| A member notices damage and failed syncs | P1.e, P4.f | Held, on one machine |
| After all lose power, a shard of five serves though one member stays down | catalog.md | Held |
| A leader that dies is replaced after `election_timeout`, and with one machine down 99.9% of reads succeed | P1.f, catalog.md | Held: every call was answered |
| Shards are added and removed under load | [deployment.md](../../docs/operate/deployment.md#growing-and-shrinking) | Held |
| The cluster is not healthy while a member is down. A shard that has lost most disks waits, and says why | P1.h, catalog.md | Seen once each |
| Being cut off costs time, and never a right answer | guarantees.md | Held, but [it could cost all of the time](#a-stall-clients-stay-with-a-gateway-that-is-cut-off) |
| The override, a replaced machine, a full shard, backup and restore, recovery from a burst | catalog.md, P6.d | Tests |

### On separate machines

Six virtual servers of 2 cores held 3 gateways, 6 storage nodes, 2 keepers and 2 shards, with a release build and a `grace` of 20 s. Two more ran `audit`, `rivals`, `contention` and `mixed`, and a load of
900 small writes a second, on 5,000 popular names and on new ones, with deletes, conditions and resends. That is enough for members to flush their stores and trim their logs between faults. It kept the servers' cores 70 to 100% busy.

A power cut is done from outside: it ends a machine's processes, and its file system loses what was not synced. For a cut of all under load, the servers' processes are first stopped together, and the machines are then cut one by one.
In four of those nine cuts, one or two machines stopped 3 to 10 s apart from the rest. Every history ends with a read-back of every name, a cut of all, and another read-back.

| Seed | Members, and time | Power cuts of one, and of all under load | Also | Calls answered |
|---|---|---|---|---|
| 205201 | Five, 7 minutes | 6, 3 | One machine stayed down after a cut of all. An empty disk, an old one, and both leaders cut and emptied together. Two partitions of leaders. A shard added, and removed with a cut of all while it drained | All 1,223,082 |
| 205202 | Three, 6 minutes | 6, 2 | An empty disk and an old one, and both again, in different shards, after a cut of all. Each leader cut off for 20 s. A shard added | All 1,047,237 |
| 205204 | Five, 5 minutes | 3, which sent no resets; 2 | One machine stayed down through three cuts of all, and both read-backs. Two machines cut off for 10 s, and a gateway's for 45 s | 875,016 of 875,112 |
| 205205 | Five, 150 s; a debug build of `0f666b4`, whose log counts its synced writes | 3, 2 | An empty disk and an old one. One machine stayed down after a cut of all | All 444,128 |

No history had a violation, and no read-back failed. The waits below are those of small writes, with the client's retries, as the fifth load saw them.

| Fault | Times | Longest wait of any call |
|---|---|---|
| Power cut of a machine with a leader | 11 | 0.7 to 1.2 s |
| Power cut of two machines, with both leaders | 1 | 0.9 s |
| A leader's machine cut off from everything | 2 | 0.8 and 1.4 s |
| Power cut of all, which were down for 4 to 8 s. In four, one stayed down | 9 | 8.0 to 12.6 s. **Writes were answered again within 2 s of the start,** and the backlog took up to 11 s |
| A member returns with an empty or old disk | 10 machines | Under 1 s, where no other fault hid it. It copied a store, a small one, in 0.1 to 1.6 s |
| A shard is added | 2 | 0.7 s. The change took 2 and 5 s |
| Two machines cut off or stopped, each with a storage node | 3 | About 9 s. In the two that were looked into only puts waited, 4 and 45 of them, we infer for a second copy |
| A gateway's machine cut off from the servers, but not from clients | 2 | **As long as the partition** |

**The method can fail.** A file that is never synced lost lines in all 94 cuts of a machine after which it was looked at. With the members' syncs made to do nothing (seed 205203), one cut of all left all six members with damaged logs,
so that the shards waited for an operator, and the read-back failed. The checker also rejected a history in which one answer had been altered.

### A stall: clients stay with a gateway that is cut off

In seed 205204, one machine could reach no other server for 45 s, while clients could still reach its gateway. The shards went on. The gateway gave no wrong answer, but it
held each request for 8 s or more and then answered `Unavailable`. It also went on answering pings, and a client leaves a gateway only if those are late. So:

- The two clients of `mixed`, whose one connection each led there, **had no call succeed until the partition ended,** though two gateways were well. 92 of their calls failed, after up to 30 s.
- Clients with several connections retried on another, but went on sending new calls there. In the fifth load, 1,656 writes waited over 2 s, and up to 17 s. In `rivals`, 4 puts made every attempt there, and failed.

Neither the 8 s nor the choice by pings was new with this catalog. **This is mended:** a gateway now says that it is cut off, and clients leave it for one that is not (O-79).
In [the fault suite's test of it](../../docs/testing/fault-suite.md#gateways-that-are-cut-off), on one machine, no call fails and small calls wait about 2 s. [On separate machines](../the-large-run.md#the-rehearsal) it is the same.
[The journal](../cut-off-gateways.md) has the design, its limits, and two ways in which the 4 puts could have missed the other gateways. Which it was is not known.

### On one machine

With a debug build, on a machine of 32 cores that other work shared. None had a violation.

| Seed | Loads, and settings | Faults (at a time) | Calls answered |
|---|---|---|---|
| 104116 | [The run that had failed](#a-run-that-failed-wrong-clocks-shortened-retention), with the same command, for ten minutes | 129 (2) | 212,824 of 215,558 |
| 205101 | `audit`, `rivals`, `mixed`, `record`; five members, `--reshard` | 48 (3) | All 164,119 |
| 205102 | `audit`, `rivals`, `contention`; power cuts, pauses and bad disks only | 35 (1) | All 215,397 |

In the first, five faults were wrong clocks, and nine were power cuts of every node. Nearly all of its calls with no answer
were refused because their keys were too old, as a `retry_window` of 3 s intends.

## Results

All on `6003a7b`, with new seeds, for three to ten minutes. Each of these was run once, and passed, but [a later run failed](#a-run-that-failed-wrong-clocks-shortened-retention). "Short times" are `abandon_after`, `retry_window` and
`grace` of 3 s. There many calls are meant to be refused, and with more than one fault at a time any may fail, so no share of answers is required.

| Seed | Loads, and settings | Faults (at a time) | Calls answered |
|---|---|---|---|
| 104101 | `audit`, `mixed`, `record` | 93 (1) | All 213,327 |
| 104102 | The same, `--reshard` | 70 (1) | All 207,859 |
| 104110 | The same | 132 (3) | All 205,097 |
| 104112 | The same; power cuts and bad disks only | 58 (1) | All 209,079 |
| 104105 | `rivals`, `audit`; 8 gateways | 151 (1) | All 273,921 |
| 104115 | `rivals`, `contention`; 8 gateways of one thread | 80 (1) | All 194,957 |
| 104107 | `contention`, `mixed`; failed syncs, beside 45 busy loops | 99 (1) | All 205,441 |
| 104114 | The same, with slow disks and pauses, beside 90 | 28 (1) | All 116,477 |
| 104106 | `slow`, `record`; window 90 s | 149 (2) | All of 71,873 but 525 late resends |
| 104103 | `abandon`, `expiry`, `record`; short times, `--reshard` | 104 (2) | 220,198 of 234,028 |
| 104111 | `abandon`, `rivals`; short times, 4 gateways, `--reshard` | 140 (2) | 231,945 of 237,125 |
| 104116 | `abandon`, `mixed`, `record`; short times | 59 (2) | 117,041 of 119,050 |
| | `abandon`, `mixed`; short times, and `retention` 20 s | 66 (2) | 94,742 of 96,591 |
| 104108 | `abandon`, `audit`, `mixed`, `record`; `abandon_after` 3 s, window 6 s | 102 (3) | 308,862 of 310,828 |
| 104104 | `crowd`, `neighbour`; gateways of 48 MiB, `grace` 5 s | 24 (1) | All of 1,123,654 but 37 downloads that outlasted `grace` |
| 104109 | The same, with `grace` 20 s | 39 (1) | 1,489,218 of 1,489,634 |
| 104113 | The same and `record`; 96 MiB | 15 (2) | All 1,708,145 |

On separate machines, with every name read back, and again after a power cut of all four:

| Seed | Loads, and settings | Power cuts of one, and of all | Other faults | Calls answered |
|---|---|---|---|---|
| 104201 | `audit`, `mixed`, `rivals`, `slow`, `record`; window 90 s | 7, 2 | 13 partitions, pauses and slow disks | All of 224,410 but 253 late resends |
| 104202 | `crowd`, `neighbour`, `record`; 48 MiB | 4, 1 | One of each of those | 2,208,781 of 2,209,381 |
| 104203 | `abandon`, `expiry`, `record`; short times | 7, 3 | 2 pauses of 16 s, 2 jumps of a clock | 96,025 of 103,372 |
| 104204 | `audit`, `mixed`, `rivals`, `record`; window 90 s | 4, each of which also emptied the disk | One clock 20 s ahead, and one behind | All 145,178 |

The counts leave out `keelhaul bench --s3`, which the recorder runs beside itself, and of which only wrong answers fail a run.

### A run that failed: wrong clocks shortened `retention`

Seed 104116 was first run with both the recorder and a `retention` of 20 s, and the checker found 115 violations in the recorder's first round. That was the auditor's
mistake. The recorder chooses its own keys, and resends them up to a minute later, but such a key [counts as new](../../docs/spec/guarantees.md#p3-at-most-once-with-the-original-result) after `retention`, which the checker does not know.
The youngest resend that got another result was 20.5 s old. With each name's history cut at its first resend of 20 s or more, it passed. The two rows of that seed
above replaced that run, each with one of those two.

A second reader found them less strict, since neither asks that an application's key lasts while the purge runs. So the recorder can now hold its resends to an age, and the seed was run with both again:

    AUDIT_RESEND_WITHIN_S=15 testing/audit/run --seed=104116 --together=2 --load=abandon,mixed,$PWD/audit/record --set=keeper.retention=20s \
        --set=keeper.grace=3s --set=keeper.retry_window=3s --set=keeper.abandon_after=3s --set=gateway.max_chunk_age=1s

**On `6003a7b` it failed, with 7 violations in its first minute.** Two deletes were applied again when they were resent, 7 and 15 s after their commits. Both had been committed while one gateway's clock was
wrong. A result was stamped by its gateway's clock and purged by the keeper's, so a gateway that was behind by more than `retention` had its results purged at once. With every kind of fault but wrong clocks,
the same load passed (38 faults, 75,849 calls).

`retention` is now counted by [the shard's logical clock](../../docs/spec/guarantees.md#clocks), and the same command [passes](#the-catalog-on-raft).

## What it found

**One bug, mended.** A storage node's status waited behind its removals. Under `crowd`, busy nodes seemed dead, so their groups moved, which gave them more to remove. A
trial on `e58b8d8` (seed 104001) gave no wrong answer, but was stopped after three minutes of failing to add a node. With [the fix](../status-threads.md), the same
seed passed: all 4,293,386 calls were answered, and the node was added in 251 s. The auditor wrote that fix, and a second reader has checked it.

These cost time or space, and are not mended:

- **While clients saturate a cluster, collection falls behind.** In that trial it freed 400 chunks a second, about half of what they replaced, so disk use grew.
- **After heavy writing, a catalog member takes 14 to 31 s to start,** with a file of 220 MB. Part of that is reading its pages at random: with the file read beforehand, it took 10.
  In 104202 a second machine lost power within that time, and a shard stopped for 25 s, to the end of the run. That accounts for 598 of its 600 missed calls.
- **When one of two small gateways fails, the other cannot take all its streams.** The 416 misses of 104109 followed such faults. 350 were refused as busy, and the rest timed out, we infer for want of a slot.
- **On a hot name, a key that is too old ends as unknown, after 30 s of retries,** and not at once as refused. Each attempt has been offered to other gateways, and so is in doubt.

**One failure is unexplained.** At a load average of 90 on 16 cores, at a commit near `bfc9f56`, `growth::a_node_that_a_failing_disk_has_emptied_keeps_no_change_waiting` once answered
6,951 of 7,036 calls. The 85 were puts to hot names, left unfinished. There was no violation, and the history is lost. It did not recur on one core, or on four beside 20 busy
loops, or in seeds 104107, 104114 and 104115, which were chosen to look for it. `6003a7b` has since mended one way in which a hot name could stall, but nothing shows that it was this one.

Reading the changes since `9a209a8` found no way to a wrong answer in the purge of fences and the count of abandonment, the lines and their turns, joint commits, the S3 front or the clients.

## The soak

It was run by the author of [the fixes for creep](../soak-fails-on-growth.md), who also wrote [its limits](../../docs/testing/fault-suite.md#creep), before these runs. Until then the soak only recorded its figures. Each run shared 16 cores with other work.

| Commit | Seed | Run | Faults | Calls answered | Outcome |
|---|---|---|---|---|---|
| `6003a7b` | 90201 | 37 minutes, usual settings; release, without link-time optimisation | 430, and 43 changes of size | All 1,056,077 | **No violation, and no creep** |
| `9c25767` | 90101 | 20 minutes; window 12 minutes; skewed clocks, kills, pauses, power cuts and old disks | 247 | All 586,346 | No violation. Too short to judge creep |
| `d87ff14`, as it was before a rebase | 80100 | 36 minutes; window 2 minutes; debug | 398 | 994,531 of 994,737 | No violation, and no creep |

In the first, a storage node's disk went from 799 MiB to 779, a catalog member's memory from 123 MiB to 125, and a put's p99 from 14 ms to 16. A member's disk went from 89 MiB to 107,
which is within the limit, and the least sure of these.

## Tests that their authors had changed

| Change | Verdict |
|---|---|
| `d87ff14`: the soak judges creep | Stricter: before, it judged none. But it takes only runs of 30 minutes, pools a role's nodes, and allows 15% and a little more, so it would pass a catalog member's old 1 MiB a minute. Its count of old records is there for that |
| `8f13e9d`: the checker | Stricter: two more rules, and none removed |
| Tests that pause a node now wait until it has stopped | Stricter |
| `6b0c156`: a copy's refusal settles an attempt in doubt | Right: the gateway records that refusal as the key's result |

Earlier audits looked at 13 more. Three had lost something, which was put back: a check that lasting damage ends a Go download, a saved failing case of the storage engine, and
the readers in the slow gateway's test. The first auditor made the etcd member's test of unread damage do its damage again if a commit writes over it, and nobody has reviewed that.

## What the earlier audits found

They ended at `d5be57c` and `7b984e6`, and no history of theirs showed a violation either. This file's history has their runs.

| | Found by | Now |
|---|---|---|
| **Lost writes.** A flipped bit in a catalog member's place in its log made it skip entries | Reading | Mended in the etcd member, which has since been replaced |
| **Lost rows.** etcd's compaction dropped a row that one entry had removed and put back | Reading | Mended: `p1_a_a_row_that_is_removed_and_put_back_in_one_entry_survives` |
| Power cuts could make slow uploads be refused as too old | Seed 80301 | Mended: `p3_g_a_retry_does_not_wait_a_minute_of_its_own_to_reserve_the_key` |
| Threads that shared a Python client failed now and then | Seed 9002 | Mended: `test_a_client_can_be_used_while_another_thread_is_entering_a_call` |
| After a failed sync had emptied a node, groups were said to be moving for ever | Seed 9005 | Mended: `a_node_that_a_failing_disk_has_emptied_keeps_no_change_waiting` |
| Wrong clocks shorten the retry window, and make expiry rules delete early | Seeds 80501 and 80205, and reading | Stated limits, in [guarantees.md](../../docs/spec/guarantees.md) |
| Disk use and a catalog member's memory crept | The soak | Mended: [the soak](#the-soak) |
| Runs missed the 99.9%, or were stopped, when the suite's own disks had filled the machine's memory | Seeds 52701 to 52706, and 80201 | Those that were run again with room passed |

## Not covered

- Physical machines. The virtual ones' power cuts tear no block, and keep direct writes; only the suite's own disks lose those.
- More than eight gateways or three shards, but for [one run](#under-the-farms-load).
- Catalog stores of more than 150,000 objects, and [some of erasure coding](#what-was-noticed-and-what-is-not-covered).
- Keys that expire at the default 15 minutes.
- Latency, and the memory half of P5, which no history shows.
- Faults in the middle of a range move, but for one power cut while a shard drained. The suite's own tests kill the keeper at each step of one.
- The death of a client or of an S3 front; `keelhaul serve`; the asyncio, fsspec, `object_store` and Go CDK adapters.
- In the recorder: ranges, lists, aborted uploads, two S3 writers on one name, and the bytes of a download that fails.
