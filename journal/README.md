# The journal

One file for each decision: the problem, the options with their numbers, the choice, and the guesses
that were wrong. Each describes the code as it was then, and names the commits of the losers.

## The transport

| | |
|---|---|
| [Why not HTTP/2 or QUIC](why-not-http2-or-quic.md) | Neither can take credit back, so a stalled stream either freezes its connection or pins memory. |
| [The credit design](credit.md) | Credit is counted in blocks, each backed by a page. No floor; a reserve for streams that can move. |
| [The credit policy has no I/O and no clock](credit-policy-core.md) | Three controllers take counts and return counts, so they are tested on a stepped clock. Each end of a stream has its own type. |
| [Charging a request for what it holds](charging-requests.md) | Real memory was several times the budget. Large requests, layouts and unread lists are now charged to their tenant. |
| [What a parked stream costs](parked-streams.md) | Under 4 KiB, measured from outside. What a request needs only while other nodes work for it is charged apart. |
| [Connections that never show credentials](strangers.md) | Every listener evicts the oldest of them to make room, after a grace that follows honest peers' times. |
| [Slots for small operations](reserved-slots.md) | A client may ask for four slots on each connection that slow streams cannot take. |
| [Where the specification fell short](specification-gaps.md) | A client written from the text alone found thirteen gaps, none in the credit rules. |

## Storing objects

