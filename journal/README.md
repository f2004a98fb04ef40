# The journal

Each entry records one decision: the problem, the options with their numbers, the choice, and the
guesses that were wrong. It opens with the decision, and then says when that was made and whether a
later one has replaced it. The rest describes the code as it was then. For how things work now, read
[the design chapters](../docs/README.md#design).

## Where to begin

Read [the architecture](../ARCHITECTURE.md) first. These ten entries then explain the most, and have
the most instructive mistakes.

1. [Why not HTTP/2 or QUIC]: why the project exists.
2. [Credit in blocks]: the idea that lets stalled and fast streams share a connection.
3. [Uploads as short requests]: how that idea reaches the disks.
4. [Erasure coding]: how slow uploads are coded with no second write.
5. [Collection]: how bytes are deleted safely while any process may be paused.
6. [Leaving etcd]: our largest reversal, and what it cost.
7. [Rejoining a shard]: what Raft needs when a disk may be old, with a proof and its limits.
8. [Pacing the CPU]: why fair queues alone did not protect a modest tenant.
9. [Testing beyond faults]: what three audits missed, and why.
10. [The simulator]: how a whole cluster's failure is replayed from a seed.

[Why not HTTP/2 or QUIC]: why-not-http2-or-quic.md
[Credit in blocks]: credit.md
[Uploads as short requests]: uploads-as-appends.md
[Erasure coding]: erasure-coding.md
[Collection]: collection.md
[Leaving etcd]: catalog-on-raft.md
[Rejoining a shard]: rejoin-term.md
[Pacing the CPU]: pacing-the-cpu.md
[Testing beyond faults]: testing-beyond-faults.md
[The simulator]: cluster-simulator.md

## Reading an entry

The [glossary](../docs/design/glossary.md) explains the system's terms. These are the journal's own:

| Term | Meaning |
|---|---|
| The first version | The work up to commit `01ce931`. Its catalog was etcd, and it stored three copies of everything. |
| The second version | The work since then, which is the present system. |
| The baseline | Commit `eff39bb`, early in the first version, before any work on speed. Other hashes mostly name the commits in which a losing option can be tried again. |
| The farm | The user that Keelhaul was designed for: 600 servers with 4 connections of 128 streams each, which move 15 GB/s through 40 gateways. |
| Small, bulk | An operation that moves 256 KiB or less, and any other. |
| `farm-mix` | A [workload](../bench/workloads): what one of the farm's gateways sees, which is thumbnails among thousands of slow or stopped streams. |
| `farm-peak` | Thumbnails on connections that also carry 1.3 GB/s of large transfers. |
| `farm-full`, `farm-names`, `farm-cluster` | All of the farm's streams, slowed down; all of its small operations; and the whole farm. |
| `bulk-get`, `bulk-put`, `small-get`, `small-put` | Objects of 4 MiB or of 4 KiB, *at full load*, which is as fast as the cluster can go. |
| `storm` | Every client loses every connection at once. |
| The control | The same workload with only its small operations. |
| Delivered | The share of a workload's offered load that was completed. |
| p50, p99 | The time within which half of the operations ended, and 99% of them. |
| s/GB, us | CPU seconds for each gigabyte that is moved, and microseconds. Several figures in one cell are separate runs, unless the table says otherwise. |
| A plain sync | A small write and sync on the same disk, made outside Keelhaul, which shows how much of a wait is the disk's. |
| A second reader | A reviewer within the project who had not written the code in question. |
| P3.c, T-21, O-14 | A case of [the guarantees](../docs/spec/guarantees.md), and requirements of [the transport](../docs/spec/protocol.md) and of [the requests](../docs/spec/requests.md). |

In a table of options, the one in bold was chosen. Many figures were taken on shared machines, and
those entries give the load average. Where it is above the number of cores, trust the counts more
than the times.

## Sharing connections and memory

| Decision | Why, or what came of it |
|---|---|
| [Keelhaul has its own protocol, and not HTTP/2 or QUIC](why-not-http2-or-quic.md) | Neither lets a receiver take credit back, so a stalled stream either freezes its connection or holds memory. |
| [Credit is counted in blocks, and each is backed by a page of memory](credit.md) | Counting bytes needed three more rules, for tiny frames and tiny windows. |
| [A stream has no credit until it asks](credit-on-request.md) | Two blocks for every stream would have taken 1.2 GiB. |
| [Spare memory is shared in proportion to what is still free](sharing-spare-memory.md) | Equal shares cannot be taken back from a stream that has stalled. |
| [A small upload is sent on its connection's credit](opening-allowance.md) | Carrying it inside the opening frame would hold up the frames behind it. |
| [New streams are sent first, in writes of half a millisecond](sending-order.md) | A thumbnail must not wait for 127 large transfers. |
| [The credit policy has no I/O and no clock](credit-policy-core.md) | It can then be tested on a simulated clock. |
| [A request is charged for all the memory that it holds](charging-requests.md) | Real memory had been several times the budget. |
| [A stream that waits for its client costs a gateway 4 KiB](parked-streams.md) | It was charged 12 KiB, and nobody had measured it. |
| [Each connection can reserve four slots for small operations](reserved-slots.md) | Slow streams had taken every slot, and 1.3% of small gets were served. |
| [A client that is short of memory drops a stalled download's unread blocks](stalled-downloads.md) | Bytes that have arrived cannot be taken back in any other way. |
| [Connections that show no credentials are evicted, oldest first](strangers.md) | 4,000 silent sockets had locked clients out. |
| [A lone tenant may fill a gateway, but memory above that is kept for others](tenant-shares.md) | Slots and connections cannot be taken back. |
| [At every shared resource, the tenant that holds least goes next](one-fair-queue.md) | A round robin gave more to tenants with large requests. |
| [A gateway starts work only as fast as its cores can run it](pacing-the-cpu.md) | A modest tenant had waited for a core, and not in any queue. |
| [Bulk that is backed up cannot take the memory of small requests](small-requests-under-overload.md) | An overloaded gateway used to collapse. |
| [Under overload, new work is refused before anything is written](overload.md) | A burst of 12 s had stopped puts for 67 s. |
| [A client's retries are limited by a budget that its successes refill](retry-budget.md) | Backoff alone sends over a hundred times as many retries. |

## Storing bytes

| Decision | Why, or what came of it |
|---|---|
| [An upload reaches three disks as short requests that share its pages](uploads-as-appends.md) | The gateway needs no second buffer, and a slow disk slows the sender. |
| [A write does not wait long for its third copy](late-third-copy.md) | A long wait hid slow nodes, and dropping them at once failed writes. |
| [The wait before a read goes to a second node grows with the load](limiting-hedges.md) | A fixed limit multiplied an overload. |
| [The gateway sends each block to all three storage nodes itself](fan-out-not-chain.md) | A chain of nodes cost 5 to 20% more CPU. |
| [A gateway has two connections to each storage node](two-links.md) | Small requests should not queue behind bulk. The measurement was inconclusive. |
| [Large uploads are erasure-coded in the gateway, as they pass](erasure-coding.md) | Converting copies later would write 4.5 times the bytes, in place of 1.5. |
| [A client moves a slow transfer a stripe at a time](bursts.md) | A gateway has no memory to collect a stripe from each slow upload. |
| [A stripe takes over the pages that its blocks arrived in](stripe-memory.md) | Granting a stripe as credit would have needed a second kind of window. |
| [A storage node treats each position in a coded group as a group of its own](coded-columns.md) | A node may return to a group at another position. |
| [Decoded blocks are checked by one checksum for each row](checking-parity.md) | It does the work of a checksum for every block. |
| [A storage node writes all uploads' blocks in the order of their arrival](storage-layout.md) | A file for each chunk, and a sparse file, cost more CPU. |
| [A storage node's records have a table at the front, and no log to replay](segment-tables.md) | In a log, damage looks like the end, and a delete needs space. |
| [A storage node's index is short sorted vectors, at 49 bytes a chunk](chunk-index.md) | A hash table paused for 641 ms, and a B-tree took twice the memory. |
| [A storage node writes large chunks with direct I/O, from one shared buffer](direct-writes.md) | We first chose buffered writes, by a measurement that misled us. |
| [Direct writes are made from huge pages, and kept short beside small puts](huge-pages-for-writes.md) | The memory that a write came from mattered more than the number in flight. |
| [A storage node trusts nothing that a failed sync covered](failed-syncs.md) | Linux reports success for the next one. |
| [A storage node starts in spite of an unreadable sector](unreadable-sectors.md) | One bad sector had taken a whole disk out of service. |

## The catalog

| Decision | Why, or what came of it |
|---|---|
| [The catalog is our own Raft shard, and no longer etcd](catalog-on-raft.md) | Why etcd was chosen, why it lost, and what we now have to test ourselves. |
| [The catalog's rules run in the shard](rules-in-the-shard.md) | Gateways that ran them raced for popular names. |
| [A write stores its result in the commit of its object](receipts.md) | Every retry must get the same answer. |
| [Most writes' results are kept for 15 minutes, and not for a day](short-lived-receipts.md) | A day of them would have been 1.2 billion keys. |
| [A read asks the leader for the keys, and another member for its term](catalog-reads.md) | It is linearizable in one round trip, with no lease. The figures are from etcd. |
| [Every wait is counted by the shard's own clock](logical-clock.md) | Wrong wall clocks could have a delete applied twice. |
| [Late retries are refused by spans of dates](refusing-old-dates.md) | With one cut-off date, a clock that was ahead blocked every write. |
| [Gateways skip the refused dates that are still to come](skipping-dates.md) | After clocks had been ahead, writes were refused when that time really came. |
| [A catalog member rejoins by moving its shard to a new term](rejoin-term.md) | Its disk may be old, and it cannot tell. |
| [A catalog leader that is slow hands over to a faster member](slow-leader.md) | Raft replaces only a leader that is silent. |
| [A catalog member trusts RocksDB and raft-engine only for checksums and recovery](shard-libraries.md) | We guard against six traps in them. |
| [A catalog member tells a damaged log from a torn one](damaged-log-end.md) | One flipped bit could silently drop 8 MB of writes. |
| [A read that fails twice marks a catalog member's disk as damaged](catalog-read-errors.md) | Counting the first failure could discard every disk of a shard. |
| [A caller names the shard that it wants when it connects](naming-the-shard.md) | An address can pass to another shard. |
| [A range of keys is copied while it is written, and no process locks the move](range-moves.md) | Pausing writes for the whole copy took 11 s for 100,000 objects. |
| [A key range moves as files and a log of changes](moves-by-files.md) | Copying row by row would have taken hours. |
| [A move of a key range is called off by removing its destination](calling-off-a-move.md) | A lost destination had left a move that could never end. |
| [A shard's members are fixed, and keys move only to a place that is empty](fixed-shards.md) | Old rows had brought deleted objects back. |
| [A restore writes the catalog's records anew, and holds back collection](restore.md) | An image of its files would repeat versions, and have later uploads deleted. |

## Operations on objects and buckets

| Decision | Why, or what came of it |
|---|---|
| [A part is an ordinary write, and completing an upload moves no bytes](multipart.md) | A transaction cannot check 10,000 parts. |
| [A copy of an object onto itself commits only over the version that it read](self-copies.md) | It could undo a write that came in between. |
| [Any writer finishes the delete of a bucket](deleting-a-bucket.md) | It then needs no lock and no timeout. |
| [A bucket that is made again keeps its id](bucket-ids.md) | A write that is resent after the delete is still recognised. |
| [A generation number keeps a deleted bucket's uploads out of its successor](bucket-generations.md) | Keeping the id had kept the old uploads too. |
| [A bucket's feed is one log in each range of the catalog](feed.md) | A write commits its entry on its own shard, and a split copies the log whole. |
| [A waiting request is told only that a key may have changed](waiting-for-a-write.md) | Polling costs too much, and a pushed value could be stale. |

## Failure, repair and collection

| Decision | Why, or what came of it |
|---|---|
| [A client leaves a silent gateway only when another answers](client-recovery.md) | Leaving for silence alone dropped every connection at each short pause. |
| [Each connection is assigned a gateway, and returns to it](assigning-gateways.md) | Random choice left the fullest gateway at 1.3 times the mean. |
| [Clients and gateways judge their peers with one measure of health](peer-health.md) | Work leaves a slow peer at once, and a connection only when the trouble lasts. |
| [Small operations go to the connections that answer quickly](choosing-a-connection.md) | Ejection missed noisy machines, and let slow downloads fill the other connections. |
| [A gateway that is cut off from the cluster tells its clients, and goes on serving](cut-off-gateways.md) | It cannot tell its own trouble from an outage that all gateways share. |
| [A write's outcome is unknown only if an attempt sent its whole body](unknown-outcomes.md) | Otherwise the application can rely on its having failed. |
| [A resumed upload is verified with one running checksum](resuming-uploads.md) | Reading the saved bytes again is the cost that resuming is meant to save. |
| [A pipe's bytes stay in memory until they are durable](keeping-a-pipes-bytes.md) | Asking for a checkpoint early keeps a slow link busy. |
| [The keeper asks every storage node itself](watching-storage-nodes.md) | Letting nodes ask each other was cheaper, and hid those that the keeper could not reach. |
| [A storage node answers for its status on threads of their own](status-threads.md) | Busy nodes had been taken for dead. |
| [The keeper finds what to repair by comparing nodes, and keeps no queue](repair.md) | A queue is wrong after a wiped disk or a lost message. |
| [Moving a placement group is a repair](moving-a-group.md) | So there is no progress to record or recover. |
| [A storage node that is removed while it is dead counts as an empty disk](giving-up-dead-nodes.md) | Two dead nodes could never be removed. |
| [A storage node paces its own repairs, and gives way to clients](pacing-repair.md) | Repair had multiplied the wait of small puts. |
| [The health report is made afresh for each request](health-report.md) | Scripts wipe the next node as soon as they see "healthy". |
| [A report that is true in both directions](true-health-report.md) | Lost means known to be gone, and garbage is never taken for a lack of copies. |
| [The health report reads every key range, and compares storage nodes' epochs with the map](health-by-observation.md) | A shard that had been made anew passed for healthy. |
| [A node stops when its files are removed](removed-files.md) | Writes had been saved into files that no start would find. |
| [The keeper keeps checking that the disks have every chunk that the catalog names](audit-of-the-disks.md) | 200 of 300 objects were unreadable while the cluster called itself healthy. |
| [When failure domains change, copies move until they are apart](failure-domains.md) | Losing one rack had lost objects. |
| [An upload is stopped from committing before its chunks are deleted](collection.md) | So no clock decides whether a deletion is safe. |
| [Storage nodes remember how far each shard has come](watermarks.md) | An old copy of a shard had made the sweep delete newer objects. |
| [Orphaned chunks are found with a Bloom filter of the catalog](finding-orphans.md) | Asking about each chunk would add three reads to every write. |
| [A replaced version is collected with no fence](collecting-old-versions.md) | Its upload has committed, and cannot do so again. |
| [A fence is removed within minutes, unless an older upload is still running](removing-old-fences.md) | They had piled up for a day. |
| [The keeper reads a name's records once in a pass, however much garbage it has](fair-collection.md) | One upload whose parts were sent twice had stopped all collection. |
| [Garbage is removed in large commands, several at once](collection-keeps-up.md) | Clients had made garbage twice as fast as the keeper freed it. |

## Speed

| Decision | Why, or what came of it |
|---|---|
| [The gateway has one work-stealing runtime, with threads to spare](gateway-threads.md) | Fewer threads are cheaper, but make small requests wait. |
| [A task runs on the thread that woke it](tasks-run-where-woken.md) | Waking threads is most of a small operation's cost. |
| [The thread that has synced writes the replies](replies-after-a-sync.md) | It saves waking another thread. |
| [Work is batched, but never waits for a batch](batch-without-waiting.md) | The wait matters more than the CPU. |
| [We did not halve the cost of a small operation, and kept its hops](cost-of-small-operations.md) | Every aim was missed, and this says why. |
| [A gateway's threads grow with its memory](threads-for-a-full-gateway.md) | Eight were too few for all of the farm's streams. |
| [A storage node serves each connection on one thread, to keep bytes in one core's cache](threads-and-caches.md) | A second runtime for bulk made the gateway worse. |
| [A storage node serves bulk on threads of its own](bulk-threads.md) | Small requests had waited while bulk was encrypted. |
| [A read that the page cache can serve stays on its thread](cached-reads.md) | Handing it to another thread cost over three times as much. |
| [A catalog member gives Raft one thread, clients a pool, and its log's syncs another](shard-threads.md) | It had the highest peak, and keeps heartbeats away from the disk. |
| [A gateway keeps its shard busy, and sends it fewer batches of commands](catalog-round-trips.md) | Small gets had slowed down by waiting for the catalog. About a third of the loss is back. |
| [Our own code frames TLS records, and rustls does the handshake](tls-records.md) | It saves three copies of four, and a sixth of a download's CPU. |
| [Benchmarks compare Keelhaul with a bare relay](bare-relay.md) | Keelhaul could go below the "limit" that they used before. |

## Clients and the S3 front

| Decision | Why, or what came of it |
|---|---|
| [The Go client is written from the specification, in pure Go](go-client.md) | It is about as fast as the Rust command line. |
| [The specification was tested by writing a client from it alone](specification-gaps.md) | That found thirteen gaps, none in the rules for credit. |
| [Python's own thread drives each operation of the Python client](python.md) | No thread of the library then needs the interpreter's lock. |
| [Closing a Python writer saves nothing if an exception is in flight](python-close.md) | Wrappers close a file whether or not their caller failed. |
| [`cp` dies at once on Ctrl-C, unless it has files to remove](interrupting-cp.md) | A signal handler could save half of a piped upload. |
| [A downloaded file is synced before it is renamed into place](syncing-downloads.md) | A power cut could leave an empty file. |
| [`sync` compares checksums, and not times](sync-checksums.md) | Times would be faster, but can miss an edit for ever. |
| [`object_store`'s ETag is the version](object-store-etags.md) | A version never comes back, as a hash of the bytes can. |
| [The S3 front sends an ETag at the end of the body, and the catalog tests it](etags-at-the-commit.md) | The front then keeps no state. |
| [The S3 front escapes the ETags that other clients have stored](escaping-etags.md) | One odd ETag had spoiled the listing of a whole bucket. |
| [The S3 front refuses a write that has a parameter which it does not know](refusing-unknown-parameters.md) | Ignoring one had turned the delete of a part into that of the object. |
| [A URL for a prefix carries an HMAC in its path](prefix-urls.md) | A presigned URL covers only one name. |
| [The S3 front allows for ffmpeg, which never waits for an answer](ffmpeg-puts.md) | It had reported success for streams that were incomplete. |
| [A front caches a bucket's settings for 500 ms, and a change waits that long](bucket-settings.md) | So no front has to be told of a change. |
| [A lifecycle rule is in force only while both its bucket and the cluster map have it](lifecycle-rules.md) | In the map alone, they could outlive their bucket. |
| [A stalled HTTP client costs the S3 front little, and holds back no other](stalled-http-clients.md) | 520 stalled puts had blocked an access key. |
| [The S3 front is a role of the cluster, but has only a client's rights](front-as-a-role.md) | It is the one process that anybody can reach. |

## Running a cluster

| Decision | Why, or what came of it |
|---|---|
| [The list of nodes has a revision, and the newest wins](roster.md) | Keepers with different configs had undone each other's changes. |
| [Revoked tokens are listed in the cluster map, and their connections are ended](revocation.md) | No request then has to check its token. |
| [A gateway works out what its streams are waiting for only when it is asked](stream-census.md) | Otherwise every request would pay for it. |
| [A bucket's size is added up by the audit, and not counted at each put](bucket-usage.md) | A counter would be one more key in every put. |
| [A node's connections to other nodes may take only half of its memory](connections-in-the-budget.md) | With 500 nodes they had taken all of the keeper's. |
| [Packages are made by one script, and tested under a real systemd](packages.md) | The systemd units had never run. |
| [Each machine is given a bundle with only its own files](bundles.md) | A thousand machines should not each hold a list of a thousand. |

## Testing and measuring

| Decision | Why, or what came of it |
|---|---|
| [The checker applies plain rules first, and then searches for a linearization](checker.md) | The rules name the promise that was broken, and the search catches the rest. |
| [The fault suite breaks real processes from outside](fault-suite.md) | The worst bugs that it found were in the etcd member. |
| [A fault test may be changed only if it stays as strict](changing-fault-tests.md) | Reviews found two changes too lax. |
| [A catalog shard is tested by simulation, and the simulator by removing safeguards](shard-simulator.md) | Random faults alone missed five of the removed safeguards. |
| [A whole cluster is simulated by replacing the C library beneath it](cluster-simulator.md) | The servers' own threads then run unchanged. |
| [Load generators on several machines measure their clocks against each other](clocks-across-machines.md) | A fixed allowance for clocks could neither clear the store nor blame it. |
| [A long run under faults fails if anything keeps growing](soak-fails-on-growth.md) | Three leaks had gone unnoticed. |
| [Every decoder is fuzzed, and the code is also read for security](fuzzing.md) | The fuzzers found nothing, and a reader found five faults. |
| [The code is also read against each promise](reading-against-promises.md) | That found two ways to break one. |
| [Tests also cover operators, hostile clients and the health report](testing-beyond-faults.md) | Three audits that only broke machines had missed twelve faults. |
| [Three limits were judged against the promises, and stay](three-limits-that-stay.md) | A cursor counts, a deleted bucket leaves rows, and a damaged record keeps its blocks. |
| [Each place where the documents promised less was judged](where-the-documents-promise-less.md) | Of 29, two are closed, eleven are narrower, and sixteen break no promise or cannot be otherwise. |
| [What we inherit from other libraries was listed and tried](inherited-behaviour.md) | Their defaults dropped conditions and skipped XML. |
| [A test that fails now and then is a bug until its cause is known](flaky-tests.md) | Three of the first such failures were bugs in the system. |
| [The tests run side by side, apart from the fault suite](test-time.md) | Most of them wait, and the fault suite computes. |
| [The load generator is cheap, and counts time from when an operation was due](load-generator.md) | Its own faults would become our published figures. |
| [The farm was tested on many small machines, and in parts on a few](separate-machines.md) | Only a slow gateway or a slow catalog leader was felt. |
| [The farm was run once, at the load that its network could carry](the-large-run.md) | It stayed correct through twelve faults, and our short runs had counted bytes that never left the clients. |

## The servers' code

| Decision | Why, or what came of it |
|---|---|
| [Each kind of id has a type of its own](typed-ids.md) | Swapped arguments used to compile. |
| [Timeouts are derived from a few named times](fewer-timers.md) | Each mechanism had brought its own constants. |
| [Libraries replace our own signer, histogram and HTTP loops, but not our parser of units](libraries-in-the-servers.md) | The libraries for units would silently change what a config means. |

## Bugs

Each of these says how one bug showed, what caused it, how it was fixed, which test guards it, and what
the fix cost. [What they cost together](cost-of-the-fixes.md) was timed for all of them at once.
The bugs that are still open are in [the README](../README.md#known-issues).

### In the catalog

- [One failed read made a member cut off its log](bug-one-failed-read-cuts-the-log.md)
- [A shard that had gone back in time could go unnoticed](bug-old-shard-goes-unnoticed.md)
- [An old shard passed for sound once its witnesses had restarted](bug-old-shard-passes-once-its-witnesses-restart.md) (open if no storage node has kept a mark)
- [A write was confirmed though no storage node had its mark](bug-old-shard-passes-if-no-storage-node-has-its-marks.md)
- [Deletes ended as unknown once every storage disk was full](bug-full-disks-leave-deletes-unknown.md)
- [A delete is not confirmed while the only storage node is down or very slow](bug-delete-needs-a-storage-node.md)
- [A bucket's record forgot a refusal whose stamp was zero](bug-refusal-at-time-zero-is-forgotten.md)
- [The keeper deleted saved bytes on the word of an old shard](bug-keeper-collects-by-an-old-shard.md)
- [An old shard served until a keeper had compared it](bug-old-shard-serves-until-a-keeper-compares-it.md) (open while every node with its marks is down)
- [`resume-collection` could cover a later loss](bug-resume-collection-pardons-a-later-loss.md)
- [A bucket that the root had lost passed to another tenant](bug-lost-bucket-passes-to-another-tenant.md)
- [A gateway that was cut off confirmed puts into a bucket that an override had lost](bug-cut-off-gateway-writes-to-a-lost-bucket.md)
- [An override forgot a new shard, or the move of a range](bug-cut-off-gateway-writes-to-a-lost-shard.md)
- [An old copy of a shard forgot the move of a range](bug-old-copy-forgets-a-move.md)
- [An old copy of a move's source did not serve the keys that it kept, and could be made to serve the others](bug-old-source-does-not-serve-the-keys-that-it-kept.md)
- [A move's destination waited for `resume-collection`, and the status did not ask for it](bug-overridden-destination-waits-unasked.md)
- [A gateway went on writing to a shard that the root and the storage nodes had forgotten](bug-old-root-passes-if-storage-is-as-old.md)
- [So did a gateway that was cut off together with a storage node](bug-old-root-misses-a-gateway-cut-off-with-a-storage-node.md) (open if storage nodes were replaced or drained)
- [The fix for that stopped other shards when the root lost two machines](bug-vouching-stops-other-shards-in-a-root-outage.md) (open if most storage nodes are away too)
- [Storage nodes vouched for an era that had ended, if the root went back twice](bug-storage-vouches-for-an-era-that-has-ended.md) (open until the root notices)
- [An override could go without a new era, and the status did not name the root's wait](bug-override-begins-no-new-era.md)
- [A put that waited to be sent was confirmed in a bucket that an override had lost](bug-queued-write-crosses-an-era.md)
- [A member that was restored with its memory voted with an old log](bug-member-restored-with-its-memory-votes.md)
- [One thread that could not start could end a node](bug-one-failed-thread-ends-a-node.md)
- [A catalog member held more than its budget and its cache](bug-member-outgrows-its-budget.md)
- [A catalog member's cache was outside its budget](bug-members-cache-is-outside-its-budget.md)
- [A leader whose disk had failed once could stay silent for good](bug-leader-never-reopens-its-files.md)
- [A range move took a catalog member past its budget](bug-range-move-outgrows-a-members-budget.md)
- [One failed lookup made a member delete its store](bug-one-failed-stat-deletes-the-store.md)
- [A thread that could not start counted as damage](bug-no-thread-counts-as-damage.md)
- [`keelhaul serve` silently lost the end of its log](bug-serve-loses-the-end-of-its-log.md)
- [A member whose files were removed stayed healthy](bug-removed-log-file-stays-healthy.md)
- [Nothing checked a running member's log](bug-damaged-logs-stay-healthy.md)
- [One old disk overwrote a shard that had been created again](bug-old-disk-overwrites-a-restored-shard.md)
- [One machine with two members of five came back from a snapshot, and a saved write was lost](bug-one-restored-machine-loses-a-saved-write.md)
- [Two bad disks of five lost writes](bug-two-bad-disks-of-five.md)
- [The cluster was healthy while two members could not reach each other](bug-healthy-while-two-members-cannot-meet.md)
- [The cluster was healthy while a member was too slow to vote](bug-healthy-while-a-member-is-too-slow-to-vote.md)
- [A gateway that missed a restore confirmed puts into a bucket that was gone](bug-gateway-that-missed-a-restore-loses-writes.md)
- [A change of settings was answered "no effect" after its commit](bug-refused-settings-change-takes-effect.md)
- [The Rust library reported a change of settings as failed, and it was in force](bug-settings-change-reported-as-failed-takes-effect.md)
- [The repeat of a saved write failed once its bucket was deleted](bug-replay-after-bucket-delete-fails.md)
- [On a full cluster, the repeat of a saved put got `StorageFull`](bug-full-cluster-denies-a-saved-write.md)
- [The report told the operator to wipe a new shard that was well](bug-fresh-shard-is-reported-as-used.md)
- [Deletes of names that did not exist filled a full shard's disks](bug-deletes-of-nothing-stop-a-full-shard.md)
- [Deleted buckets left rows in the catalog without bound](bug-deleted-buckets-leave-rows-without-bound.md)
- [After the override two cluster maps had one epoch](bug-override-forks-the-cluster-map.md)
- [A restore left lost objects that nobody could delete](bug-restore-leaves-records-with-no-bucket.md)
- [A restore with a slow clock let a retry apply twice](bug-restore-with-a-slow-clock.md)
- [A leader's fast clock let a retry apply twice](bug-fast-leader-forgets-receipts.md)
- [A leader whose disk answered no reads kept the lead](bug-leader-whose-reads-hang-keeps-the-lead.md)
- [One member's bad sector stopped the shard's clock](bug-bad-sector-stops-the-shards-clock.md)
- [A short stall of a member's disk stopped its scrub for a long time](bug-stall-stops-a-members-scrub.md)
- [Under steady load a refill never ended](bug-refill-never-ends-under-load.md)
- [In a member's first run, its log could grow without bound](bug-first-run-never-frees-moved-log-entries.md)
- [A member whose store took half of its disk could not come back](bug-refill-needs-room-for-two-stores.md)
- [A member that was too full to answer counted as having room](bug-full-members-take-the-shard-down.md)
- [A shard of three was down with one member dead and one restarted](bug-three-down-after-one-restart.md)

### In the keeper and storage

- [`cluster add` deleted the folders of nodes that were still draining](bug-cluster-add-wipes-draining-nodes.md)
- [Nodes that the keeper could not reach were given up, and `apply` succeeded](bug-live-nodes-are-given-up.md)
- [A power cut during a change of nodes gave up nodes that were never dead](bug-power-cut-gives-up-live-nodes.md)
- [Storage nodes that were given other machines counted as empty disks](bug-apply-succeeds-though-data-did-not-move.md)
- [Repair deleted the last readable copy before it had written the new one](bug-repair-deletes-the-last-copy.md)
- [Files that were replaced under a running storage node went unnoticed](bug-files-replaced-under-running-node.md)
- [A `.small` file that was cut short still counted as good copies](bug-short-segment-passes-the-audit.md)
- [A restart turned a known loss into healthy](bug-restart-forgets-known-loss.md)
- [A full disk forgot damage that it had found](bug-full-disk-forgets-known-damage.md)
- [Under fast writes the scrubber never left its first group](bug-scrubber-chases-new-chunks.md)
- [One tenant's cancelled puts stopped other tenants' large uploads](bug-cancelled-puts-fill-the-open-chunks.md)
- [A full disk of small objects stayed full after deletions](bug-full-disk-keeps-deleted-space.md)
- [A node with no free block could not delete the groups that had left it](bug-full-node-cannot-drop-groups.md)
- [Uploads failed with `StorageFull` while a tenth of each disk was garbage](bug-full-while-a-tenth-is-garbage.md)
- [Beside a hung disk, chunks never got their third copy](bug-hung-disk-is-never-repaired.md)
- [A disk that had turned read-only could not be read, and stopped repair](bug-read-only-disk-blocks-repair.md)
- [A failing disk was never replaced in a group that was already moving](bug-failing-disk-blocks-its-own-replacement.md)
- [A cluster that filled up after a node's death could not be grown](bug-full-cluster-cannot-grow-after-a-death.md)
- [A dead node's groups went to a node that could not copy them, and stayed there](bug-repair-waits-for-a-cut-off-node.md)
- [A keeper that reached no storage node kept the lead](bug-keeper-that-reaches-no-disk-keeps-the-lead.md)
- [A disk that had recovered was not used to make up a lost copy](bug-recovered-disk-is-not-used-for-repair.md)
- [A new leader gave groups to a disk that kept failing](bug-new-leader-forgets-a-broken-disk.md)
- [The cluster was healthy while no gateway could read anything](bug-healthy-while-gateways-cannot-read.md)
- [Groups could move to a node before the gateways were asked about it](bug-groups-move-before-gateways-are-asked.md)
- [A large cluster would have been unhealthy whenever groups moved](bug-large-cluster-is-unhealthy-while-groups-move.md)
- [The audit began again with each leader](bug-audit-begins-again-with-each-leader.md)
- [Two sick disks in one group kept its move from ever ending](bug-two-sick-disks-hold-up-a-move.md)
- [A storage node did not start on a read-only disk](bug-no-start-on-a-read-only-disk.md)
- [A storage node's index outgrew its memory budget](bug-index-outgrows-the-budget.md)
- [`--give-up` accepted any loss](bug-give-up-accepts-any-loss.md)
- [The audit stood still while leaders' terms were short](bug-audit-stands-still-in-short-terms.md)
- [The cluster was healthy while a path to a storage node lost large packets](bug-healthy-while-large-packets-are-lost.md)
- [An upload that committed after the audit hid the loss of its chunks](bug-late-commit-escapes-the-audit.md)
- [The audit misses some uploads that commit after their chunks were lost](bug-audit-misses-some-late-commits.md)
- [A commit that outlived its gateway escaped the audit](bug-commit-outlives-its-gateway.md)
- [A new cluster was unhealthy for its first second](bug-new-cluster-is-unhealthy-for-a-second.md)
- [What a failed write left on a node that was cut off held up its groups' moves](bug-failed-write-holds-up-a-move.md)
- [A storage node's disk engine was outside its memory budget](bug-disk-engine-outgrows-the-budget.md)
- [A storage node's table of open chunks was outside its budget](bug-open-chunks-outgrow-the-budget.md)
- [A storage node whose budget was full of pages refused the appends that held them](bug-full-budget-refuses-appends.md)
- [Silent nodes were let go while a gateway could still commit what they held](bug-nodes-go-before-a-late-commit.md)

### In gateways and the S3 front

- [After a restore, clocks decided which writes were refused](bug-slow-gateway-refuses-writes-after-a-restore.md)
- [Fast monotonic clocks on most members forgot a chosen key early](bug-fast-clocks-forget-a-chosen-key.md)
- [Fast monotonic clocks made an expiry rule delete early](bug-fast-clocks-expire-an-object-early.md)
- [The repeat of an S3 part could lack its checksum](bug-repeated-part-lacks-its-checksum.md)
- [A queue of status calls took over a minute](bug-queued-status-calls-take-minutes.md)
- [A stranger at a metrics port could take all of a node's memory](bug-abandoned-scrapes-fill-memory.md)
- [Puts that stalled inside a block stopped every other request](bug-stalled-puts-stop-the-front.md)
- [A condition on a multipart upload was ignored](bug-condition-on-multipart-upload-ignored.md)
- [A completion that lost to an abort was told that parts were missing](bug-completion-is-told-of-missing-parts-after-an-abort.md)
- [Over HTTPS, ffmpeg lost segments and exited with 0](bug-ffmpeg-over-https-loses-segments.md)
- [A malformed lifecycle rule was taken as one that deletes sooner, or everything](bug-lifecycle-days-and-prefix-misread.md)
- [A stranger could make the S3 front hold gigabytes](bug-stranger-exhausts-front-memory.md)
- [One forged S3 request allocated over a gigabyte](bug-repeated-signed-header-takes-a-gigabyte.md)
- [Honest chunked uploads deadlocked in the S3 front](bug-honest-chunked-uploads-deadlock.md)
- [A forged signature took the S3 front's shared memory](bug-forged-signature-takes-shared-memory.md)
- [A body that failed its digest was saved](bug-payload-hash-not-checked.md)
- [An S3 request that was refused had taken effect](bug-refused-request-takes-effect.md)
- [A policy with CR LF came back as text that was not JSON](bug-policy-with-crlf-comes-back-corrupt.md)
- [A stolen owner's token outlived its revocation, through S3](bug-stolen-token-outlives-revocation-through-s3.md)
- [`presign --revoke` succeeded, and the URL still worked](bug-revoke-succeeds-and-url-lives.md)
- [An `Idempotency-Key` was unknown at another front](bug-idempotency-key-unknown-at-another-front.md)
- [Several S3 writes ignored their `Idempotency-Key`](bug-idempotency-key-not-honoured.md)
- [A repeated S3 write got another answer than the first](bug-s3-repeat-gets-another-answer.md)
- [After a large put was damaged, its retry with the same key was refused](bug-retry-after-bad-digest-refused.md)

- [Uploads that ended during a pause of the catalog deadlocked their gateway](bug-uploads-deadlock-on-working-memory.md)
- [Overtaken uploads froze a gateway for all tenants](bug-overtaken-uploads-freeze-a-gateway.md)
- [Small downloads kept their pages with no credit](bug-small-downloads-keep-pages-without-credit.md)
- [A full gateway ended uploads that were under way](bug-full-gateway-ends-long-uploads.md)
- [Links that were dialled late took the pages of admitted streams](bug-links-take-the-pages-of-admitted-streams.md)
- [One tenant could stop every list and every operator's call](bug-one-tenant-stops-lists-and-revocation.md)
- [Downloads on sockets that were never read starved their own tenant](bug-unread-sockets-starve-their-own-tenant.md)
- [A nearly full gateway answered small downloads too early, and they ended as busy](bug-small-download-is-answered-too-early.md)
- [Credit that was never given back starved its own tenant](bug-unanswered-take-backs-starve-their-own-tenant.md)
- [A download that had to be decoded waited for credit that was never given back](bug-decoding-waits-for-unanswered-take-backs.md)
- [A revoked token still worked at a gateway that was cut off from the root shard](bug-revoked-token-works-at-a-cut-off-gateway.md)
- [A gateway that was removed while it was cut off missed revocations](bug-removed-gateway-misses-a-revocation.md)
- [A stranger could ask a gateway which nodes it could not reach](bug-strangers-can-question-a-gateway.md)
### In the clients and commands

- [A delete that was reported as a definite failure took effect later](bug-delete-reported-as-failed-takes-effect.md)
- [The resend of a saved write was reported as having had no effect](bug-resend-of-a-saved-write-is-called-a-failure.md)
- [The Go CDK's `Upload` replaced a good object with a partial one](bug-go-cdk-upload-saves-a-partial-object.md)
- [One Go CDK reader gave bytes of two versions](bug-go-cdk-reader-mixes-two-versions.md)
- [Go's `Put` saved a prefix of a file that shrank](bug-go-put-saves-a-file-that-shrinks.md)
- [One call of `get_ranges` gave bytes of two versions](bug-get-ranges-mixes-two-versions.md)
- [`sync --delete --include` deleted a folder that it could not list](bug-sync-delete-empties-a-folder-it-cannot-read.md)
- [An edit that kept a file's time was saved torn, and `mv` removed the file](bug-edit-that-keeps-the-mtime-is-lost-by-mv.md)
- [An upload missed an edit that moved none of its file's times](bug-edit-that-moves-no-time-is-saved-torn.md)
- [Python's `put_file` saved a file in `/proc` as empty](bug-python-put-file-saves-a-proc-file-as-empty.md)
- [`mv` of two objects kept only one, if one name in DEST was a link to the other](bug-mv-lands-two-objects-on-one-file.md)
- [`mv -r` followed a link among its sources](bug-mv-removes-files-through-a-link.md)
- [`mv` of a source that changed had two exit codes](bug-mv-of-a-changing-file-exits-with-1.md)
- [`rm -r --idempotency-key`, run again, deleted newer objects](bug-rm-r-with-a-key-is-applied-again.md)
- [A compressed write through fsspec ended cleanly, and saved nothing](bug-fsspec-compressed-write-saves-nothing.md)
- [fsspec's `mv` copied several sources onto one name, and deleted them all](bug-fsspec-mv-destroys-sources-with-one-name.md)
- [`fs.open(path, version=V)` ended at the size of the current version](bug-fsspec-pinned-version-is-cut-short.md)
- [fsspec's `glob` left out folders that it could not list](bug-fsspec-glob-is-short-after-an-outage.md)
- [In an `ExitStack`, a wrapped Python writer was saved although the job raised](bug-python-exit-stack-saves-a-partial-object.md)
- [Ctrl-C during a wrapper's last flush saved a short object](bug-python-ctrl-c-in-a-wrappers-close-saves-a-short-object.md)
- [Python's `get_file` kept the setuid bit of the file that it replaced](bug-python-get-file-keeps-the-setuid-bit.md)
- [fsspec ignored conditions, keys, versions and modes](bug-fsspec-ignores-keywords.md)
- [fsspec's exclusive open called the resend of a saved write a failure](bug-fsspec-exclusive-open-ignores-its-keys-result.md)
- [fsspec's exclusive open behind a cache replaced an object](bug-fsspec-exclusive-open-behind-a-cache-replaces-an-object.md)
- [A transaction of fsspec's `filecache` failed, and took effect](bug-fsspec-caches-transaction-fails-and-takes-effect.md)
- [Every transaction of fsspec's `simplecache` failed at its end](bug-simplecache-transaction-fails-with-nothing-to-save.md)
- [fsspec left files out of a transfer, and hid the errors of a mapping](bug-fsspec-leaves-files-out.md)
- [fsspec's `put` with a depth or a pattern left files out](bug-fsspec-put-with-a-depth-leaves-files-out.md)
- [fsspec took a name with brackets for a pattern](bug-fsspec-takes-a-name-for-a-pattern.md)
- [An fsspec mapping took a key for a pattern](bug-fsspec-mapping-takes-a-key-for-a-pattern.md)
- [A mapping from `fsspec.get_mapper` took an outage for an absence](bug-fsspec-mapping-takes-an-outage-for-an-absence.md)
- [Behind one of fsspec's caches, `exists` took an outage for an absence](bug-fsspec-cache-takes-an-outage-for-an-absence.md)
- [A Python writer that another thread closed saved half a job](bug-python-close-from-another-job.md)
- [A Python writer that one native thread closed for another saved half a job](bug-python-close-between-native-threads-saves-half-a-job.md)
- [A Python writer that a signal's handler closed saved half a job](bug-python-signal-handler-saves-half-a-job.md)
- [A file behind one of fsspec's caches was saved after an exception](bug-fsspec-cache-saves-after-an-exception.md)
- [The Go CDK's `Open` took an error for an absence](bug-go-cdk-open-takes-an-error-for-an-absence.md)
- [The Go CDK's `Open` took an object for the folder of its name](bug-go-cdk-open-takes-an-object-for-a-folder.md)
- [One call of fsspec's `cat_ranges` gave bytes of two versions](bug-fsspec-cat-ranges-mixes-two-versions.md)
- [`object_store` reported two writes that had taken effect as definite failures](bug-object-store-denies-a-write.md)
- [One future that was not polled blocked every new operation of a Rust client](bug-unpolled-waiter-blocks-the-whole-client.md)
- [A Go client queued its uploads on one connection, behind stalled ones](bug-go-transfers-queue-behind-stalled-ones.md)
- [A small upload through a writer never got a reserved slot](bug-small-writer-misses-the-reserved-slots.md)
- [A Python child that was forked during a transfer could hang for good](bug-python-forked-child-hangs.md)
- [Uploads and copies retried for many times their timeout](bug-retries-outlast-the-timeout.md)
- [Uploads that shared a slow link timed out while they were sending](bug-uploads-on-a-slow-link-time-out-while-they-move.md)
- [Time spent reading a file counted against the timeout](bug-slow-file-counts-against-the-timeout.md)
- [A stalled upload added up its lost connections, and gave up](bug-stalled-upload-runs-out-of-retries.md)
- [A slow upload from a file was refused as too old](bug-go-slow-file-outlives-its-key.md)
- [`cp -r` of many large files failed behind its own uploads](bug-cp-of-many-large-files-times-out-behind-itself.md)
- [A client stayed with a gateway that had lost a shard](bug-client-stays-with-a-gateway-that-lost-a-shard.md)
- [A call with a short timeout spent all of it at a gateway that lacked a shard](bug-short-timeout-ends-at-a-gateway-that-lacks-a-shard.md) (open in part)
- [Running Go clients never used a gateway that had been added](bug-go-clients-never-use-a-new-gateway.md)
- [No client left a gateway that was already slow when it was dialled](bug-clients-stay-on-a-gateway-that-was-slow-when-dialled.md)
- [An earlier call's attempt could commit after its resend had failed for certain](bug-late-attempt-commits-after-a-definite-resend.md)
- [An S3 request that is held up can commit after its resend has failed for certain](bug-delayed-s3-request-commits-after-a-definite-resend.md) (open)
- [A `cp -r` with a key can take effect after its resend has found no source](bug-tree-copy-commits-after-its-resend-found-no-source.md) (open)
- [A Python writer saves after an exception that it cannot see](bug-python-saves-after-an-exception-it-cannot-see.md) (open)
- [`object_store`'s `BufReader` mixes two versions](bug-object-store-buffered-reader-mixes-two-versions.md) (open)
- [`cluster start` succeeded for a node that then refused its data folder](bug-start-succeeds-for-a-node-that-refuses-its-folder.md)
- [One failed call on its data folder stopped `keelhaul serve`](bug-one-failed-mkdir-stops-serve.md)
- [A change gave up waiting when one request for the status timed out](bug-change-gives-up-on-one-late-status.md)
- [A node that was started just after its predecessor was killed exited](bug-node-meets-its-killed-predecessor.md)
- [`cluster start` took another program's answer for the node's](bug-start-takes-a-stranger-for-the-node.md)
- [`cluster start` succeeded for a node that took long to refuse its folder](bug-start-succeeds-for-a-node-that-fails-late.md)
- [`cluster up` waited in vain for nodes that were started under another group](bug-up-waits-in-vain-for-another-group.md)
- [A copy could fail while one gateway was cut off from one shard](bug-copy-stays-with-a-gateway-that-lacks-a-shard.md)
- [A retry returned to a gateway that lacked a shard, if the others were slow](bug-retry-returns-to-a-gateway-that-lacks-a-shard.md)

### In the tests

- [The test of a parked upload's memory failed in one run of six](bug-parked-upload-test-fails-now-and-then.md)
- [The test of lists that nobody reads timed out on a busy machine](bug-test-of-unread-lists-times-out-under-load.md)
- [The checker passed a put that was wrongly told that its condition failed](bug-checker-passes-wrong-conditions.md)
- [The simulator crashed in a history with very many restarts](bug-simulator-runs-out-of-mappings.md)
- [The simulator took a shard that was added again for the one that had been removed](bug-simulator-confuses-two-creations-of-a-shard.md)
- [The simulator passed although saved objects had vanished](bug-simulator-misses-lost-records.md)
- [The tests passed although a node panicked or aborted](bug-tests-pass-though-a-node-panics.md)

## Replaced

These describe designs that are gone, most of them built around etcd. They are kept for their
figures and their mistakes, and each links to its successor.

| What we did | What replaced it |
|---|---|
| [Gateways ran the catalog's rules, and committed to etcd by compare-and-swap](etcd-compare-and-swap.md) | Rules that run in the shard |
| [Gateways that raced for one name queued their writes in the catalog](etcd-queued-writes.md) | Rules that run in the shard |
| [A gateway remembered the last records that it had written](etcd-remembering-records.md) | Rules that run in the shard |
| [Commits that raced for one name shared an entry of etcd's log](etcd-shared-log-entries.md) | Rules that run in the shard |
| [Requests to etcd were batched, but never delayed](etcd-batching.md) | Our own Raft shard |
| [Gateways spoke a batch protocol to etcd, and commits were batched at both ends](etcd-batch-protocol.md) | Our own Raft shard |
| [The etcd member stopped a scan at its limit](etcd-lists.md) | Our own Raft shard |
| [A request to etcd was given up when the leader changed](etcd-failover.md) | Our own Raft shard |
| [An etcd member was tuned to spend less CPU and to elect sooner](etcd-tuning.md) | Our own Raft shard |
| [An etcd member checked a checksum on every row](etcd-row-checksums.md) | Our own Raft shard |
| [An etcd member checked its index and its pages for flipped bits](etcd-flipped-bits.md) | Our own Raft shard |
| [An etcd member that started asked both others how far their logs went](etcd-rejoin.md) | The rejoin term |
| [The results of writes were removed by wall clocks](retention-and-clocks.md) | The logical clock |
| [The keeper's waits are counted in the catalog, so they survive its restarts](waits-survive-restarts.md) | The logical clock |
| [Tenants were served round-robin at each shard and storage node](round-robin-tenants.md) | Fair queues, and pacing the CPU |
| [A client gathered eight blocks of a slow upload before it sent them](gathering-blocks.md) | Bursts of a whole stripe |
| [A client left a gateway whose pings were late](leaving-a-slow-gateway.md) | One measure of a peer's health |
| [The first version's runs at scale were too slow, and left puts unanswered](first-version-at-scale.md) | The large run |
