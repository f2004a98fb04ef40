# The journal

Each entry records one decision: the problem, the options with their numbers, the choice, and the guesses that were wrong. It opens with the decision as it stands, and says
if a later one has changed it. The rest describes the code as it was then. For how things work now, read [the design chapters](../docs/README.md#design).

## Reading an entry

The [glossary](../docs/design/glossary.md) explains the system's terms. These recur in the figures:

| | |
|---|---|
| The farm | The user that Keelhaul was designed for: 600 servers with 4 connections of 128 streams each, which move 15 GB/s through 40 gateways. |
| The first version | Commit `01ce931`, whose catalog was etcd. The *baseline* is `eff39bb`, from before any work on speed. Other hashes name the commits in which a losing option can be tried again. |
| `farm-mix` | A [workload](../bench/workloads): what one of the farm's gateways sees, which is thumbnails among thousands of slow or stopped streams. |
| `farm-peak` | Thumbnails on connections that also carry 1.3 GB/s of large transfers. |
| `farm-full`, `farm-names`, `farm-cluster` | All of the farm's streams, slowed down; all of its small operations; and the whole farm. |
| `bulk-get`, `bulk-put`, `small-get`, `small-put` | Objects of 4 MiB or of 4 KiB, as fast as possible. |
| `storm` | Every client loses every connection at once. |
| The control | The same workload with only its small operations. |
| s/GB, us | CPU seconds for each gigabyte that is moved, and microseconds. Several figures in one cell are separate runs, unless the table says otherwise. |
| A plain sync | A small write and sync on the same disk, made outside Keelhaul, which shows how much of a wait is the disk's. |
| P3.c, T-21, O-14 | A case of [the guarantees](../docs/spec/guarantees.md), and requirements of [the transport](../docs/spec/protocol.md) and of [the requests](../docs/spec/requests.md). |

Many figures were taken on shared machines, and those entries give the load average. Where it is above the number of cores, trust the counts more than the times.

## Sharing connections and memory

| | |
|---|---|
| [Why not HTTP/2 or QUIC](why-not-http2-or-quic.md) | Neither lets a receiver take credit back, so a stalled stream either freezes its connection or holds memory. |
| [The credit design](credit.md) | Credit is counted in blocks, each backed by a page of memory. A stream has none until it asks. |
| [The credit policy has no I/O and no clock](credit-policy-core.md) | How much credit to grant is decided by code that only counts, so it is tested on a stepped clock. |
| [Charging a request for what it holds](charging-requests.md) | Real memory was several times the budget. Whatever a request holds is now charged to its tenant. |
| [What a parked stream costs](parked-streams.md) | A stream that waits for its client takes under 4 KiB, as measured from outside the process. |
| [Slots for small operations](reserved-slots.md) | A client may ask for four slots on each connection that slow streams cannot take. |
| [Taking memory back from a stalled download](stalled-downloads.md) | The client drops its unread blocks, and fetches them again if they are wanted. |
| [Connections that never show credentials](strangers.md) | Every listener evicts the oldest of them to make room, so they cannot lock clients out. |
| [Sharing slots and connections among tenants](tenant-shares.md) | A tenant that is alone may fill a gateway, but a band of memory is kept for others. |
| [One fair queue, and a short queue for the CPU](one-fair-queue.md) | At every resource, the tenant that holds least goes next. A gateway starts work only as fast as its cores can take it. |
| [A burst costs nothing after it ends](overload.md) | Deadlines go to every hop, a tenant with a long queue has new work refused, and retries have a budget. |

## Storing bytes

| | |
|---|---|
| [Credit and replication: how a client's window reaches three disks](credit-and-replication.md) | Three storage nodes are sent the pages that the client's blocks arrived in. A late third copy is not waited for. |
| [Erasure coding](erasure-coding.md) | Large uploads are coded in the gateway as they pass, so they are written only once. |
| [Bursts: what a client holds back, and for how long](bursts.md) | A client holds a slow upload back until it has enough to be coded. |
| [How a storage node lays out its disk](storage-layout.md) | Blocks are written in the order of their arrival, and a restart has no log to replay. |
| [What a storage node spends, and how small requests get past bulk](storage-speed.md) | Direct writes beat buffered ones, and sending to three nodes beat a chain. Bulk has its own threads. |
| [Sharing one disk between bulk, small puts and repair](sharing-a-disk.md) | Direct writes need huge pages, and repair gives way to clients. |
| [Starting with an unreadable sector](unreadable-sectors.md) | A storage node treats it as damage, and destroys nothing that it may name. |

## The catalog

| | |
|---|---|
| [The catalog is our own Raft shard, and no longer etcd](catalog-on-raft.md) | Why etcd was chosen, why it lost, and what we now have to test ourselves. |
| [The catalog's rules run in the shard](rules-in-the-shard.md) | A write is one command to the shard's leader, so gateways no longer race. |
| [The catalog and its receipts](catalog-receipts.md) | Each write's result is stored in the commit of its object. |
| [Linearizable reads in one round trip](catalog-reads.md) | The leader answers, while another member confirms that it still leads. |
| [Every wait is counted by the shard's own clock](logical-clock.md) | No wall clock can shorten a wait, and a wrong one blocks no write for long. |
| [A catalog that stops growing](catalog-size.md) | Most writes' results are kept for minutes, and not for a day. |
| [A catalog member rejoins by moving its shard to a new term](rejoin-term.md) | A member that starts moves a majority to a new term, so that promises which it may have forgotten no longer count. |
| [A slow leader hands over](slow-leader.md) | Raft replaces only a silent leader, so a slow one gives way by itself. |
| [What a catalog member trusts RocksDB and raft-engine to do](shard-libraries.md) | They are trusted to checksum and to recover from a crash, and we guard against six traps in them. |
| [A second reading of the Raft catalog](catalog-review.md) | A damaged end of the log is told from a torn one, a caller names its shard, and a restore keeps objects' ages. |
| [Moving a key range, and growing the cluster](range-moves.md) | A range is copied while it is written, and frozen only for the last changes. |
| [A key range moves as files and a log of changes](moves-by-files.md) | Table files are copied, and then a numbered log of the changes that were made meanwhile. |
| [What a restore must not do](restore.md) | It must not repeat a version, or delete what was written after the backup. |

## Operations on objects and buckets

| | |
|---|---|
| [Multipart uploads, and the S3 front that needs them](multipart.md) | A part is an ordinary write, and completing moves no bytes. |
| [Copying an object onto itself](self-copies.md) | Such a copy commits only over the version that it read. |
| [A bucket that is made again keeps its id](bucket-ids.md) | So a write that is resent after the delete is still recognised. |
| [What a deleted bucket leaves behind](bucket-generations.md) | A generation number keeps the old bucket's unfinished uploads out of the new one. |
| [A feed that loses nothing, and gets that wait](feed.md) | One log for each range, which a split copies whole. A shard reports that a key may have changed, and the gateway reads again. |

## Failure, repair and collection

| | |
|---|---|
| [When a client leaves its gateway](client-recovery.md) | It leaves a silent gateway only when another answers. |
| [Resuming an upload](resuming-uploads.md) | The client verifies what was saved without reading it again, and keeps a pipe's bytes until they are saved. |
| [One measure of a peer's health](peer-health.md) | Work leaves a slow peer at once, and a connection does so only when the trouble lasts. |
| [A gateway that is cut off from the cluster](cut-off-gateways.md) | It tells its clients, and goes on serving. They leave only for a gateway that is not cut off. |
| [The keeper asks every storage node itself](watching-storage-nodes.md) | Letting nodes ask each other was cheaper, and hid those that the keeper could not reach. |
| [Repair, moves, and what "healthy" means](repair.md) | There is no queue of repairs. The keeper compares nodes, and a move is a repair. |
| [Auditing the disks](audit-of-the-disks.md) | The keeper keeps checking that the disks have every chunk that the catalog names. |
| [A true health report](true-health-report.md) | Lost means known to be gone, and garbage is never taken for a lack of copies. |
| [Failure domains that change](failure-domains.md) | Groups move until their copies are apart, and the health report counts domains, not nodes. |
| [Collection: freeing space without ever freeing the wrong thing](collection.md) | An upload is first stopped from ever committing, and only then are its chunks deleted. |
| [One name must not hold up collection](fair-collection.md) | The keeper reads a name's records once in a pass, however much garbage that name has. |
| [Collection keeps up with clients that saturate the cluster](collection-keeps-up.md) | Garbage is removed in large commands, several at once, and deletions share their syncs. |

## Speed

| | |
|---|---|
| [The gateway: wake-ups, threads and overload](gateway-speed.md) | Waking threads costs more than TLS. The gateway keeps one runtime, with threads to spare. |
| [The short path: waking a small request as seldom as it has hops](short-path.md) | Tasks run on the thread that woke them, and a thread that has synced writes the replies. |
| [Which thread touches a byte](threads-and-caches.md) | A storage node keeps each connection on one thread. A second runtime for bulk made the gateway worse. |
| [A catalog member's threads](shard-threads.md) | Raft and its links have one thread, clients a pool, and the log's syncs another. |
| [Framing TLS records ourselves](tls-records.md) | rustls shakes hands and derives keys; our own framing saves three copies of four, and a sixth of a download's CPU. |
| [The floor is a bare relay](bare-relay.md) | Benchmarks compare Keelhaul with the least that the same hops, encryption and syncs can cost. |

## Clients and the S3 front

| | |
|---|---|
| [The Go client](go-client.md) | Written from the specification, and about as fast as the Rust command line. |
| [Where the specification fell short](specification-gaps.md) | A client written from the text alone found thirteen gaps, none in the credit rules. |
| [The Python client](python.md) | Python's own thread drives each operation, and closing a file after an exception does not save it. |
| [`sync` compares checksums](sync-checksums.md) | Times would be faster, but can miss an edit for ever. |
| [`object_store`'s ETag is the version](object-store-etags.md) | A version never comes back, as a hash of the bytes can. |
| [Requests that pass for others](edges.md) | The front refuses a write that has anything which it does not know. |
| [What one client stores, another must be able to read](stored-values.md) | The S3 front escapes ETags and reads `+` as S3 does. Downloads are synced before their rename. |
| [URLs for a prefix, and a writer that does not wait](prefix-urls.md) | An HMAC in the path. ffmpeg waits for no answer, so its puts of one name commit in order. |
| [A bucket's settings, and a lease in place of invalidation](bucket-settings.md) | They are one record in the root shard. A change returns only after every front's cached copy has expired. |
| [Stalled HTTP clients](stalled-http-clients.md) | A key opens connections as it needs them, and a transfer that has stopped gives up its pages. |
| [The S3 front as a role](front-as-a-role.md) | It is in the topology, but has a token and no certificate. |

## Running a cluster

| | |
|---|---|
| [Who says which nodes there are](roster.md) | The list of nodes has a revision, and the newest wins. |
| [Revoking a token](revocation.md) | The list is in the cluster map, and a gateway ends the token's connections. |
| [What is each stream waiting for?](seeing.md) | Streams do not report it. The gateway works it out when an operator asks. |
| [Packages](packages.md) | One script packs a built program, and the tests run the install guide under a real systemd. Also bundles, ranges of hosts, and each bucket's use. |

## Testing and measuring

| | |
|---|---|
| [The checker](checker.md) | Plain rules name the broken promise, and a search for a linearization catches the rest. |
| [The fault suite, and what it found](fault-suite.md) | Real processes are broken from outside. The worst bugs that it found were in the etcd member. |
| [The shard's simulator](shard-simulator.md) | The production state machine under seeded faults. Every safeguard is taken out once, and the simulator must notice. |
| [Simulating a whole cluster](cluster-simulator.md) | The servers' own threads run as coroutines, beneath which the C library is replaced. Only sockets and disks have seams. |
| [Histories from several machines](clocks-across-machines.md) | The load generators measure their clocks against each other, and some reads are judged with no clock. |
| [Creep: three leaks that only a long run shows](creep.md) | A long run fails if anything keeps growing. Three leaks had gone unnoticed. |
| [Fuzzing, and a second reading for security](fuzzing.md) | The fuzzers found nothing, and a reader found five faults. |
| [The first reading of the code against the promises](first-reading.md) | It found a flipped bit that could lose an object, and a resent put that was applied twice. |
| [What three audits missed](what-audits-missed.md) | They broke machines under polite clients, and believed the system's own reports. Twelve faults lay outside that, and each kind now has tests. |
| [What the first whole runs of the tests found](flaky-tests.md) | Three of the failures were bugs in the system, and the rest were the tests' own. |
| [How long the tests take](test-time.md) | Most of them wait, so they run side by side. The fault suite computes, and runs alone. |
| [The load generator](load-generator.md) | It makes and checks bytes at 40 GB/s or more, and starts operations from a thread of their own. |
| [Runs on separate machines](separate-machines.md) | Only a slow gateway or a slow catalog leader was felt. The whole farm ran once, and popular names held it back. |

## The servers' code

| | |
|---|---|
| [Ids that are not integers](typed-ids.md) | The protobuf messages hold the typed ids themselves, with the same bytes. |
| [Half as many timers](fewer-timers.md) | A few named times in each crate, and multiples of them. |
| [What became a library's job, and what did not](libraries-in-the-servers.md) | The signer, the histogram and request ids did. Sizes and times did not. |

## Replaced

These describe designs that are gone. They are kept for their figures and their mistakes, and each links to its successor.

| | What it was | What replaced it |
|---|---|---|
| [One name, forty gateways](hot-names.md) | Gateways that lost a race for a name queued their writes in the catalog, and one committed them all. | Rules that run in the shard |
| [Making the catalog cheap, and where its requests are batched](catalog-speed.md) | A batch protocol to etcd, in place of gRPC. | Our own Raft shard |
| [Tuning the catalog member](catalog-node-tuning.md) | Threads, elections and compaction in the etcd member. | Our own Raft shard |
| [A flipped bit in a catalog member](catalog-damage.md) | Two ways in which a flipped bit got past the etcd member's checksums. | Our own Raft shard |
| [A catalog member that comes back with an old or empty disk](catalog-rejoin.md) | A member that started asked both others how far their logs went. | The rejoin term |
| [When `retention` trusted clocks](retention-and-clocks.md) | A wrong wall clock could have a write applied twice. | The logical clock |
| [Taking turns](taking-turns.md) | Tenants were served round-robin, and nothing was refused. | One fair queue |