| | |
|---|---|
| [Credit and replication](credit-and-replication.md) | Bounded appends share the client's pages. A late third copy gets a short margin, then is left behind. |
| [Erasure coding](erasure-coding.md) | Stripes are coded as they pass. Each position of a group is a column of its own, and a stripe takes over the pages of an ordinary window. |
| [The storage layout](storage-layout.md) | Blocks in order of arrival; segments with a table at the front, and no log to replay. |
| [The catalog on Raft and RocksDB](catalog-on-raft.md) | Why etcd was chosen, why it lost, and what we now have to test ourselves. |
| [The catalog and its receipts](catalog-receipts.md) | A commit is a pure function of the keys that it read, and its receipt lives in the record. |
| [The catalog's rules run in the shard](rules-in-the-shard.md) | A write is one command, so gateways no longer race, and six mechanisms against the race are gone. |
| [Multipart uploads](multipart.md) | A part is an ordinary write, and completing moves no bytes. |
| [Copying an object onto itself](self-copies.md) | It commits only over the version that it read, and that version is no part of the request's identity. |
| [What a deleted bucket leaves behind](bucket-generations.md) | Uploads and checkpoints name their bucket's generation, and each range knows the current one. |
| [A feed that loses nothing, and gets that wait](feed.md) | One log for each range, which a split copies whole. A shard reports that a key may have changed, and the gateway reads again. |

## The S3 front

| | |
|---|---|
| [URLs for a prefix](prefix-urls.md) | An HMAC in the path. ffmpeg waits for no answer, so its puts of one name commit in order. |
| [A bucket's settings](bucket-settings.md) | One record in the root shard. A change waits out the fronts' lease, so none has to be told. |
| [Stalled HTTP clients](stalled-http-clients.md) | A key opens connections as it needs them, and a transfer that has stopped gives up its pages. |
| [The front as a role](front-as-a-role.md) | It is in the topology, but has a token and no certificate. |

## Surviving failures

| | |
|---|---|
| [A catalog member with an old disk](catalog-rejoin.md) | Replaced by the next entry. It asked both others how far they were, which could stall, and did not extend to five members. |
| [Rejoining by fencing](rejoin-by-fencing.md) | A member that starts moves a majority to a new term, so its old promises no longer count. Every start costs one quick election. |
| [The shard's simulator](shard-simulator.md) | The production state machine under seeded faults. Every safeguard is taken out once, and the simulator must notice. |
| [Simulating a whole cluster](cluster-simulator.md) | The servers' own threads run as coroutines, beneath which the C library is replaced. Only sockets and disks have seams. |
| [Trusting RocksDB and raft-engine](shard-libraries.md) | Damage is noticed or looks like an old disk. Their kinds of error, the recovery of an empty log, and ingested files are not trusted. |
| [How the client rides through](client-recovery.md) | It leaves a silent gateway only when another answers, and resumes from checkpoints. |
| [One measure of a peer's health](peer-health.md) | Work leaves an outlier at once, and a connection only when the trouble lasts. Reads are spread by the time spent waiting. |
| [A gateway that is cut off](cut-off-gateways.md) | It says so and serves on. A client leaves only for a gateway that says otherwise. |
| [Repair](repair.md) | No queue of work: the keeper compares groups, and a move is a repair. |
| [Auditing the disks](audit-of-the-disks.md) | The catalog is held against the disks all the time, and a pass vouches only for the processes that it saw. |
| [Failure domains that change](failure-domains.md) | Groups move until their copies are apart, and the report counts domains, not nodes. |
| [Collection](collection.md) | Fence the upload first, then look for references. No clock decides. |
| [One name must not hold up collection](fair-collection.md) | One proof for each name in a pass, and expiry rules take turns. |
| [Starting with an unreadable sector](unreadable-sectors.md) | A storage node treats it as damage, and destroys nothing that it may name. |
| [The checker](checker.md) | Rules first, then a search. It catches every planted defect, and its audit closed two holes. |
| [Histories from several machines](clocks-across-machines.md) | Parts measure their clocks against each other, and pass word of their puts, so that some reads are judged with no clock. |
| [A flipped bit in a catalog member](catalog-damage.md) | Two ways past the rows' checksums: a wrong revision, and a wrong page length. |
| [The fault suite](fault-suite.md) | Faults come from outside the processes. The worst bugs that it found were in the catalog member. |
| [Creep](creep.md) | Abandonment is counted in the catalog too. Its own growth was receipts that the purge passed over, and fences. |
| [`retention` still trusts clocks](retention-and-clocks.md) | A gateway whose clock was far behind could have an application's key applied twice. |
| [The logical clock](logical-clock.md) | Every wait is counted by the shard. Old keys are refused by spans of dates, so a wrong clock blocks no write for long. |
| [What three audits missed](what-audits-missed.md) | They broke machines under polite clients, and believed the system's own reports. Twelve faults lay outside that, and each kind now has tests. |
| [Flaky tests](flaky-tests.md) | Three were bugs: in form uploads, in popular names, and in when the heap is synced. The rest were the tests' own. |
| [How long the tests take](test-time.md) | Most of them wait, so they run side by side. The fault suite computes, and runs alone. |

## Speed

| | |
|---|---|
| [The load generator](load-generator.md) | Contents are a pad and a mask, and arrivals have a thread of their own. |
| [The gateway](gateway-speed.md) | Wake-ups cost more than TLS. Slow uploads are gathered, and work-stealing stays. |
| [The short path](short-path.md) | Tasks run on the thread that woke them, and a thread that has synced writes the replies. What is left is hops and cold caches. |
| [Bursts](bursts.md) | A client holds a slow upload until it has a stripe, within half of its memory. Slow downloads gained less than in the prototype. |
| [The floor is a bare relay](bare-relay.md) | It replaces a limit that could be beaten. What is left above it is mostly not copies or checksums. |
| [Framing TLS records](tls-records.md) | rustls shakes hands and derives keys; our own framing saves three copies of four, and a sixth of a download's CPU. |
| [Sharing a disk](sharing-a-disk.md) | Direct writes need huge pages; repair paces itself and gives way; popular names set the put p99. |
| [Which thread touches a byte](threads-and-caches.md) | A storage link stays on one thread. A second runtime for bulk made the gateway worse. |
| [Storage nodes](storage-speed.md) | Direct writes beat buffered ones, and fan-out beat a chain. Bulk has its own threads. |
| [A catalog member's threads](shard-threads.md) | Raft and its links have one thread, clients a pool, and the log's syncs another. |
| [A second reading of the Raft catalog](catalog-review.md) | A damaged end of the log is told from a torn one, a caller names its shard, and a restore keeps ages. |
| [Tuning the catalog member](catalog-node-tuning.md) | Few threads, and a tie-break that shortens elections. |
| [Reads in one round trip](catalog-reads.md) | The leader answers, and one follower vouches for its term. |
| [Making the catalog cheap](catalog-speed.md) | A batch protocol in place of gRPC, with batching in both the gateway and the member. |
| [A catalog that stops growing](catalog-size.md) | A library's keys are remembered for minutes, versions need no fence, and grace is counted in the catalog. |
| [Collection keeps up](collection-keeps-up.md) | Large commands that read nothing, several at once; and deletions that share their syncs. |
| [The keeper asks every storage node itself](watching-storage-nodes.md) | Letting nodes ask each other was cheaper, and hid those that the keeper could not reach. |
| [One name, forty gateways](hot-names.md) | Losers of a race leave offers, and one process commits them all. A busy winner must look for them, or slow commits starve the rest. On the whole farm, wasted races and abandoned offers stopped puts for good; both are fixed. |

## Growing, running and using it

| | |
|---|---|
| [Packages](packages.md) | One script packs a built program, and the tests run the install guide under a real systemd. Also bundles, ranges of hosts, and each bucket's use. |
| [Moving a key range](range-moves.md) | Copy while it is written, and freeze only for the last changes. |
| [Moves by files](moves-by-files.md) | Table files, then a numbered log of changes. The median is estimated from 64 paths through the names. |
| [Taking turns](taking-turns.md) | Each part that can be the slowest has its own line, in which tenants alternate. That holds overload back, and refuses nothing. |
| [One fair queue, and a short queue for the CPU](one-fair-queue.md) | The tenant that holds least goes next. A modest tenant really waited for a core, so work is started only as fast as keeps the scheduling delay short. |
| [A burst costs nothing after it ends](overload.md) | Deadlines go to every hop, a standing queue refuses its own tenant's new work, and retries have a budget. |
| [Runs on separate machines](separate-machines.md) | Only a slow gateway or leader is felt, and both are now left. The whole farm ran once: it grew 3.7 times from ten gateways, and hot names held it back. |
| [What is each stream waiting for?](seeing.md) | Streams do not report; a census works it out when someone looks. |
| [Revocation, tenants and backups](trust.md) | How rights are taken back and slots shared, and what a restore must not do. |
| [Python, and the other ways in](python.md) | `close()` does not mean "save", and `sync` compares checksums. |
| [Requests that pass for others](edges.md) | A library that ignores what it does not know turns a narrow request into a wide one. Writes now take only what is listed. |
| [What one client stores, another must be able to read](stored-values.md) | The S3 front escapes ETags and reads `+` as S3 does. Downloads are synced before their rename. |
| [The Go client](go-client.md) | Written from the specification, and about as fast as the Rust command line. |

## The servers' code

| | |
|---|---|
| [Ids that are not integers](typed-ids.md) | The protobuf messages hold the typed ids themselves, with the same bytes. |
| [Half as many timers](fewer-timers.md) | A few named times in each crate, and multiples of them. |
| [What became a library's job](libraries-in-the-servers.md) | The signer, the histogram and request ids did. Sizes and times did not. |
