# The journal's index

`make format` writes this page. Do not edit it.

## Decisions

- [Storage nodes keep an archive of each shard's log](archive-of-the-log.md).
- [What the fixes to the known bugs cost](cost-of-the-fixes.md).
- [A mount gives each version its own inode, and asks /proc which close saves](mount.md).
- [The notifier posts one event at a time, and keeps its place as a mirror does](notify.md).
- [One model for every feature](one-model.md).
- [A download keeps its version](pinned-versions.md).
- [A revocation is never refused for want of room](room-for-revocations.md).
- [A failure domain may hold one piece fewer than the parity](shared-domains.md).
- [One command, and one routine, put a change in force](terms.md).
- [A request passes through `s3s` twice: for its signature, and to be parsed](two-passes-through-s3s.md).
- [An undo draws a number, and later versions carry it](undo-numbers.md).

### Clients and the S3 front

- [A job is its warden's descendants, and any error spoils all of it](a-job-is-its-wardens-descendants.md). Namespaces would have needed a second way for ordinary users.
- [A front caches a bucket's settings for 500 ms, and a change waits that long](bucket-settings.md). So no front has to be told of a change.
- [A copy chooses an alias for its version as it begins](copy-aliases.md). A long copy's answer must leave before its version has a number.
- [An alias has a date, and the commit spends it](dated-aliases.md). A rule cannot scan, so it remembers recent aliases and refuses old ones.
- [A front says that it is stopping before it stops](draining-a-front.md). A restart of a front ended live encoders.
- [The S3 front escapes the ETags that other clients have stored](escaping-etags.md). One odd ETag had spoiled the listing of a whole bucket.
- [The S3 front sends an ETag at the end of the body, and the catalog tests it](etags-at-the-commit.md). The front then keeps no state.
- [The S3 front allows for ffmpeg, which never waits for an answer](ffmpeg-puts.md). It had reported success for streams that were incomplete.
- [Finishing an upload takes a count, and refuses any other set of parts](finishing-an-upload.md). Joining whatever is there would cut a film short unnoticed.
- [Over HTTP, a follow is a chunked answer, and a failed one is a reset](following-over-http.md). ffmpeg took a follow that was cut for a whole one.
- [The S3 front is a role of the cluster, but has only a client's rights](front-as-a-role.md). It is the one process that anybody can reach.
- [The gateway binds the key of a small write that comes through S3](gateway-binds-a-key.md). An SDK's put cost two commands of the catalog.
- [The Go client is written from the specification, in pure Go](go-client.md). It is about as fast as the Rust command line.
- [HTTPS uses our own TLS records, and encrypts blocks out of their pages](https-records.md). Two copies fewer for each byte of a download.
- [`cp` dies at once on Ctrl-C, unless it has files to remove](interrupting-cp.md). A signal handler could save half of a piped upload.
- [A lifecycle rule is in force only while both its bucket and the cluster map have it](lifecycle-rules.md). In the map alone, they could outlive their bucket.
- [Large S3 bodies are hashed together, beside their sending](md5-in-lanes.md). MD5 was 30% of a put.
- [`mount` is read-only, because no close can tell that a file is finished](mount-is-read-only.md). A writer that fails closes its file just as one that is done.
- [`object_store`'s ETag is the version](object-store-etags.md). A version never comes back, as a hash of the bytes can.
- [A URL for a prefix carries an HMAC in its path](prefix-urls.md). A presigned URL covers only one name.
- [Python's own thread drives each operation of the Python client](python.md). No thread of the library then needs the interpreter's lock.
- [The S3 front refuses a write that has a parameter which it does not know](refusing-unknown-parameters.md). Ignoring one had turned the delete of a part into that of the object.
- [The same `cp`, run again, resumes](resuming-cp.md). A key that resumed would also have made a later copy do nothing.
- [A gateway can serve S3 itself](s3-in-a-gateway.md). One hop of TLS fewer for each byte.
- [S3's versions are the cluster's own, and only a signed request may name one](s3-version-ids.md). A public bucket would otherwise serve what had been withdrawn.
- [The specification was tested by writing a client from it alone](specification-gaps.md). That found thirteen gaps, none in the rules for credit.
- [A stalled HTTP client costs the S3 front little, and holds back no other](stalled-http-clients.md). 520 stalled puts had blocked an access key.
- [`sync` compares checksums, and not times](sync-checksums.md). Times would be faster, but can miss an edit for ever.
- [A downloaded file is synced before it is renamed into place](syncing-downloads.md). A power cut could leave an empty file.
- [A ticket for each call of AWS's SDK for C++](tickets.md). A resend and a forked process send the same bytes, until the front speaks first.
- [A write of the SDK for C++ that is not redirected goes by its second](twins.md). What cannot be redirected cannot be told from its resend.

### Failure, repair and collection

- [Each connection is assigned a gateway, and returns to it](assigning-gateways.md). Random choice left the fullest gateway at 1.3 times the mean.
- [The audit uses only its fence, and chunks are committed in one place](audit-by-its-fence-alone.md). Why the audit waits for no gateway.
- [The keeper keeps checking that the disks have every chunk that the catalog names](audit-of-the-disks.md). 200 of 300 objects were unreadable while the cluster called itself healthy.
- [A rebuild reads from its least busy sources](busy-sources.md). Each step waited for the slowest of six fixed sources.
- [Small operations go to the connections that answer quickly](choosing-a-connection.md). Ejection missed noisy machines, and let slow downloads fill the other connections.
- [A client leaves a silent gateway only when another answers](client-recovery.md). Leaving for silence alone dropped every connection at each short pause.
- [A replaced version is collected with no fence](collecting-old-versions.md). Its upload has committed, and cannot do so again.
- [Garbage is removed in large commands, several at once](collection-keeps-up.md). Clients had made garbage twice as fast as the keeper freed it.
- [An upload is stopped from committing before its chunks are deleted](collection.md). So no clock decides whether a deletion is safe.
- [A gateway that is cut off from the cluster tells its clients, and goes on serving](cut-off-gateways.md). It cannot tell its own trouble from an outage that all gateways share.
- [When failure domains change, copies move until they are apart](failure-domains.md). Losing one rack had lost objects.
- [The keeper reads a name's records once in a pass, however much garbage it has](fair-collection.md). One upload whose parts were sent twice had stopped all collection.
- [Orphaned chunks are found with a Bloom filter of the catalog](finding-orphans.md). Asking about each chunk would add three reads to every write.
- [One state machine says whether a gateway may serve](gateway-standing.md). How a gateway decides to serve, and why any shard is enough.
- [A gateway is judged only by the races that it loses](gateways-on-trial.md). One rule judges gateways, and pings and their own word only raise the doubt.
- [A storage node that is removed while it is dead counts as an empty disk](giving-up-dead-nodes.md). Two dead nodes could never be removed.
- [The health report reads every key range, and compares storage nodes' epochs with the map](health-by-observation.md). A shard that had been made anew passed for healthy.
- [The health report is made afresh for each request](health-report.md). Scripts wipe the next node as soon as they see "healthy".
- [A small write that is late goes to a second group too](hedged-small-writes.md). Two silent nodes had held a put for nine seconds.
- [A call that is late gets a rival at another gateway](hedging-calls.md). Pings said nothing of a gateway that half works, and cancelling fed overloads.
- [Repair goes by the idle time of each disk that it uses](idle-time-repair.md). One rate was too fast for a spinning disk, and too slow for an idle one.
- [The leading keeper leases key ranges to the others](keepers-share-passes.md). One keeper did everything, and two restarts cost a whole audit.
- [A pipe's bytes stay in memory until they are durable](keeping-a-pipes-bytes.md). Asking for a checkpoint early keeps a slow link busy.
- [Work leaves a slow gateway by two measures, and connections leave by lot](leaving-slow-gateways.md). The old rules were for broken gateways, and made busy ones flap.
- [Moving a placement group is a repair](moving-a-group.md). So there is no progress to record or recover.
- [Nodes call a gateway with ordinary requests](nodes-call-gateways.md). A refusal cannot wait, and should not mean success.
- [A shard's leader proves that it has every confirmed write](notes.md). An old shard had served until somebody objected, and each put paid a third sync.
- [A storage node paces its own repairs, and gives way to clients](pacing-repair.md). Repair had multiplied the wait of small puts.
- [Interrupted transfers resume in turn](pacing-resumed-transfers.md). Resuming all at once kept the network full.
- [Clients and gateways judge their peers with one measure of health](peer-health.md). Work leaves a slow peer at once, and a connection only when the trouble lasts.
- [A client pings fast only while a small operation is waiting](pinging-on-demand.md). Faster routine pings would have cost every parked connection.
- [Groups follow capacities, and writes follow free room](placing-by-bytes.md). Mixed disks had been unhealthy from half full.
- [A node stops when its files are removed, and takes only an empty folder for a new disk](removed-files.md). Writes had been saved into files that no start would find.
- [A fence is removed within minutes, unless an older upload is still running](removing-old-fences.md). They had piled up for a day.
- [The keeper finds what to repair by comparing nodes, and keeps no queue](repair.md). A queue is wrong after a wiped disk or a lost message.
- [A restart audits only the node's groups, if their other members have kept their disks](restarts-without-a-pass.md). One restart of a storage node would have meant a day of ill health at ten billion objects.
- [A resumed upload is verified with one running checksum](resuming-uploads.md). Reading the saved bytes again is the cost that resuming is meant to save.
- [A node that returns gets its groups back](returning-nodes.md). A reboot had copied a machine's data twice.
- [A large disk is rebuilt by about as many disks as there are](spreading-repair.md). An emptied disk would have taken eleven days.
- [A storage node answers for its status on threads of their own](status-threads.md). Busy nodes had been taken for dead.
- [The keeper is sent, and looks into, only the groups that have changed](surveys-of-what-changed.md). Each second's survey cost as much as the cluster was large.
- [The sweep goes by windows of groups that fit its filter](sweep-in-windows.md). The sweep's filter had to hold every chunk of the cluster.
- [Real keepers are measured beside stand-ins for ten thousand disks](ten-thousand-disks.md). The keeper lost its lead again and again beside ten thousand disks.
- [A report that is true in both directions](true-health-report.md). Lost means known to be gone, and garbage is never taken for a lack of copies.
- [A write's outcome is unknown only if an attempt sent its whole body](unknown-outcomes.md). Otherwise the application can rely on its having failed.
- [The keeper asks every storage node itself](watching-storage-nodes.md). Letting nodes ask each other was cheaper, and hid those that the keeper could not reach.
- [The keeper chooses a shard's witnesses, and a lone gateway stops](witness-lists.md). A list that follows every death can strand a shard.

### In the clients and commands

- [A Python writer saves only on a positive sign](python-close.md).

### Operations on objects and buckets

- [An access log whose names show what is missing](access-log.md). No log had said who read an object.
- [A generation number keeps a deleted bucket's uploads out of its successor](bucket-generations.md). Keeping the id had kept the old uploads too.
- [A bucket that is made again keeps its id](bucket-ids.md). A write that is resent after the delete is still recognised.
- [Any writer finishes the delete of a bucket](deleting-a-bucket.md). It then needs no lock and no timeout.
- [A gateway reads a watched log once, for all its watchers](feed-tails.md). Idle watchers share one read, and a busy log is read five times a second.
- [A bucket's feed is one log in each range of the catalog](feed.md). A write commits its entry on its own shard, and a split copies the log whole.
- [Versions of one name share a layout, which one record counts](kept-versions.md). A delete or an overwrite can be undone, and no bytes move.
- [Followers meet their writer in the storage nodes](live-uploads.md). Gateways then need no links to one another, and a flush costs no commit.
- [A mirror's place is a row of its own, and its lineage is saved beside the looks](mirror-places.md). Saves that touch no settings need no rests.
- [A mirror writes on condition, and an absent name has a number](mirror.md). A conditional write orders any number of mirrors, and a fence stops a write that is still on its way.
- [A part is an ordinary write, and completing an upload moves no bytes](multipart.md). A transaction cannot check 10,000 parts.
- [A copy of an object onto itself commits only over the version that it read](self-copies.md). It could undo a write that came in between.
- [A waiting request is told only that a key may have changed](waiting-for-a-write.md). Polling costs too much, and a pushed value could be stale.
- [Flushes have their own share of the cores, and short ones need no read](what-a-flush-costs.md). Behind thousands of transfers, a live stream got one turn in 8 s.

### Running a cluster

- [A bucket's size is added up by the audit, and not counted at each put](bucket-usage.md). A counter would be one more key in every put.
- [Each machine is given a bundle with only its own files](bundles.md). A thousand machines should not each hold a list of a thousand.
- [A cluster has one level, which rises in two steps](cluster-levels.md).
- [A node's connections to other nodes may take only half of its memory](connections-in-the-budget.md). With 500 nodes they had taken all of the keeper's.
- [Packages are made by one script, and tested under a real systemd](packages.md). The systemd units had never run.
- [Revoked tokens are listed in the cluster map, and their connections are ended](revocation.md). No request then has to check its token.
- [The list of nodes has a revision, and the newest wins](roster.md). Keepers with different configs had undone each other's changes.
- [A gateway works out what its streams are waiting for only when it is asked](stream-census.md). Otherwise every request would pay for it.

### Sharing connections and memory

- [Time counts against a peer only in its own turn, and a gateway holds only a few seconds](a-peers-time.md). Each wait of our own had needed its own excuse.
- [A window bounds a gateway's small work while cores are short](a-window-for-small-work.md). The floor of a rate can be more than the cores do, and a refusal costs them too.
- [A request is charged for all the memory that it holds](charging-requests.md). Real memory had been several times the budget.
- [A tenant's clients take turns in every fair queue](clients-take-turns.md). A farm is one tenant, so fairness among tenants did not protect it from itself.
- [A stream has no credit until it asks](credit-on-request.md). Two blocks for every stream would have taken 1.2 GiB.
- [The credit policy has no I/O and no clock](credit-policy-core.md). It can then be tested on a simulated clock.
- [Credit is counted in blocks, and each is backed by a page of memory](credit.md). Counting bytes needed three more rules, for tiny frames and tiny windows.
- [A transfer whose bytes are moving is never failed, and a connection is not blamed for its own queue](moving-transfers.md). On a slow link, a connection's own queue looked like a fault.
- [A client's operation has one clock, which runs only while it waits for a gateway](one-clock.md). A deadline that always ran needed an excuse for each kind of wait.
- [At every shared resource, the tenant that holds least goes next](one-fair-queue.md). A round robin gave more to tenants with large requests.
- [A small upload is sent on its connection's credit](opening-allowance.md). Carrying it inside the opening frame would hold up the frames behind it.
- [Under overload, new work is refused before anything is written](overload.md). A burst of 12 s had stopped puts for 67 s.
- [A gateway holds bulk back by the delay that it measures, and its connections take turns in one window](pacing-bulk.md).
- [The pacer allows for the delay that remains when bulk pauses, and a crowd holds only those who meet its queue](pacing-by-what-remains.md).
- [The pacer keeps a reserve of blocks against noise, and is on by default](pacing-on-noisy-networks.md).
- [A gateway starts work only as fast as its cores can run it](pacing-the-cpu.md). A modest tenant had waited for a core, and not in any queue.
- [A stream that waits for its client costs a gateway 4 KiB](parked-streams.md). It was charged 12 KiB, and nobody had measured it.
- [Each connection can reserve four slots for small operations](reserved-slots.md). Slow streams had taken every slot, and 1.3% of small gets were served.
- [Links to 4,000 disks in a gateway of 1 GiB](resting-links.md). A quiet storage link stays open for a fifth of its charge.
- [A client's retries are limited by a budget that its successes refill](retry-budget.md). Backoff alone sends over a hundred times as many retries.
- [New streams are sent first, in writes of half a millisecond](sending-order.md). A thumbnail must not wait for 127 large transfers.
- [Spare memory is shared in proportion to what is still free](sharing-spare-memory.md). Equal shares cannot be taken back from a stream that has stalled.
- [Bulk that is backed up cannot take the memory of small requests](small-requests-under-overload.md). An overloaded gateway used to collapse.
- [A client that is short of memory drops a stalled download's unread blocks](stalled-downloads.md). Bytes that have arrived cannot be taken back in any other way.
- [Connections that show no credentials are evicted, oldest first](strangers.md). 4,000 silent sockets had locked clients out.
- [A gateway tells its clients that bulk is waiting its turn, and the reserve grows for fewer reasons](telling-clients-of-the-wait.md).
- [A lone tenant may fill a gateway, but memory above that is kept for others](tenant-shares.md). Slots and connections cannot be taken back.
- [What a request asks for after it has been admitted](what-is-asked-after-admission.md).
- [Keelhaul has its own protocol, and not HTTP/2 or QUIC](why-not-http2-or-quic.md). Neither lets a receiver take credit back, so a stalled stream either freezes its connection or holds memory.

### Speed

- [Benchmarks compare Keelhaul with a bare relay](bare-relay.md). Keelhaul could go below the "limit" that they used before.
- [Work is batched, but never waits for a batch](batch-without-waiting.md). The wait matters more than the CPU.
- [Five small changes did not lower the CPU of bulk](bulk-cpu.md). What is above the floor is spread thinly.
- [A storage node serves bulk on threads of its own](bulk-threads.md). Small requests had waited while bulk was encrypted.
- [A read that the page cache can serve stays on its thread](cached-reads.md). Handing it to another thread cost over three times as much.
- [Small requests between servers are plain calls](calls-on-lines.md). Streams were only a tenth of a small operation's cost.
- [A gateway keeps its shard busy, and sends it fewer batches of commands](catalog-round-trips.md). Small gets had slowed down by waiting for the catalog. About a third of the loss is back.
- [Fetching a block ahead of the cipher, and other changes that did not widen a connection](cold-blocks.md). Both ends of a connection wait for other cores' caches.
- [We did not halve the cost of a small operation, and kept its hops](cost-of-small-operations.md). Every aim was missed, and this says why.
- [A cell's first read goes past the page cache](direct-reads.md). Bringing a cell into the page cache cost three times as much as reading it.
- [A large download is a few long ranges, and the disk writes behind them](downloads-in-ranges.md). Short ranges would lose a version that is replaced meanwhile.
- [Python's `bytes` are allocated once, and filled without the GIL](filling-python-bytes-in-place.md). Every download had taken turns at three copies.
- [The gateway has one work-stealing runtime, with threads to spare](gateway-threads.md). Fewer threads are cheaper, but make small requests wait.
- [The Go client dials all its connections, and counts streams that are about to open](go-spreads-a-burst.md). Eight downloads had shared one connection.
- [A small get asks storage by name while it asks the catalog](guessing-a-chunk.md). It saves a round trip for recent objects, and the tail is spread over every hop.
- [Removing a commit's hand-offs gains a tenth in all, and none was kept](hand-offs-in-a-commit.md). Nine shortcuts in a put's commit, timed second by second in one cluster.
- [Small work first in the kernel](kernel-priorities.md). Servers ask for short turns on a core, and bulk threads interrupt nobody.
- [A coded chunk's last stripe travels with its seals](last-stripe-with-the-seal.md). Half of a slow upload's requests to storage had no bytes.
- [A slice that moves no bulk lasts for 300 us](light-slices.md). Longer slices still would save more CPU, by serving fewer requests.
- [The commit of a slow upload could wait for company](lingering-commits.md). Nobody notices 40 ms after 18 s, and a shard would save an entry.
- [A slow upload's seals linger on the storage nodes](lingering-seals.md). Each piece had taken two requests.
- [A lone download starts with a wide window, and a copy reads ahead](lone-transfers.md). Both waited for round trips.
- [Small operations are given fewer round trips where those are long](long-round-trips.md). Most wrong guesses were of puts under way, and a note waited for the one before it.
- [A busy connection keeps its thread](one-busy-connection.md). The driver changed threads after each batch, and the connection waited for that.
- [An executor that does all of a message's work on one thread gained too little](one-thread-for-a-message.md). It halved a put's context switches, and saved under a fifth of its CPU.
- [Slow streams take fewer and fuller packets](packets-of-slow-streams.md). On the farm a packet costs the same whatever its size.
- [A gateway reads a popular chunk once, in memory that it only borrows](popular-chunks.md). A hit costs the servers under half as much as a miss.
- [The thread that has synced writes the replies](replies-after-a-sync.md). It saves waking another thread.
- [The rules still run twice, and a get still has a task](running-the-rules-twice.md). The second run of the rules is under 1% of a put.
- [Slow uploads seal in rounds, and a fast one keeps eight stripes in flight](seals-in-rounds.md). Each slow upload paid for thirteen syncs of its own.
- [A catalog member gives Raft one thread, clients a pool, and its log's syncs another](shard-threads.md). It had the highest peak, and keeps heartbeats away from the disk.
- [Polling, gathered requests and a commit beside the bytes were not kept](small-path-that-lost.md). Three ways to shorten a small operation, and why none is in the product.
- [A task runs on the thread that woke it](tasks-run-where-woken.md). Waking threads is most of a small operation's cost.
- [A storage node serves each connection on one thread, to keep bytes in one core's cache](threads-and-caches.md). A second runtime for bulk made the gateway worse.
- [A gateway's threads grow with its memory](threads-for-a-full-gateway.md). Eight were too few for all of the farm's streams.
- [Our own code frames TLS records, and rustls does the handshake](tls-records.md). It saves three copies of four, and a sixth of a download's CPU.
- [The tuned build saves a fifth of a small operation's CPU, and the targets are still missed](tuned-build.md). PGO with full LTO cuts CPU and medians, but hardly the p99 beside bulk.
- [Speed work that is kept as a patch](unlanded-speed-work.md). Correctness comes first.
- [Verifying a cached block just before it is encrypted would save a tenth](verifying-as-it-leaves.md). Each popular byte came from memory twice.

### Storing bytes

- [A client moves a slow transfer a stripe at a time](bursts.md). A gateway has no memory to collect a stripe from each slow upload.
- [Decoded blocks are checked by one checksum for each row](checking-parity.md). It does the work of a checksum for every block.
- [A storage node's index is short sorted vectors, at 49 bytes a chunk](chunk-index.md). A hash table paused for 641 ms, and a B-tree took twice the memory.
- [A storage node treats each position in a coded group as a group of its own](coded-columns.md). A node may return to a group at another position.
- [A storage node writes large chunks with direct I/O, from one shared buffer](direct-writes.md). We first chose buffered writes, by a measurement that misled us.
- [Holding bulk writes back did not quicken small puts](disk-as-a-queue.md). On a shared disk, what is ahead of a sync is other nodes' bulk.
- [Large uploads are erasure-coded in the gateway, as they pass](erasure-coding.md). Converting copies later would write 4.5 times the bytes, in place of 1.5.
- [A storage node trusts nothing that a failed sync covered](failed-syncs.md). Linux reports success for the next one.
- [The gateway sends each block to all three storage nodes itself](fan-out-not-chain.md). A chain of nodes cost 5 to 20% more CPU.
- [Direct writes are made from huge pages, and kept short beside small puts](huge-pages-for-writes.md). The memory that a write came from mattered more than the number in flight.
- [A write does not wait long for its third copy](late-third-copy.md). A long wait hid slow nodes, and dropping them at once failed writes.
- [The wait before a read goes to a second node grows with the load](limiting-hedges.md). A fixed limit multiplied an overload.
- [A full disk starts from summaries of its segments, into a packed index](segment-summaries.md). A start had read every record, and a full disk was given up for dead first.
- [A storage node's records have a table at the front, and no log to replay](segment-tables.md). In a log, damage looks like the end, and a delete needs space.
- [A spinning disk gathers cells, reads ahead, and commits twice a second](spinning-disks.md). A cell that was sent in one append had been written in several places.
- [A storage node writes all uploads' blocks in the order of their arrival](storage-layout.md). A file for each chunk, and a sparse file, cost more CPU.
- [A stripe takes over the pages that its blocks arrived in](stripe-memory.md). Granting a stripe as credit would have needed a second kind of window.
- [A gateway has two connections to each storage node](two-links.md). Small requests should not queue behind bulk. The measurement was inconclusive.
- [A storage node starts in spite of an unreadable sector](unreadable-sectors.md). One bad sector had taken a whole disk out of service.
- [An upload reaches three disks as short requests that share its pages](uploads-as-appends.md). The gateway needs no second buffer, and a slow disk slows the sender.

### Testing and measuring

- [A fault test may be changed only if it stays as strict](changing-fault-tests.md). Reviews found two changes too lax.
- [The checker applies plain rules first, and then searches for a linearization](checker.md). The rules name the promise that was broken, and the search catches the rest.
- [The checks run side by side, and a light cluster takes one core](checks-side-by-side.md). The tests mostly wait, so four times as many can run at once.
- [Load generators on several machines measure their clocks against each other](clocks-across-machines.md). A fixed allowance for clocks could neither clear the store nor blame it.
- [A whole cluster is simulated by replacing the C library beneath it](cluster-simulator.md). The servers' own threads then run unchanged.
- [The fault suite breaks real processes from outside](fault-suite.md). The worst bugs that it found were in the etcd member.
- [A test that fails now and then is a bug until its cause is known](flaky-tests.md). Three of the first such failures were bugs in the system.
- [Every decoder is fuzzed, and the code is also read for security](fuzzing.md). The fuzzers found nothing, and a reader found five faults.
- [What we inherit from fsspec, `object_store`, the Go CDK and `s3s` was listed and tried](inherited-behaviour.md). Their defaults dropped conditions and skipped XML.
- [Known issues that no design can remove became limits](limits-of-any-design.md). In each, two runs look the same to every node.
- [The load generator is cheap, and counts time from when an operation was due](load-generator.md). Its own faults would become our published figures.
- [Every test waits in one queue, which is cargo-nextest's](one-queue-for-tests.md). One serial suite and a queue of file locks were most of the wait.
- [Do the shorter waits hold when each node has a machine of its own?](own-cores-and-disks.md). Old and new builds in turn, on sixteen machines.
- [Folders of earlier programs are kept packed in the tests](packed-old-folders.md). A format is only known to open if a real folder of it is opened.
- [The code is also read against each promise](reading-against-promises.md). That found two ways to break one.
- [Six reproductions of old bugs give way to ordinary tests](replaced-reproductions.md). Three of six replacements had lost a part of their scene.
- [The tests of rollbacks were read again by someone who had not ported them](rollback-tests-reread.md). A port can keep a scene and lose its check.
- [The farm was tested on many small machines, and in parts on a few](separate-machines.md). Only a slow gateway or a slow catalog leader was felt.
- [A catalog shard is tested by simulation, and the simulator by removing safeguards](shard-simulator.md). Random faults alone missed five of the removed safeguards.
- [Rollbacks are simulated twice, with an oracle of their own](simulating-rollbacks.md). The checker cannot judge a catalog that may lose unconfirmed writes.
- [A long run under faults fails if anything keeps growing](soak-fails-on-growth.md). Three leaks had gone unnoticed.
- [Each of the ten steps was built, and each missed a target](targets-and-results.md). The targets beside what was measured, and the seeds that still fail.
- [Release 0.2.0 met its aims of safety, and missed most of those of speed](targets-of-0.2.0.md). The targets of 0.2.0 beside what was measured.
- [The tests run side by side, apart from the fault suite](test-time.md). Most of them wait, and the fault suite computes.
- [Tests also cover operators, hostile clients and the health report](testing-beyond-faults.md). Three audits that only broke machines had missed twelve faults.
- [Each open bug has a test, and those run alone](tests-of-open-bugs.md). One expected failure for each kind of open bug, in a stage of its own.
- [Most tests that failed by chance had not set their scene](tests-that-failed-by-chance.md). Overloaded cores bring out a test's hidden assumptions.
- [The farm was run once, at the load that its network could carry](the-large-run.md). It stayed correct through twelve faults, and our short runs had counted bytes that never left the clients.
- [A month is run as ten turnovers of very small disks](the-month.md). No run had kept full disks turning over through faults.
- [Does a cluster carry the farm's 15 GB/s?](the-whole-farm.md). The farm at its full speed, and through faults.
- [Three limits were judged against the promises, and stay](three-limits-that-stay.md). A cursor counts, a deleted bucket leaves rows, and a damaged record keeps its blocks.
- [Each place where the documents promised less was judged](where-the-documents-promise-less.md). Of 29, two are closed, eleven are narrower, and sixteen break no promise or cannot be otherwise.

### The catalog

- [A bare majority goes on by the notes, and leaps to an unused era of terms](bare-majority-leaps.md). Two of three serve after a power cut.
- [A move of a key range is called off by removing its destination](calling-off-a-move.md). A lost destination had left a move that could never end.
- [The catalog is our own Raft shard, and no longer etcd](catalog-on-raft.md). Why etcd was chosen, why it lost, and what we now have to test ourselves.
- [A read that fails twice marks a catalog member's disk as damaged](catalog-read-errors.md). Counting the first failure could discard every disk of a shard.
- [A read asks the leader for the keys, and another member for its term](catalog-reads.md). It is linearizable in one round trip, with no lease. The figures are from etcd.
- [A catalog member tells a damaged log from a torn one](damaged-log-end.md). One flipped bit could silently drop 8 MB of writes.
- [The keeper evens out the shards by what it measures](evening-out-shards.md). Only an empty shard was ever given anything.
- [A shard's members are fixed, and keys move only to a place that is empty](fixed-shards.md). Old rows had brought deleted objects back.
- [A shard grows from three members to five by changing over at once](growing-a-shard.md). From three members to five with no stop.
- [Each commit counts its bucket's usage, and indexes by time what a rule covers](index-by-time.md). Expiry would have rested for 53 days.
- [A leader is replaced when it fails a trial that another member passes](leaders-on-trial.md). Judge a leader by what its callers get, and tell load from a fault by a call that skips the queue.
- [A leap needs proof that holds without any one domain](leap-needs-proof-without-any-one-domain.md). Two machines of three wait for an operator after a power cut.
- [Every wait is counted by the shard's own clock](logical-clock.md). Wrong wall clocks could have a delete applied twice.
- [The cluster map is kept in pages, and followed by its changes](map-in-pages.md). A change of the map costs what it changes.
- [A key range moves as files and a log of changes](moves-by-files.md). Copying row by row would have taken hours.
- [A caller names the shard that it wants when it connects](naming-the-shard.md). An address can pass to another shard.
- [No recovery is resumed](no-recovery-is-resumed.md). Going on with an earlier run had skipped the plan, and loaded old salvages.
- [A commit is resent by one loop](one-commit-loop.md). Four nested loops hid which state outlived which retry.
- [The cluster map has three parts, and one encoding](parts-of-the-map.md). Parts in the code need not be parts on the disk.
- [A range of keys is copied while it is written, and no process locks the move](range-moves.md). Pausing writes for the whole copy took 11 s for 100,000 objects.
- [A get is answered from before the writes that are not confirmed](reads-before-unconfirmed-writes.md). What nobody has heard of has not happened, so a reader need not wait for it.
- [A write stores its result in the commit of its object](receipts.md). Every retry must get the same answer.
- [A large salvage stays on its members, which load their shards side by side](recovery-side-by-side.md). Every record had passed through one machine.
- [A loss ends the cluster's generation, and one command builds the next](recovery.md). Accepting a loss in place gave two histories one identity.
- [Late retries are refused by spans of dates](refusing-old-dates.md). With one cut-off date, a clock that was ahead blocked every write.
- [A catalog member rejoins by moving its shard to a new term](rejoin-term.md). Its disk may be old, and it cannot tell.
- [A restore writes the catalog's records anew, and holds back collection](restore.md). An image of its files would repeat versions, and have later uploads deleted.
- [The catalog's rules run in the shard](rules-in-the-shard.md). Gateways that ran them raced for popular names.
- [A catalog member trusts RocksDB and raft-engine only for checksums and recovery](shard-libraries.md). We guard against six traps in them.
- [Each tenant has a share of the root shard](shares-of-the-root.md). Limits on each kind of row multiplied to no limit at all.
- [Most writes' results are kept for 15 minutes, and not for a day](short-lived-receipts.md). A day of them would have been 1.2 billion keys.
- [Gateways skip the refused dates that are still to come](skipping-dates.md). After clocks had been ahead, writes were refused when that time really came.
- [A catalog leader that is slow hands over to a faster member](slow-leader.md). Raft replaces only a leader that is silent.
- [Followers keep connections to the witnesses](standby-connections.md). A new leader's longest step was its handshakes.
- [A name's first folders choose its shard](stems.md). A folder is listed by one shard, and a busy one can still be split.
- [Followers suspect a leader early, by what they have measured](suspecting-a-leader.md). A short Raft timeout would also have applied to syncs.

### The servers' code

- [Timeouts are derived from a few named times](fewer-timers.md). Each mechanism had brought its own constants.
- [Libraries replace our own signer, histogram and HTTP loops, but not our parser of units](libraries-in-the-servers.md). The libraries for units would silently change what a config means.
- [Each kind of id has a type of its own](typed-ids.md). Swapped arguments used to compile.
- [One answer to each question did not make a small put simpler](what-went-and-what-came.md). The lines, settings and mechanisms that went, beside those that came.

## Bugs

- [A download that often lost its connection lost its version too](bugs/download-that-reconnects-loses-its-version.md).
- [The front read HTTP as `s3s` and hyper do by default](bugs/headers-read-as-s3s-reads-them.md).
- [A long copy timed out at its client, and then took effect](bugs/long-copy-is-silent.md).
- [A trickle of other reads hid a stuck download from its timeout](bugs/neighbours-hide-a-stuck-download.md).
- [Chunks in a full table waited behind those that waited for their room](bugs/opening-chunks-wait-for-each-other.md).
- [Uploads that had only paused ended as `Busy`](bugs/paused-uploads-fill-the-open-chunks.md).
- [A put that asked to be private was served to strangers](bugs/private-put-is-public.md).
- [One slow storage node set the speed of large uploads](bugs/slow-storage-node-paces-uploads.md).
- [Uploads timed out while their earlier blocks waited at the gateway](bugs/uploads-time-out-on-full-links.md).

### In gateways and the S3 front

- [An abandoned S3 request made a closed bucket public](bugs/abandoned-s3-change-publishes-a-bucket.md).
- [A stranger at a metrics port could take all of a node's memory](bugs/abandoned-scrapes-fill-memory.md).
- [An access log stored any bytes, past any quota](bugs/access-log-has-no-bound.md).
- [The access log hid requests, and showed no gap](bugs/access-log-hid-requests.md).
- [Transfers outlasted their URL, and strangers displaced signed clients](bugs/access-outlasts-a-url.md).
- [Revoking an altered copy of a token undid its revocation](bugs/altered-token-undoes-its-revocation.md).
- [A gateway with a full link failed uploads, and blamed storage](bugs/busy-gateway-fails-uploads.md).
- [A gateway that was short of CPU stored copies](bugs/busy-gateway-stores-copies.md).
- [Several changes of settings together were logged as a read](bugs/change-of-settings-logged-as-a-read.md).
- [A change of a bucket's settings stayed half made, or undid a later one](bugs/change-of-settings-was-left-half-made.md).
- [Resting uploads were given up under a short `abandon_after`](bugs/checkpoints-outlast-a-short-abandon-after.md).
- [A completion that lost to an abort was told that parts were missing](bugs/completion-is-told-of-missing-parts-after-an-abort.md).
- [A completion kept the memory for its parts through its commit](bugs/completion-keeps-memory-through-its-commit.md).
- [A condition on a multipart upload was ignored](bugs/condition-on-multipart-upload-ignored.md).
- [An S3 copy onto itself erased tags, or cut a newer put short](bugs/copy-onto-itself-undoes-a-write.md).
- [AWS's CRT client could not download an empty object](bugs/crt-cannot-download-an-empty-object.md).
- [The retry of a saved copy by AWS's CRT client got `NoSuchKey`](bugs/crt-retry-of-a-saved-copy-gets-404.md).
- [AWS's CRT client could not upload in parts with a condition or a checksum](bugs/crt-upload-in-parts-is-refused.md).
- [A gateway that was cut off took a revoked token for ever](bugs/cut-off-gateway-took-a-revoked-token.md).
- [A live upload that died with its gateway hid the name's object](bugs/dead-gateways-live-upload-hides-the-object.md).
- [A download that had to be decoded waited for credit that was never given back](bugs/decoding-waits-for-unanswered-take-backs.md).
- [Viewers that had left used up the share of their URL](bugs/departed-viewers-use-up-their-urls-share.md).
- [A long copy failed when two gateways restarted in turn](bugs/drain-fails-a-repeated-copy.md).
- [Requests that a draining gateway refused were not in the access log](bugs/draining-gateway-hides-its-refusals.md).
- [The early 200 of a long copy hid its failure, and its version id](bugs/early-answer-to-a-copy-misleads.md).
- [Encoders got short or mixed films, and other wrong answers of the front](bugs/encoders-get-short-or-mixed-films.md).
- [An S3 error had a name's control characters](bugs/error-has-control-characters.md).
- [Fast monotonic clocks made an expiry rule delete early](bugs/fast-clocks-expire-an-object-early.md).
- [Fast monotonic clocks on most members forgot a chosen key early](bugs/fast-clocks-forget-a-chosen-key.md).
- [A front with a fast clock shortened the retention of a presigned PUT](bugs/fast-front-shortens-a-urls-retention.md).
- [Behind HAProxy, ffmpeg lost its last puts](bugs/ffmpeg-behind-haproxy-loses-its-last-puts.md).
- [ffmpeg exits with 0 though its puts are refused (open in part)](bugs/ffmpeg-exits-with-0-though-refused.md).
- [Over HTTPS, ffmpeg lost segments and exited with 0](bugs/ffmpeg-over-https-loses-segments.md).
- [A follow was told that its upload was not saved, and it was](bugs/follow-is-aborted-though-its-upload-is-saved.md).
- [Followers got nothing for a minute, though their writer flushed](bugs/followers-stall-beside-a-sound-upload.md).
- [A forged signature took the S3 front's shared memory](bugs/forged-signature-takes-shared-memory.md).
- [A forked pyarrow job's move was given another job's copy, and lost its file](bugs/forked-job-gets-another-jobs-copy.md).
- [A forked job with another `User-Agent` was confirmed, and not applied](bugs/forked-job-under-another-name-is-not-applied.md).
- [Forked pyarrow jobs got 500 with no fault](bugs/forked-jobs-of-the-sdk-for-cpp-get-500.md).
- [A forked worker's S3 write was answered from another's receipt](bugs/forked-workers-share-invocation-ids.md).
- [The front asked for memory after a write, and one key could hold every connection](bugs/front-asks-for-more-after-admission.md).
- [A front's gauge showed more connections than its limit](bugs/front-counts-a-connection-too-many.md).
- [A front stalled at a gateway with a lower `max_streams`](bugs/front-counts-on-128-streams.md).
- [The front closed connections that had work, and kept those whose viewers had left](bugs/front-ends-the-wrong-connections.md).
- [A separate S3 front was larger than its `memory`](bugs/front-was-larger-than-its-memory.md).
- [A full gateway ended follows, and lost the versions of downloads](bugs/full-gateway-ends-follows-and-pins.md).
- [A full gateway ended uploads that were under way](bugs/full-gateway-ends-long-uploads.md).
- [A full gateway refused a large file after its last byte](bugs/full-gateway-refuses-a-completion.md).
- [A full gateway refused lists of uploads, of buckets and of usage](bugs/full-gateway-refuses-three-kinds-of-list.md).
- [Uploads failed because a full storage node refused their gateway's second link](bugs/full-node-refuses-a-link.md). A storage node that refuses a link as busy is not down.
- [A gateway stayed in doubt until the root returned](bugs/gateway-stays-in-doubt-until-the-root-returns.md).
- [A gateway that lacked a shard kept its transfers, and ignored quotas](bugs/gateway-that-lacks-a-shard-keeps-its-transfers.md).
- [A gateway that slept while the root moved never found it](bugs/gateway-that-slept-never-finds-the-root.md).
- [A gateway's resident memory passed its budget](bugs/gateways-program-is-outside-its-budget.md).
- [The shipped HAProxy config refused segments while the last front was late](bugs/haproxy-refuses-puts-while-a-front-is-late.md).
- [Honest chunked uploads deadlocked in the S3 front](bugs/honest-chunked-uploads-deadlock.md).
- [A hung live upload hid its saved replacement](bugs/hung-live-upload-hides-its-saved-replacement.md).
- [Several S3 writes ignored their `Idempotency-Key`](bugs/idempotency-key-not-honoured.md).
- [An `Idempotency-Key` was unknown at another front](bugs/idempotency-key-unknown-at-another-front.md).
- [Access keys that nobody used took all of a front's memory](bugs/idle-access-keys-fill-a-front.md).
- [An island served on after the network had mended](bugs/island-serves-after-the-network-mends.md).
- [An island that had the root served reads, and changed buckets](bugs/island-with-the-root-serves-reads.md).
- [The keyed removal of a locked version ended as unknown, for ever](bugs/keyed-removal-of-a-locked-version-is-unknown.md).
- [A resting upload died in a long outage of the root shard](bugs/lapsed-lease-kills-resting-uploads.md).
- [A large download's head waited behind all other bulk](bugs/large-downloads-head-waits.md).
- [A large flush was read once for each follower](bugs/large-flush-is-read-once-for-each-follower.md).
- [A large roster was refused midway](bugs/large-roster-is-refused-midway.md).
- [The delayed first attempt of an S3 delete erased a newer put](bugs/late-s3-delete-erases-a-newer-put.md).
- [A malformed lifecycle rule was taken as one that deletes sooner, or everything](bugs/lifecycle-days-and-prefix-misread.md).
- [A lifecycle rule that an operator had removed came back, and deleted](bugs/lifecycle-rule-had-two-homes.md).
- [Links that were dialled late took the pages of admitted streams](bugs/links-take-the-pages-of-admitted-streams.md).
- [Watches of a dead shard stopped reads of sound ones](bugs/lists-of-a-dead-shard-stop-reads-of-settings.md).
- [Under load, a gateway ejected nearly every storage node](bugs/load-ejects-every-storage-node.md).
- [A name of 1,024 bytes stopped `undo` and `rm -r`](bugs/longest-name-cannot-be-undone.md).
- [A front stopped serving once a few hundred access keys were in use](bugs/many-keys-stop-a-front.md).
- [Metadata as real clients sign, encode and read it was refused](bugs/metadata-outside-ascii-is-refused.md).
- [A URL said NoSuchBucket after a put in that bucket had succeeded](bugs/missing-bucket-is-remembered.md).
- [A delete with an empty or misspelt version id removed the current object](bugs/misspelt-version-id-deletes-the-object.md).
- [A gateway of 64 MiB carried less than one of 63](bugs/more-memory-carries-less.md).
- [A gateway that is being added took a token that had just been revoked](bugs/new-gateway-takes-a-revoked-token.md).
- [New storage nodes that were not up yet stopped all writes](bugs/nodes-that-never-came-stop-all-writes.md).
- [One machine's wall clock passed for the cluster's](bugs/one-machines-clock-passes-for-the-clusters.md).
- [One tenant could fill the root shard, even with a token that only reads](bugs/one-tenant-fills-the-root.md).
- [One tenant could stop every list and every operator's call](bugs/one-tenant-stops-lists-and-revocation.md).
- [One tenant took all the map's room for access logs](bugs/one-tenant-takes-the-room-for-logs.md).
- [A download lost its version at a gateway that lacked its shard](bugs/only-gateway-cannot-renew-a-version.md).
- [A PUT that a later one overtook got 200, and was never stored](bugs/overtaken-put-is-confirmed.md).
- [Overtaken uploads froze a gateway for all tenants](bugs/overtaken-uploads-freeze-a-gateway.md).
- [A gateway that was paused took its storage nodes for down](bugs/paused-gateway-blames-storage.md).
- [A reader that paused near the end of a download lost the end](bugs/paused-reader-loses-the-end.md).
- [A body that failed its digest was saved](bugs/payload-hash-not-checked.md).
- [A token for one prefix read other names from a place](bugs/place-shows-names.md).
- [A policy with CR LF came back as text that was not JSON](bugs/policy-with-crlf-comes-back-corrupt.md).
- [The repeat of a private put was saved in a public bucket](bugs/private-put-is-saved-as-public.md).
- [nginx sent a put of pyarrow's again, and it undid a newer one](bugs/proxy-resends-a-put-of-the-sdk-for-cpp.md).
- [A key could get a public object, and not copy it](bugs/public-object-cannot-be-copied.md).
- [A PUT whose outcome was unknown replaced the next one through its URL](bugs/put-in-doubt-replaces-a-later-one.md).
- [A queue of status calls took over a minute](bugs/queued-status-calls-take-minutes.md).
- [At a quota, the retry of a saved write by AWS's SDK for C++ got 403](bugs/quota-refuses-the-marks-of-the-sdk-for-cpp.md).
- [AWS's SDKs for Java, JavaScript and Go were answered wrongly](bugs/real-s3-clients-misread-the-front.md).
- [After a reconnect storm, small operations waited for 15 s](bugs/reconnect-storm-holds-small-operations.md).
- [A ticket's redirect failed pyarrow's puts, and its old release's deletes](bugs/redirect-fails-puts-of-the-sdk-for-cpp.md).
- [An S3 request that was refused had taken effect](bugs/refused-request-takes-effect.md).
- [Refused S3 requests were logged as `ok`](bugs/refused-s3-request-is-logged-as-ok.md).
- [A gateway that was removed while it was cut off missed revocations](bugs/removed-gateway-misses-a-revocation.md).
- [A repeated copy passed its quota](bugs/repeated-copy-passes-its-quota.md).
- [The repeat of an S3 part could lack its checksum](bugs/repeated-part-lacks-its-checksum.md).
- [One forged S3 request allocated over a gigabyte](bugs/repeated-signed-header-takes-a-gigabyte.md).
- [`cluster restart` cut a moving download](bugs/restart-cuts-a-download.md).
- [A resting live upload failed in an outage of storage](bugs/resting-live-upload-dies-in-a-storage-outage.md).
- [Thousands of resting live uploads delayed another's flush](bugs/resting-live-uploads-delay-a-flush.md).
- [An SDK's retry of a change of settings undid a newer change](bugs/retried-change-of-settings-is-applied-again.md).
- [A retried delete of the version `null` lacked `x-amz-delete-marker`](bugs/retried-delete-of-null-does-not-name-the-marker.md).
- [After a large put was damaged, its retry with the same key was refused](bugs/retry-after-bad-digest-refused.md).
- [A retry by AWS's SDK for C++ made a deleted bucket again, or published a private one](bugs/retry-of-the-sdk-for-cpp-changes-a-bucket-again.md).
- [A retry by AWS's SDK for C++ was applied again](bugs/retry-of-the-sdk-for-cpp-is-applied-again.md).
- [A lone job's retry got 500 from a front that had paused](bugs/retry-races-its-own-first-attempt.md).
- [An SDK's retry got 500 for a missing bucket](bugs/retry-to-a-missing-bucket-gets-500.md).
- [`presign --revoke` succeeded, and the URL still worked](bugs/revoke-succeeds-and-url-lives.md).
- [A revoked token still changed settings](bugs/revoked-token-changes-settings.md).
- [A revoked token still worked at a gateway that was cut off from the root shard](bugs/revoked-token-works-at-a-cut-off-gateway.md).
- [A revoked URL went on feeding followers, and following](bugs/revoked-url-stays-live.md).
- [A URL's checksum and a form's type let too much through](bugs/s3-guards-let-too-much-through.md).
- [S3 lists outgrew a gateway's memory](bugs/s3-lists-outgrow-memory.md).
- [An S3 write ignored a parameter, and a list was returned as a part's bytes](bugs/s3-parameter-is-passed-over.md).
- [A repeated S3 write got another answer than the first](bugs/s3-repeat-gets-another-answer.md).
- [The front saved a version, and then its retention](bugs/s3-retention-is-a-second-commit.md).
- [s3fs-fuse could not shorten a large file](bugs/s3fs-cannot-shorten-a-file.md).
- [An SDK's retry got 500 in place of its first answer, and a bucket could lack its lock](bugs/sdk-retry-gets-500-for-its-first-answer.md).
- [An SDK's own retry undid a newer write](bugs/sdk-retry-is-applied-twice.md).
- [One gateway's slow clock made new writes fail](bugs/slow-gateway-clock-refuses-writes.md).
- [After a restore, clocks decided which writes were refused](bugs/slow-gateway-refuses-writes-after-a-restore.md).
- [An expired token worked again at a machine whose clock was slow](bugs/slow-machine-takes-an-expired-token.md).
- [A small body that arrived in parts went to the spinning disks](bugs/small-body-in-parts-goes-to-spinning-disks.md). An open chunk's class of disk follows the declared size.
- [A nearly full gateway answered small downloads too early, and they ended as busy](bugs/small-download-is-answered-too-early.md).
- [Small downloads kept their pages with no credit](bugs/small-downloads-keep-pages-without-credit.md).
- [Sound shards stopped serving after 90 s without the root](bugs/sound-shards-stop-without-the-root.md).
- [Puts that stalled inside a block stopped every other request](bugs/stalled-puts-stop-the-front.md).
- [A stolen owner's token outlived its revocation, through S3](bugs/stolen-token-outlives-revocation-through-s3.md).
- [After a reconnect storm, small operations still waited for 6 s](bugs/storm-waits-for-a-window-that-never-opens.md).
- [A stranger could make the S3 front hold gigabytes](bugs/stranger-exhausts-front-memory.md).
- [A stranger could ask a gateway which nodes it could not reach](bugs/strangers-can-question-a-gateway.md).
- [Over TLS 1.2, a download was cut after 256 GiB](bugs/tls-1-2-download-is-cut.md).
- [Credit that was never given back starved its own tenant](bugs/unanswered-take-backs-starve-their-own-tenant.md).
- [One slow commit made an undo of a whole bucket fail](bugs/undo-is-refused-after-a-slow-commit.md).
- [Downloads on sockets that were never read starved their own tenant](bugs/unread-sockets-starve-their-own-tenant.md).
- [After the upgrade, a keyed multi-delete was applied again](bugs/upgrade-applies-a-multi-delete-again.md).
- [After the upgrade from `ef32bf44`, the repeat of a tagging was refused](bugs/upgrade-refuses-a-repeated-tagging.md).
- [A resumed upload was confirmed though its bytes were known to be lost](bugs/upload-is-confirmed-with-lost-bytes.md).
- [Uploads that ended during a pause of the catalog deadlocked their gateway](bugs/uploads-deadlock-on-working-memory.md).
- [A URL for a put could lock its object for 100 years](bugs/url-for-a-put-locks-its-object.md).
- [By default, a presigned URL could mix two masters](bugs/url-mixes-two-masters.md).
- [A revoked URL streamed on at a front that could not read its bucket's settings](bugs/url-streams-on-while-it-cannot-be-checked.md).
- [Valid forms were refused, and one that stalled was cut off](bugs/valid-or-stalled-form-is-refused.md).
- [A list of versions had all its markers first](bugs/versions-are-listed-out-of-order.md).
- [A revoked token's writes committed after the revocation had succeeded](bugs/write-committed-after-its-revocation.md).
- [A write by AWS's SDK for C++ took effect after it was told `NoSuchBucket`](bugs/write-of-the-sdk-for-cpp-lands-after-its-404.md).
- [One gateway's wrong clock brought revoked and expired tokens back](bugs/wrong-clock-revives-a-token.md).

### In the catalog

- [A URL for a copy's id had no grace time](bugs/alias-has-no-grace.md).
- [A backup forgot the key of a put whose object changed meanwhile](bugs/backup-forgets-the-key-of-a-changing-object.md).
- [A backup forgot the keys that made and deleted buckets](bugs/backup-forgets-the-keys-of-buckets.md).
- [One member's bad sector stopped the shard's clock](bugs/bad-sector-stops-the-shards-clock.md).
- [A cancelled live upload could be saved after its followers had been told that it was not](bugs/cancelled-live-upload-is-saved-after-all.md).
- [A retry with a chosen key was applied again after `retention`](bugs/chosen-key-is-forgotten.md).
- [A retry that an old copy had confirmed lost its bytes in a recovery](bugs/confirmed-retry-loses-its-bytes.md).
- [A gateway that was cut off confirmed puts into a bucket that an override had lost](bugs/cut-off-gateway-writes-to-a-lost-bucket.md).
- [An override forgot a new shard, or the move of a range](bugs/cut-off-gateway-writes-to-a-lost-shard.md).
- [Nothing checked a running member's log](bugs/damaged-logs-stay-healthy.md).
- [A delete is not confirmed while the only storage node is down or very slow](bugs/delete-needs-a-storage-node.md).
- [Deleted buckets left rows in the catalog without bound](bugs/deleted-buckets-leave-rows-without-bound.md).
- [Deletes of names that did not exist filled a full shard's disks](bugs/deletes-of-nothing-stop-a-full-shard.md).
- [A deposed leader overwrote the only copy of saved writes](bugs/deposed-leader-overwrites-the-only-copy.md).
- [Members' fast clocks ended `grace` and other waits early](bugs/fast-clocks-end-waits-early.md).
- [A leader's fast clock let a retry apply twice](bugs/fast-leader-forgets-receipts.md).
- [A root that `keelhaul-fill` had made did not serve](bugs/filled-root-does-not-serve.md).
- [In a member's first run, its log could grow without bound](bugs/first-run-never-frees-moved-log-entries.md).
- [Followers found only 16 of a name's live uploads, and waited longer than they had asked](bugs/followers-find-only-sixteen-uploads.md).
- [The report told the operator to wipe a new shard that was well](bugs/fresh-shard-is-reported-as-used.md).
- [On a full cluster, the repeat of a saved put got `StorageFull`](bugs/full-cluster-denies-a-saved-write.md).
- [Deletes ended as unknown once every storage disk was full](bugs/full-disks-leave-deletes-unknown.md).
- [Two full members still took a shard down](bugs/full-member-counts-as-having-room.md).
- [A member that was too full to answer counted as having room](bugs/full-members-take-the-shard-down.md).
- [A full shard stayed full after its keys had left](bugs/full-shard-stays-full.md).
- [A gateway that missed a restore confirmed puts into a bucket that was gone](bugs/gateway-that-missed-a-restore-loses-writes.md).
- [A write's retention, condition and count of parts were checked outside its commit](bugs/guards-of-a-write-were-outside-its-commit.md).
- [The status was healthy while a leader's disk hung](bugs/healthy-beside-a-leader-whose-disk-hangs.md).
- [The cluster was healthy while a member was too slow to vote](bugs/healthy-while-a-member-is-too-slow-to-vote.md).
- [The cluster was healthy while two members could not reach each other](bugs/healthy-while-two-members-cannot-meet.md).
- [A set that changed nothing passed for an undo](bugs/idle-set-passes-for-an-undo.md).
- [The keeper deleted saved bytes on the word of an old shard](bugs/keeper-collects-by-an-old-shard.md).
- [A member that was killed as its shard grew forgot its creation](bugs/kill-during-growth-loses-the-marks.md).
- [Large successions stopped all collection](bugs/large-successions-stop-collection.md).
- [A late repeat of a restore's batch undid part of a later one](bugs/late-batch-of-a-restore-undoes-a-later-one.md).
- [A delayed change of settings locked a later bucket of the name](bugs/late-change-locks-a-later-bucket.md).
- [Putting the latest folders back stopped a shard that had lost nothing](bugs/latest-folders-stop-a-shard-that-lost-nothing.md).
- [A leader that was cut off from storage kept handing over to a hung member](bugs/leader-hands-over-to-a-hung-member.md).
- [A leader whose disk had failed once could stay silent for good](bugs/leader-never-reopens-its-files.md).
- [A leader whose disk answered no reads kept the lead](bugs/leader-whose-reads-hang-keeps-the-lead.md).
- [A bare majority lost confirmed writes beside one machine on old disks](bugs/leap-trusts-a-machine-that-went-back.md).
- [A bucket that the root had lost passed to another tenant](bugs/lost-bucket-passes-to-another-tenant.md).
- [A recovery that loses a delete lists the object again, with no bytes](bugs/lost-delete-comes-back-with-no-bytes.md).
- [One recovery could not read a page of the cluster map (open)](bugs/map-page-unreadable-in-one-recovery.md). A recovery stopped once under overload, and has not been traced.
- [A catalog member held more than its budget and its cache](bugs/member-outgrows-its-budget.md).
- [A member that was restored with its memory voted with an old log](bugs/member-restored-with-its-memory-votes.md).
- [A member that half answered kept a sound majority from serving](bugs/member-that-half-answers-bars-a-leap.md).
- [Two sound members of three elected nobody](bugs/member-that-is-catching-up-withholds-its-vote.md).
- [A catalog member whose disk hung stayed ready](bugs/member-whose-disk-hangs-stays-ready.md).
- [A catalog member's cache was outside its budget](bugs/members-cache-is-outside-its-budget.md).
- [A catalog member's program and indexes were outside its budget](bugs/members-program-is-outside-its-budget.md).
- [A mirror's place holds up public reads while nothing can be confirmed](bugs/mirrors-place-holds-up-public-reads.md).
- [A missing empty folder made members drop their data](bugs/missing-scratch-folder-is-taken-for-damage.md).
- [A move to a shard that was cut off took down the names that stayed](bugs/move-takes-down-the-names-that-stay.md).
- [A new bucket was as public as the one that had just been deleted](bugs/new-bucket-was-as-public-as-the-deleted-one.md).
- [A recovery never ended if a new shard was given other members](bugs/new-members-leave-a-recovery-stuck.md).
- [A thread that could not start counted as damage](bugs/no-thread-counts-as-damage.md).
- [An old copy of a shard forgot the move of a range](bugs/old-copy-forgets-a-move.md).
- [One old disk overwrote a shard that had been created again](bugs/old-disk-overwrites-a-restored-shard.md).
- [A gateway that was cut off with a storage node went on using a forgotten shard](bugs/old-root-misses-a-gateway-cut-off-with-a-storage-node.md).
- [A gateway went on writing to a shard that the root and the storage nodes had forgotten](bugs/old-root-passes-if-storage-is-as-old.md).
- [A shard that had gone back in time could go unnoticed](bugs/old-shard-goes-unnoticed.md).
- [A shard that went back with every storage node passed for sound, beside a root that had not](bugs/old-shard-passes-beside-a-sound-root.md).
- [A write was confirmed though no storage node had its mark](bugs/old-shard-passes-if-no-storage-node-has-its-marks.md).
- [An old shard passed for sound once its witnesses had restarted](bugs/old-shard-passes-once-its-witnesses-restart.md).
- [An old shard serves while one witness is as old, and the other is silent](bugs/old-shard-serves-beside-a-silent-witness.md).
- [An old shard served until a keeper had compared it](bugs/old-shard-serves-until-a-keeper-compares-it.md).
- [An old copy of a move's source did not serve the keys that it kept, and could be made to serve the others](bugs/old-source-does-not-serve-the-keys-that-it-kept.md).
- [One failed read made a member cut off its log](bugs/one-failed-read-cuts-the-log.md).
- [One failed lookup made a member delete its store](bugs/one-failed-stat-deletes-the-store.md).
- [One thread that could not start could end a node](bugs/one-failed-thread-ends-a-node.md).
- [One machine with two members of five came back from a snapshot, and a saved write was lost](bugs/one-restored-machine-loses-a-saved-write.md).
- [Under overload, a healthy leader handed over](bugs/overloaded-leader-hands-over.md). Four noisy comparisons in a row are not rare enough.
- [A move's destination waited for `resume-collection`, and the status did not ask for it](bugs/overridden-destination-waits-unasked.md).
- [An override could go without a new era, and the status did not name the root's wait](bugs/override-begins-no-new-era.md).
- [The override did not open a shard of five with one disk left](bugs/override-does-not-open-a-shard-of-five.md).
- [After the override two cluster maps had one epoch](bugs/override-forks-the-cluster-map.md).
- [One paused storage node shut new callers out of a shard](bugs/paused-witness-shuts-new-callers-out.md).
- [A recovery's plan called the root whole though it had forgotten a shard](bugs/plan-keeps-a-root-that-forgot-a-shard.md). The plan went only by notes that were equally old.
- [A put that followed a delete could get 304 for other bytes](bugs/put-after-a-delete-gets-304.md).
- [A put that waited to be sent was confirmed in a bucket that an override had lost](bugs/queued-write-crosses-an-era.md).
- [A range move took a catalog member past its budget](bugs/range-move-outgrows-a-members-budget.md).
- [A recovery's plan said that a new shard may lack confirmed writes](bugs/recover-doubts-a-shard-that-is-new.md).
- [`recover` went on with an earlier run that it had not checked](bugs/recover-goes-on-with-an-earlier-run.md).
- [`recover` mistook former members for present ones](bugs/recover-mistakes-former-members.md).
- [The documented way to salvage an earlier generation's folders salvaged nothing from them](bugs/recover-passes-over-an-earlier-generation.md).
- [`recover` took a node that could not start for one that has nothing](bugs/recover-takes-silence-for-nothing.md).
- [A recovery that loses an overwrite left neither version](bugs/recovery-leaves-neither-version.md).
- [A restore forgot nodes that still drained, and a recovery waited for abandoned ones](bugs/recovery-mistakes-which-storage-nodes-count.md).
- [A member whose store took half of its disk could not come back](bugs/refill-needs-room-for-two-stores.md).
- [Under steady load a refill never ended](bugs/refill-never-ends-under-load.md).
- [A bucket's record forgot a refusal whose stamp was zero](bugs/refusal-at-time-zero-is-forgotten.md).
- [A change of settings was answered "no effect" after its commit](bugs/refused-settings-change-takes-effect.md).
- [A multipart upload whose retention was refused ended as unknown](bugs/refused-upload-ends-as-unknown.md).
- [A member whose files were removed stayed healthy](bugs/removed-log-file-stays-healthy.md).
- [The repeat of a saved write failed once its bucket was deleted](bugs/replay-after-bucket-delete-fails.md).
- [A restore or a recovery forgot keys, so that repeats were applied again](bugs/restore-forgets-keys.md).
- [After two restores, overwritten objects had neither version](bugs/restore-gives-a-group-another-scheme.md).
- [A restore did nothing after an interrupted one, and succeeded](bugs/restore-is-taken-for-an-interrupted-one.md).
- [A restore left lost objects that nobody could delete](bugs/restore-leaves-records-with-no-bucket.md).
- [A restore left old versions that nothing would free](bugs/restore-leaves-versions-that-nothing-frees.md).
- [A restore could go on setting one guard for ever](bugs/restore-never-ends-if-answers-are-lost.md).
- [A restore replaced whole shards unasked, and saved nothing of them](bugs/restore-saves-nothing-without-a-root.md).
- [A restore kept a large object whose chunks were gone, and dropped its later version](bugs/restore-takes-a-manifest-for-its-object.md).
- [A restore revived revoked access, lifted locks, and published private objects](bugs/restore-widens-access.md).
- [A restore with a slow clock let a retry apply twice](bugs/restore-with-a-slow-clock.md).
- [A member that was restored with its memory made a leader warm](bugs/restored-member-makes-a-warm-leader.md).
- [A member that was restored with its memory, and then crashed, trusted its old disk](bugs/restored-member-that-crashes-trusts-its-disk.md).
- [`resume-collection` could cover a later loss](bugs/resume-collection-pardons-a-later-loss.md).
- [A rival hid a live upload from new followers](bugs/rival-hides-a-live-upload.md). A dead upload and a resting one look the same until they are asked.
- [A rolled-back leader overwrote the only copy of saved writes](bugs/rolled-back-leader-overwrites-the-only-copy.md).
- [A root that was created a second time answered as an empty cluster](bugs/root-created-again-answers-as-empty.md).
- [A large salvage could leave a shard on one disk](bugs/salvage-on-one-disk.md).
- [A second restore lifted locks and retentions](bugs/second-restore-lifts-a-lock.md).
- [`keelhaul serve` silently lost the end of its log](bugs/serve-loses-the-end-of-its-log.md).
- [Sets passed a quota without bound](bugs/set-passed-a-quota.md).
- [The Rust library reported a change of settings as failed, and it was in force](bugs/settings-change-reported-as-failed-takes-effect.md).
- [A shard that every other disk had forgotten went on confirming puts](bugs/shard-forgotten-by-every-disk.md). A shard that gets a range records the root's mark, and storage nodes hold the root to it.
- [The simulated operator left a shard waiting for a disk that was gone](bugs/simulated-operator-ignores-lost-notes.md).
- [A gateway gave up writes that were only slow, and their repeats fared worse](bugs/slow-commit-is-given-up-and-sent-again.md).
- [A short stall of a member's disk stopped its scrub for a long time](bugs/stall-stops-a-members-scrub.md).
- [Storage nodes vouched for an era that had ended, if the root went back twice](bugs/storage-vouches-for-an-era-that-has-ended.md).
- [A tagged version had no grace under its earlier numbers](bugs/tagged-version-has-no-grace.md).
- [A shard of three was down with one member dead and one crashed](bugs/three-down-after-one-crash.md).
- [A shard of three was down with one member dead and one restarted](bugs/three-down-after-one-restart.md).
- [Two bad disks of five lost writes](bugs/two-bad-disks-of-five.md).
- [Two versions of a name got one version id](bugs/two-versions-get-one-id.md).
- [The mark of a write that was never answered stopped a shard after a leap](bugs/unanswered-write-stops-a-shard-after-a-leap.md).
- [A keeper's lease hid the cluster map, and the gateways stopped](bugs/unsecured-lease-hides-the-map.md).
- [A version forgot its earlier numbers, and when it was not current](bugs/version-forgot-its-past.md).
- [A version that had been read vanished in a rollback](bugs/version-that-was-read-vanishes.md).
- [Vouching stopped other shards when the root lost two machines](bugs/vouching-stops-other-shards-in-a-root-outage.md).
- [A watch from the start expired, and one from before a restore was invalid](bugs/watch-gets-the-wrong-error.md).
- [A keeper that woke deleted by a rule which had been removed](bugs/woken-keeper-expired-by-a-removed-rule.md).

### In the clients and commands

- [A client whose detour was refused waited seconds to dial another](bugs/a-detour-that-was-refused.md). The gateway that had just been mended still said that it was cut off.
- [`apply` vouched for disks that it had never seen](bugs/apply-vouches-for-disks-that-it-never-saw.md).
- [Bundles left out nodes that were removed and still drained](bugs/bundles-leave-out-nodes-that-drain.md).
- [Mirrors of a busy source kept a far operator from revoking a URL](bugs/busy-mirrors-starve-a-revocation.md).
- [Copies, large uploads and Go calls did not keep to their timeouts](bugs/calls-outlast-or-waste-their-timeouts.md).
- [An upload that caught up on a slow link could time out while it moved](bugs/catching-up-is-partly-charged.md).
- [A reader of the Go CDK lost its version at its end](bugs/cdk-reader-loses-its-version-at-its-end.md).
- [A change gave up waiting when one request for the status timed out](bugs/change-gives-up-on-one-late-status.md).
- [A client read its token from another folder, and Go never read a new authority](bugs/client-reads-its-files-from-another-folder.md).
- [A client stayed with a gateway that had lost a shard](bugs/client-stays-with-a-gateway-that-lost-a-shard.md).
- [No client left a gateway that was already slow when it was dialled](bugs/clients-stay-on-a-gateway-that-was-slow-when-dialled.md).
- [A writer's `exec` could hang for good on some kernels](bugs/close-waits-for-its-own-exec.md).
- [A restore that began closed revived a revoked URL](bugs/closed-restore-revives-a-revoked-url.md).
- [`cluster up` said nothing for three minutes when every disk of the catalog was lost](bugs/cluster-up-is-silent-without-the-roots-disks.md).
- [`cluster up` waited for a root that waited for nodes which it had not started](bugs/cluster-up-waits-for-nodes-it-has-not-started.md). A new wait can close a circle with an old one.
- [The command's download changed a file's owner](bugs/command-download-changes-the-owner.md).
- [A client command panicked if its standard error could not be written](bugs/command-panics-when-it-cannot-complain.md).
- [Three commands did more or less than they were asked](bugs/commands-do-more-or-less-than-asked.md).
- [A copy could fail while one gateway was cut off from one shard](bugs/copy-stays-with-a-gateway-that-lacks-a-shard.md).
- [`cp` ended at a signal that was set to be ignored](bugs/cp-ends-at-an-ignored-signal.md).
- [The command failed on a pipe that does not block](bugs/cp-fails-on-a-pipe-that-does-not-block.md).
- [`cp -r` of many large files failed behind its own uploads](bugs/cp-of-many-large-files-times-out-behind-itself.md).
- [`cp -r` left out an object, or a whole source, and succeeded](bugs/cp-r-leaves-sources-out.md).
- [`cp -` saved a closed input as an empty object](bugs/cp-saves-a-closed-input-as-empty.md).
- [`cp -` saved a pipe whose writer had died](bugs/cp-saves-a-pipe-whose-writer-died.md).
- [Ctrl-C left a live upload open, and its program running](bugs/ctrl-c-leaves-a-live-upload-open.md).
- [One dead shard held up a client's calls for all the others](bugs/dead-shard-takes-every-slot.md).
- [An S3 request that is held up can commit after its resend has failed for certain](bugs/delayed-s3-request-commits-after-a-definite-resend.md).
- [A delete that was reported as a definite failure took effect later](bugs/delete-reported-as-failed-takes-effect.md).
- [A deleted name returned at a mirror's destination](bugs/deleted-name-returns-at-a-mirrors-destination.md).
- [A folder's marker at the destination stopped a mirror with `--delete`](bugs/destinations-folder-marker-stops-a-mirror.md).
- [A download put another one's unfinished draft in place](bugs/download-puts-another-draft-in-place.md).
- [A download refused `/dev/fd/3`, and a folder that was typed in another case](bugs/download-refuses-places-that-were-typed.md).
- [A download to `/dev/stdout` replaced the file behind it, and then the link](bugs/download-replaces-dev-stdout.md).
- [Downloads that only waited their turn timed out](bugs/downloads-that-wait-their-turn-time-out.md).
- [`mv` and `sync --delete` lost files on a drive that ignores case](bugs/drive-that-ignores-case-loses-files.md).
- [An edit that kept a file's time was saved torn, and `mv` removed the file](bugs/edit-that-keeps-the-mtime-is-lost-by-mv.md).
- [An upload missed an edit that moved none of its file's times](bugs/edit-that-moves-no-time-is-saved-torn.md).
- [A file that was empty when `cp` opened it was saved torn](bugs/empty-file-is-read-as-a-pipe.md).
- [`cp --exec` saved a pipeline that had failed](bugs/exec-saves-a-failed-pipeline.md).
- [`mirror --forget` succeeded though it had named no place](bugs/forget-succeeds-for-another-mirror.md).
- [fsspec acted on other objects than it was given](bugs/fsspec-acts-on-other-objects-than-it-was-given.md).
- [A file behind one of fsspec's caches was saved after an exception](bugs/fsspec-cache-saves-after-an-exception.md).
- [Behind one of fsspec's caches, `exists` took an outage for an absence](bugs/fsspec-cache-takes-an-outage-for-an-absence.md).
- [A cache's failed transaction saved some of its writes](bugs/fsspec-cache-writes-past-its-transaction.md).
- [A transaction of fsspec's `filecache` failed, and took effect](bugs/fsspec-caches-transaction-fails-and-takes-effect.md).
- [One call of fsspec's `cat_ranges` gave bytes of two versions](bugs/fsspec-cat-ranges-mixes-two-versions.md).
- [A compressed write through fsspec ended cleanly, and saved nothing](bugs/fsspec-compressed-write-saves-nothing.md).
- [With a depth, fsspec put a file in its folder's place](bugs/fsspec-depth-puts-a-file-in-its-folders-place.md).
- [The oldest fsspec's `dir::` took a folder for an object](bugs/fsspec-dir-layer-drops-a-last-slash.md).
- [fsspec's constructors and caches dropped conditions and versions](bugs/fsspec-drops-keywords-in-constructors-and-caches.md).
- [fsspec's exclusive open behind a cache replaced an object](bugs/fsspec-exclusive-open-behind-a-cache-replaces-an-object.md).
- [fsspec's exclusive open called the resend of a saved write a failure](bugs/fsspec-exclusive-open-ignores-its-keys-result.md).
- [One open fsspec file gave bytes of two versions](bugs/fsspec-file-mixes-two-versions.md).
- [fsspec's `glob` left out folders that it could not list](bugs/fsspec-glob-is-short-after-an-outage.md).
- [fsspec's guards were missed on other routes to the same call](bugs/fsspec-guards-are-missed-on-other-routes.md).
- [fsspec's files guessed from their callers, and one that was entered by hand dropped its write](bugs/fsspec-guesses-from-frames.md).
- [fsspec ignored conditions, keys, versions and modes](bugs/fsspec-ignores-keywords.md).
- [fsspec left files out of a transfer, and hid the errors of a mapping](bugs/fsspec-leaves-files-out.md).
- [fsspec's `get`, `copy` and `mv` left objects out](bugs/fsspec-leaves-out-names-that-are-no-paths.md).
- [An fsspec mapping took a key for a pattern](bugs/fsspec-mapping-takes-a-key-for-a-pattern.md).
- [A mapping from `fsspec.get_mapper` took an outage for an absence](bugs/fsspec-mapping-takes-an-outage-for-an-absence.md).
- [fsspec's `mv` copied several sources onto one name, and deleted them all](bugs/fsspec-mv-destroys-sources-with-one-name.md).
- [`fs.open(path, version=V)` ended at the size of the current version](bugs/fsspec-pinned-version-is-cut-short.md).
- [fsspec's `put` with a depth or a pattern left files out](bugs/fsspec-put-with-a-depth-leaves-files-out.md).
- [A wrapper's close saved half of a failed job](bugs/fsspec-saves-on-a-wrappers-close.md).
- [fsspec took a depth for the size of a batch](bugs/fsspec-takes-a-depth-for-a-batch-size.md).
- [fsspec took a name with brackets for a pattern](bugs/fsspec-takes-a-name-for-a-pattern.md).
- [An fsspec transaction took in other threads' writes](bugs/fsspec-transaction-is-shared-by-all-threads.md).
- [A transaction of many files was saved in part](bugs/fsspec-transaction-runs-out-of-slots.md).
- [A transaction saved a failed step's Arrow stream](bugs/fsspec-transaction-saves-a-dropped-arrow-stream.md).
- [An fsspec transaction saved some writes at once, and others over them](bugs/fsspec-transaction-saves-some-writes-at-once.md).
- [An fsspec write went on after its call had ended](bugs/fsspec-write-outlasts-its-call.md).
- [A get of 32 MiB or more gave up its slot, and with it its version](bugs/get-in-ranges-gives-up-its-version.md).
- [One call of `get_ranges` gave bytes of two versions](bugs/get-ranges-mixes-two-versions.md).
- [Giving up a dead node also gave up what other nodes' true disks had](bugs/give-up-covers-old-copies-of-other-disks.md).
- [The Go CDK's `Open` took an error for an absence](bugs/go-cdk-open-takes-an-error-for-an-absence.md).
- [The Go CDK's `Open` took an object for the folder of its name](bugs/go-cdk-open-takes-an-object-for-a-folder.md).
- [One Go CDK reader gave bytes of two versions](bugs/go-cdk-reader-mixes-two-versions.md).
- [The Go CDK's `Upload` replaced a good object with a partial one](bugs/go-cdk-upload-saves-a-partial-object.md).
- [A Go client closed its connections without cancelling their streams](bugs/go-client-closes-without-cancelling.md).
- [Running Go clients never used a gateway that had been added](bugs/go-clients-never-use-a-new-gateway.md).
- [Go's paused follow asked again for an object of which it had all](bugs/go-follow-asks-again-at-its-end.md).
- [Go gave up on a gateway that it was not dialling](bugs/go-gives-up-on-a-gateway-that-it-does-not-dial.md).
- [Go's `Put` saved a prefix of a file that shrank](bugs/go-put-saves-a-file-that-shrinks.md).
- [Go's `Put` lost the first block of a stream that only seemed to seek](bugs/go-put-trusts-an-idle-seek.md).
- [Go's repeat of a put saved a pipe without its first bytes](bugs/go-repeat-saves-a-pipe-without-its-start.md).
- [Go saved part of an upload whose context had ended](bugs/go-saves-part-of-a-cancelled-upload.md).
- [A slow upload from a file was refused as too old](bugs/go-slow-file-outlives-its-key.md).
- [A Go client queued its uploads on one connection, behind stalled ones](bugs/go-transfers-queue-behind-stalled-ones.md).
- [Go's transfers waited for ever for each other's memory](bugs/go-transfers-wait-for-each-others-memory.md).
- [Go's writers got each other's attributes](bugs/go-writers-share-attributes.md).
- [A Rust put whose source grew after a lost answer was reported as not saved](bugs/grown-source-is-reported-as-unsaved.md).
- [An idle client kept the slots of its cancelled calls](bugs/idle-client-keeps-the-slots-of-cancelled-calls.md).
- [`examples/ingest` could leave an old master's stream](bugs/ingest-example-lets-the-old-master-win.md).
- [A job's `mv`, `rm` or `touch` destroyed an upload that it had never seen](bugs/job-destroys-an-upload-it-never-saw.md).
- [`run` stopped halfway through its saves](bugs/job-is-half-saved.md).
- [`run` saved a job after it had failed one of its calls](bugs/job-is-saved-after-a-failed-call.md).
- [Three more ways in which `run` saved the wrong thing](bugs/job-is-saved-after-a-refusal-or-a-blind-move.md).
- [`run` saved a killed writer's file, or threw a good job away](bugs/job-saves-a-killed-writers-file.md).
- [One job's files were saved by another](bugs/job-saves-another-jobs-files.md).
- [Two writes with no key were hedged as reads](bugs/keyless-writes-are-hedged-as-reads.md).
- [`khblob` ignored the path of its URL](bugs/khblob-ignores-the-path-of-its-url.md).
- [`run` saved a file whose writer was killed with only a mapping of it](bugs/killed-mapper-is-saved.md).
- [A killed mirror followed a source that had been put back by a few seconds](bugs/killed-mirror-follows-a-recent-snapshot.md).
- [`kubectl delete -f` of a generated file would have deleted every disk](bugs/kubectl-delete-takes-every-disk.md).
- [An earlier call's attempt could commit after its resend had failed for certain](bugs/late-attempt-commits-after-a-definite-resend.md).
- [A live put, or one of a file that began empty, saved a file that changed](bugs/live-or-empty-file-is-saved-torn.md).
- [A mount with many open files lost their versions](bugs/many-open-files-lose-their-versions.md).
- [A mirror could not copy from a source that could confirm no write](bugs/mirror-cannot-start-from-last-copies.md).
- [A mirror copies no name while one shard of its source is down](bugs/mirror-copies-nothing-while-a-shard-is-down.md).
- [A mirror followed a source that had gone back, and overwrote what others had written](bugs/mirror-destroys-the-only-copies.md).
- [A mirror disowned its copies after two recoveries of its destination](bugs/mirror-disowns-copies-after-two-recoveries.md).
- [A mirror let a rewritten object expire, and a trial run lifted its guard](bugs/mirror-misses-a-rewrite.md).
- [A mirror vouched for lost copies if as many had been lost before](bugs/mirror-misses-a-second-loss.md).
- [A mirror refused a source whose shard had been removed and added again](bugs/mirror-refuses-a-shard-that-was-added-again.md).
- [A mirror followed a source that had been put back, once its cursor had expired](bugs/mirror-relents-once-its-cursor-expires.md).
- [A mirror could send one object for ever](bugs/mirror-resends-without-bound.md).
- [A mirror took a read from a gateway's cache for a sound copy](bugs/mirror-takes-a-cached-read-for-a-sound-copy.md).
- [A mirror took others' writes for its own copies](bugs/mirror-takes-others-writes-for-copies.md).
- [A mirror undid a delete, a tagging or an undelete at its destination](bugs/mirror-undoes-what-was-done-at-its-destination.md).
- [A mirror vouched for copies that its destination listed as lost](bugs/mirror-vouches-for-lost-copies.md).
- [A mirror vouched for objects that its destination lacked, or could not read](bugs/mirror-vouches-for-what-is-not-there.md).
- [A mirror's parts starved each other of their places](bugs/mirrors-parts-starve-each-other.md).
- [A roster with mistyped keepers could not be undone](bugs/mistyped-keepers-cannot-be-undone.md).
- [A mount's memory grew with each name that was looked up](bugs/mount-grows-with-each-name.md).
- [`mount` saved half of a file, or none after `close` had returned 0](bugs/mount-saves-half-a-file.md).
- [`mv` to a pipe removed its source](bugs/mv-into-a-pipe.md).
- [`mv` of two objects kept only one, if one name in DEST was a link to the other](bugs/mv-lands-two-objects-on-one-file.md).
- [`mv` of a source that changed had two exit codes](bugs/mv-of-a-changing-file-exits-with-1.md).
- [`mv` removed a file that had just taken its source's name](bugs/mv-removes-a-file-that-took-the-name.md).
- [`mv -r` followed a link among its sources](bugs/mv-removes-files-through-a-link.md).
- [Running clients left a new gateway idle, and Go stayed with a slow one](bugs/new-gateway-stays-idle.md).
- [A node that was started just after its predecessor was killed exited](bugs/node-meets-its-killed-predecessor.md).
- [`notify` lost some events, and invented others](bugs/notify-loses-or-invents-events.md).
- [`object_store`'s `BufReader` mixes two versions](bugs/object-store-buffered-reader-mixes-two-versions.md).
- [`object_store` reported two writes that had taken effect as definite failures](bugs/object-store-denies-a-write.md).
- [`object_store`'s lists left names out, and its puts dropped tags](bugs/object-store-drops-names-and-tags.md).
- [One failed call on its data folder stopped `keelhaul serve`](bugs/one-failed-mkdir-stops-serve.md).
- [`rm --dry-run` deleted, and `cp --part --live` replaced the whole object](bugs/one-flag-voids-anothers-requirement.md).
- [One machine under two names counted as two failure domains](bugs/one-machine-counts-as-two-domains.md).
- [After one gateway's pause, clients were slow to leave the next](bugs/one-pause-spoils-the-next.md). A detour, an ejection and a mean round trip each remembered too much.
- [Only the pinned fsspec worked](bugs/only-one-fsspec-worked.md).
- [Operators' commands panicked if their output could not be written](bugs/operators-commands-panic-on-a-closed-output.md).
- [A job's processes lost each other's writes to a saved file](bugs/parallel-appends-lose-lines.md).
- [Some patterns chose other names than they said](bugs/patterns-choose-other-names.md).
- [A paused download that had no stream lost its version](bugs/paused-download-with-no-stream-loses-its-version.md).
- [A paused follow lost its version](bugs/paused-follow-loses-its-version.md).
- [A paused S3 download was cut short, and a rested pipe failed at once](bugs/paused-s3-download-is-cut.md).
- [Paused uploads hung after a short outage](bugs/paused-uploads-hang-after-a-short-outage.md).
- [`run` saved some playlists before their segments](bugs/playlist-is-saved-before-its-segments.md).
- [A Python writer that one native thread closed for another saved half a job](bugs/python-close-between-native-threads-saves-half-a-job.md).
- [A Python writer that another thread closed saved half a job](bugs/python-close-from-another-job.md).
- [Ctrl-C during a wrapper's last flush saved a short object](bugs/python-ctrl-c-in-a-wrappers-close-saves-a-short-object.md).
- [In an `ExitStack`, a wrapped Python writer was saved although the job raised](bugs/python-exit-stack-saves-a-partial-object.md).
- [A Python child that was forked during a transfer could hang for good](bugs/python-forked-child-hangs.md).
- [Python's `get_file` kept the setuid bit of the file that it replaced](bugs/python-get-file-keeps-the-setuid-bit.md).
- [Python's `put_file` saved a file in `/proc` as empty](bugs/python-put-file-saves-a-proc-file-as-empty.md).
- [Python's reader skipped bytes after a read that failed](bugs/python-reader-skips-bytes-after-a-failure.md).
- [Python reordered a pickled buffer](bugs/python-reorders-a-pickled-buffer.md).
- [A Python writer saves after an exception that it cannot see](bugs/python-saves-after-an-exception-it-cannot-see.md).
- [A Python writer that a signal's handler closed saved half a job](bugs/python-signal-handler-saves-half-a-job.md).
- [Threads that shared a Python writer saved other bytes than they wrote](bugs/python-writer-shared-by-threads.md).
- [A reader of ranges lost its version while it rested](bugs/reader-of-ranges-loses-its-version.md).
- [A reader that sought lost its version](bugs/reader-that-seeks-loses-its-version.md).
- [A refusal was taken for "no such object", and a missing bucket hid other failures](bugs/refusal-is-taken-for-no-object.md).
- [An S3 request of two commits was refused after the first](bugs/refused-after-the-first-commit.md). A key without `manage` saved an unlocked object, and got a `500`.
- [Operators' commands changed things before they were refused](bugs/refused-commands-change-things.md).
- [Tasks that piped a download into an upload took every slot, and all failed](bugs/relays-take-every-slot.md).
- [Relays that opened the upload first stopped each other](bugs/relays-that-open-the-upload-first-deadlock.md).
- [The removal of two dead machines did not end after a power cut](bugs/removal-after-a-power-cut-does-not-end.md).
- [A removal that was called off still ended, and deleted a shard that had keys](bugs/removal-that-was-called-off-ends.md).
- [A repeated `cp` to another cluster failed once its source had changed](bugs/repeated-cp-to-another-cluster-fails.md).
- [A repeated `finish` failed for certain, though it was saved](bugs/repeated-finish-is-called-a-failure.md).
- [The repeat of a put saved only what was left of its source](bugs/repeated-put-saves-what-is-left-of-its-source.md).
- [A repeated undo reverted a newer write](bugs/repeated-undo-reverts-a-newer-write.md).
- [The resend of a saved write was reported as having had no effect](bugs/resend-of-a-saved-write-is-called-a-failure.md).
- [`admin restart` could succeed with every front dead](bugs/restart-leaves-every-front-dead.md).
- [Restarts went by another cluster's health, an old bundle, or too short a wait](bugs/restarts-go-by-the-wrong-facts.md).
- [A resting live upload barred itself](bugs/resting-live-upload-bars-itself.md).
- [A resting upload ends if its gateway dies while its shard is down](bugs/resting-upload-ends-with-its-gateway.md).
- [A resumed `cp --size` saved a shorter file](bugs/resumed-cp-ignores-its-size.md).
- [Uploads and copies retried for many times their timeout](bugs/retries-outlast-the-timeout.md).
- [A retry returned to a gateway that lacked a shard, if the others were slow](bugs/retry-returns-to-a-gateway-that-lacks-a-shard.md).
- [`admin revoke` succeeded for a word that was no token's id](bugs/revoke-succeeds-for-any-word.md).
- [`rm -r --idempotency-key`, run again, deleted newer objects](bugs/rm-r-with-a-key-is-applied-again.md).
- [A rotation replaced no key, or signed with the wrong one](bugs/rotation-replaces-no-key.md).
- [A running mirror vouched for copies that had been deleted or replaced](bugs/running-mirror-misses-deletes-at-its-destination.md).
- [A Rust reader ended cleanly after its error](bugs/rust-reader-ends-cleanly-after-an-error.md).
- [A paused download whose bytes had all come lost its version](bugs/short-download-loses-its-version.md).
- [With a short `grace`, few open files kept their versions](bugs/short-grace-keeps-few-open-files.md).
- [A call with a short timeout spent all of it at a gateway that lacked a shard](bugs/short-timeout-ends-at-a-gateway-that-lacks-a-shard.md).
- [A `cp` that was interrupted in its first minute uploaded everything again](bugs/short-upload-starts-again.md).
- [Every transaction of fsspec's `simplecache` failed at its end](bugs/simplecache-transaction-fails-with-nothing-to-save.md).
- [Time spent reading a file counted against the timeout](bugs/slow-file-counts-against-the-timeout.md).
- [Five small mistakes of `cp`, `mv` and `sync`](bugs/small-mistakes-of-cp-and-sync.md).
- [A small put waited for a round of all the uploads that had just begun](bugs/small-put-waits-behind-new-uploads.md).
- [Small transfers and lists never ended on a slow link](bugs/small-transfers-cancel-themselves-on-a-slow-link.md).
- [A small upload through a writer never got a reserved slot](bugs/small-writer-misses-the-reserved-slots.md).
- [A source that had started anew was refused for good](bugs/source-that-starts-anew-is-refused.md).
- [A stalled upload added up its lost connections, and gave up](bugs/stalled-upload-runs-out-of-retries.md).
- [`cluster start` succeeded for a node that took long to refuse its folder](bugs/start-succeeds-for-a-node-that-fails-late.md).
- [`cluster start` succeeded for a node that then refused its data folder](bugs/start-succeeds-for-a-node-that-refuses-its-folder.md).
- [`cluster start` took another program's answer for the node's](bugs/start-takes-a-stranger-for-the-node.md).
- [`run` sometimes saved a job that was stopped with Ctrl-C](bugs/stopped-job-is-saved.md).
- [A stopped mirror followed a source of several shards that had been put back](bugs/stopped-mirror-follows-snapshots-of-shards.md).
- [`sync --delete --include` deleted a folder that it could not list](bugs/sync-delete-empties-a-folder-it-cannot-read.md).
- [`sync --delete` deleted a playlist that was being replaced](bugs/sync-deletes-a-file-that-is-being-replaced.md).
- [Tagging an object cut its paused downloads](bugs/tagging-cuts-a-download.md).
- [A mirror, a sync and a log each trusted something that had changed](bugs/the-same-name-for-something-else.md).
- [A client with thousands of open files lost their versions](bugs/thousands-of-open-files-lose-their-versions.md).
- [A topology's invisible slips were taken as typed](bugs/topology-takes-slips-as-typed.md).
- [A transfer timed out for time that was not its own](bugs/transfer-is-blamed-for-time-that-was-not-its-own.md).
- [A `cp -r` with a key can take effect after its resend has found no source](bugs/tree-copy-commits-after-its-resend-found-no-source.md).
- [Two moves at once replaced each other's file on a drive that ignores case](bugs/two-moves-replace-each-others-file.md).
- [Two processes that opened one saved file together could spoil their job](bugs/two-openers-get-two-drafts.md).
- [What a person typed was misread, or was accepted and failed later](bugs/typed-values-are-misread.md).
- [An undo destroyed the version that it replaced](bugs/undo-destroys-what-is-not-kept.md).
- [An undo replaced a write that was made while it ran](bugs/undo-replaces-a-newer-write.md).
- [An undo's verdict hid the rest of its work](bugs/undo-stops-at-its-verdict.md).
- [An undo took a fast clock for a later write](bugs/undo-takes-a-fast-clock-for-a-later-write.md).
- [One future that was not polled blocked every new operation of a Rust client](bugs/unpolled-waiter-blocks-the-whole-client.md).
- [`cluster up` waited in vain for nodes that were started under another group](bugs/up-waits-in-vain-for-another-group.md).
- [Uploads kept leaving gateways that were only busy, and downloads stayed with a starved one](bugs/uploads-leave-busy-gateways.md).
- [Uploads that shared a slow link timed out while they were sending](bugs/uploads-on-a-slow-link-time-out-while-they-move.md).
- [Uploads that only seemed to rest never timed out](bugs/uploads-that-seem-to-rest-never-time-out.md).
- [A folder that had been written in hid a later object](bugs/used-folder-hides-an-object.md).
- [A write failed because the key that was made for it had expired](bugs/write-fails-because-its-own-key-has-expired.md).
- [A token that may only write could not save an empty pipe](bugs/write-only-token-cannot-save-an-empty-pipe.md).

### In the keeper and storage

- [Storage nodes that were given other machines counted as empty disks](bugs/apply-succeeds-though-data-did-not-move.md).
- [A write in the archive named itself as the one before it](bugs/archive-write-follows-itself.md).
- [The audit began again with each leader](bugs/audit-begins-again-with-each-leader.md).
- [The audit missed some uploads that committed after their chunks were lost](bugs/audit-misses-some-late-commits.md).
- [The audit stood still while leaders' terms were short](bugs/audit-stands-still-in-short-terms.md).
- [One bad sector stopped every start, or kept a node failing](bugs/bad-sector-in-a-table.md).
- [A node on btrfs stayed full after most objects were deleted](bugs/btrfs-stays-full.md).
- [One tenant's cancelled puts stopped other tenants' large uploads](bugs/cancelled-puts-fill-the-open-chunks.md).
- [Chunks that were open when a move began stayed short until it ended](bugs/chunks-stay-short-until-a-move-ends.md).
- [`cluster add` deleted the folders of nodes that were still draining](bugs/cluster-add-wipes-draining-nodes.md).
- [A commit that outlived its gateway escaped the audit](bugs/commit-outlives-its-gateway.md).
- [A list of losses that was cut short passed for the whole](bugs/cut-list-of-losses-passes-for-whole.md).
- [A lost object stayed listed after it was deleted](bugs/deleted-lost-object-stays-listed.md).
- [Deletes gave no room in a full index](bugs/deletes-give-no-room-in-a-full-index.md).
- [A storage node's disk engine was outside its memory budget](bugs/disk-engine-outgrows-the-budget.md).
- [A disk that was mounted in a running node's place went unnoticed](bugs/disk-mounted-in-a-running-nodes-place.md).
- [Disks that had been full were still avoided after they were emptied](bugs/emptied-disks-are-still-avoided.md).
- [What a failed write left on a node that was cut off held up its groups' moves](bugs/failed-write-holds-up-a-move.md).
- [A failing disk was never replaced in a group that was already moving](bugs/failing-disk-blocks-its-own-replacement.md).
- [Files that were replaced under a running storage node went unnoticed](bugs/files-replaced-under-running-node.md).
- [A flipped bit in a note hid a lost write](bugs/flipped-note-hides-a-lost-write.md).
- [A storage node whose budget was full of pages refused the appends that held them](bugs/full-budget-refuses-appends.md).
- [A cluster that filled up after a node's death could not be grown](bugs/full-cluster-cannot-grow-after-a-death.md).
- [A full disk forgot damage that it had found](bugs/full-disk-forgets-known-damage.md).
- [A full disk of small objects stayed full after deletions](bugs/full-disk-keeps-deleted-space.md).
- [Nearly full disks failed puts, took the room of small objects, and stopped repair in silence](bugs/full-disks-and-repair.md).
- [A node with no free block could not delete the groups that had left it](bugs/full-node-cannot-drop-groups.md).
- [Uploads failed with `StorageFull` while a tenth of each disk was garbage](bugs/full-while-a-tenth-is-garbage.md).
- [`/readyz` and `may_stop_a_domain` gave leave that the cluster could not bear](bugs/gates-disagree-on-what-is-safe.md).
- [`--give-up` accepted any loss](bugs/give-up-accepts-any-loss.md).
- [Groups could move to a node before the gateways were asked about it](bugs/groups-move-before-gateways-are-asked.md).
- [The status was healthy beside a disk that did not work](bugs/healthy-beside-a-disk-that-does-not-work.md).
- [The status was healthy though a node could not start again](bugs/healthy-though-a-node-could-not-start-again.md).
- [The status was healthy though members could not reach their witnesses](bugs/healthy-though-members-cannot-reach-storage.md).
- [The status was healthy though repair would have lacked a link](bugs/healthy-though-repair-would-lack-a-link.md).
- [The status was healthy though storage nodes could not reach each other](bugs/healthy-though-storage-nodes-cannot-reach-each-other.md).
- [The cluster was healthy while no gateway could read anything](bugs/healthy-while-gateways-cannot-read.md).
- [The cluster was healthy while a path to a storage node lost large packets](bugs/healthy-while-large-packets-are-lost.md).
- [Collection that was held still deleted what an undo needed](bugs/held-collection-still-deletes.md).
- [Beside a hung disk, chunks never got their third copy](bugs/hung-disk-is-never-repaired.md).
- [A storage node's index outgrew its memory budget](bugs/index-outgrows-the-budget.md).
- [A keeper made an empty cluster in the middle of a recovery](bugs/keeper-founds-a-cluster-in-a-new-generation.md). New storage nodes cannot say that a catalog was lost.
- [The keeper keeps moving groups among small, equal disks that have room](bugs/keeper-moves-groups-for-chance-differences.md).
- [A keeper that reached no storage node kept the lead](bugs/keeper-that-reaches-no-disk-keeps-the-lead.md).
- [A large cluster would have been unhealthy whenever groups moved](bugs/large-cluster-is-unhealthy-while-groups-move.md).
- [An upload that committed after the audit hid the loss of its chunks](bugs/late-commit-escapes-the-audit.md).
- [What a failed write left on a cut-off node counted as a chunk that is short](bugs/leftover-on-a-cut-off-node-counts-as-short.md).
- [Nodes that the keeper could not reach were given up, and `apply` succeeded](bugs/live-nodes-are-given-up.md).
- [A lost kept version was reported as its sound object](bugs/lost-kept-version-blames-its-object.md).
- [Announced maintenance ended at the wrong time, or passed to another node](bugs/maintenance-ends-by-a-wrong-clock.md).
- [The metrics named every tenant's buckets to anyone](bugs/metrics-named-every-bucket.md).
- [Drains and repairs waited for what could never come](bugs/moves-wait-for-what-cannot-come.md).
- [A new cluster was unhealthy for its first second](bugs/new-cluster-is-unhealthy-for-a-second.md).
- [A new leader gave groups to a disk that kept failing](bugs/new-leader-forgets-a-broken-disk.md).
- [A new node inherited a removed node's maintenance](bugs/new-node-inherits-maintenance.md).
- [A storage node did not start on a read-only disk](bugs/no-start-on-a-read-only-disk.md).
- [Silent nodes were let go while a gateway could still commit what they held](bugs/nodes-go-before-a-late-commit.md).
- [A machine with one disk more kept two pieces of a chunk](bugs/one-more-disk-doubles-a-machines-pieces.md).
- [A storage node's table of open chunks was outside its budget](bugs/open-chunks-outgrow-the-budget.md).
- [A disk whose scrub was overdue, or that had been away, counted as sound](bugs/overdue-scrub-counts-as-sound.md).
- [A piece that came with its seal was repaired on its way](bugs/piece-that-comes-with-its-seal-is-repaired.md). A short delay does not show that a link is wide.
- [A power cut during a change of nodes gave up nodes that were never dead](bugs/power-cut-gives-up-live-nodes.md).
- [A disk that had turned read-only could not be read, and stopped repair](bugs/read-only-disk-blocks-repair.md).
- [A storage node was ready before it was safe to stop the next](bugs/ready-before-it-is-safe.md).
- [A disk that had recovered was not used to make up a lost copy](bugs/recovered-disk-is-not-used-for-repair.md).
- [Refused uploads kept a full server full](bugs/refused-uploads-keep-a-full-server-full.md).
- [The status was healthy though the archive's files were gone](bugs/removed-archive-goes-unnoticed.md).
- [Repair deleted the last readable copy before it had written the new one](bugs/repair-deletes-the-last-copy.md).
- [Repair rebuilt pieces that were still being sealed](bugs/repair-races-slow-seals.md).
- [A dead node's groups went to a node that could not copy them, and stayed there](bugs/repair-waits-for-a-cut-off-node.md).
- [A restart turned a known loss into healthy](bugs/restart-forgets-known-loss.md).
- [After a restore, reads waited for storage nodes that had been removed](bugs/restore-waits-for-nodes-that-were-removed.md).
- [A returning node was sent full groups in place of its empty ones](bugs/returning-node-is-sent-full-groups.md).
- [A returning node's damaged copies replaced good ones](bugs/returning-node-replaces-good-copies.md).
- [The scrub missed damage under the page cache, and came late to new chunks](bugs/scrub-misses-cached-and-new-chunks.md).
- [Under fast writes the scrubber never left its first group](bugs/scrubber-chases-new-chunks.md).
- [Settings that were taken for others, and a count that never fell](bugs/settings-taken-for-others.md).
- [A disk that had long gone unread counted as sound at once](bugs/shelved-disk-counts-as-sound.md).
- [A short drain mixed the classes for good](bugs/short-drain-mixes-the-classes.md).
- [A `.small` file that was cut short still counted as good copies](bugs/short-segment-passes-the-audit.md).
- [The keeper repaired chunks whose seals were on their way](bugs/sound-chunks-are-repaired.md).
- [A storage node that restarted beside a dead one was never ready](bugs/start-beside-a-dead-node-is-never-audited.md).
- [`apply` did not wait for a new node, and a keeper that was cut off answered every status](bugs/status-and-apply-go-by-too-little.md).
- [Successions were lost with their disks, and pushed out by a drain](bugs/successions-are-not-repaired.md).
- [Two sick disks in one group kept its move from ever ending](bugs/two-sick-disks-hold-up-a-move.md).
- [A gateway that had just been paused misjudged its links to storage](bugs/woken-gateway-misjudges-its-links.md).

### In the tests

- [The test of a full access log did not add up on overloaded cores](bugs/access-log-test-does-not-add-up.md).
- [The checker forbade a new key after one that had expired unused](bugs/checker-forbids-a-new-key-after-an-expired-one.md).
- [The checker passed a put that was wrongly told that its condition failed](bugs/checker-passes-wrong-conditions.md).
- [The test of a crowd failed when reads were slow](bugs/crowd-test-fails-on-slow-reads.md).
- [`make test` can fail in a fresh clone](bugs/make-test-fails-in-a-fresh-clone.md).
- [The test of a parked upload's memory failed in one run of six](bugs/parked-upload-test-fails-now-and-then.md).
- [A removal stopped a node that a test was still waiting for](bugs/removal-stops-a-node-that-a-test-waits-for.md).
- [The simulator waited for health beside a disk that it had damaged twice](bugs/simulated-operator-keeps-a-disk-that-was-damaged-twice.md).
- [The simulated operator left a new shard waiting for notes that were gone](bugs/simulated-operator-leaves-a-new-shard-waiting.md).
- [The simulator took a shard that was added again for the one that had been removed](bugs/simulator-confuses-two-creations-of-a-shard.md).
- [The simulator's recovery did not wait out an island's leases](bugs/simulator-does-not-wait-for-an-island.md).
- [The simulator passed although saved objects had vanished](bugs/simulator-misses-lost-records.md).
- [The simulator crashed in a history with very many restarts](bugs/simulator-runs-out-of-mappings.md).
- [The simulator wanted health beside a disk that kept losing chunks](bugs/simulator-wants-health-beside-a-disk-that-keeps-losing-chunks.md).
- [Two tests of tails failed by chance](bugs/tail-tests-lose-their-entries-to-map-reads.md).
- [The test of lists that nobody reads timed out on a busy machine](bugs/test-of-unread-lists-times-out-under-load.md).
- [The tests passed although a node panicked or aborted](bugs/tests-pass-though-a-node-panics.md).
- [Tests on the paced clock timed out once it had lagged](bugs/timeout-mixed-two-clocks.md).
- [Two tests of the security suite failed on a busy machine](bugs/two-tests-failed-on-a-busy-machine.md).

### Sharing connections and memory

- [One slow or lying client held back the others of its gateway](bugs/one-client-presses-the-crowd.md).
- [The pacer starved bulk for a delay that bulk did not cause](bugs/pacer-starves-bulk.md).

## Runs

- [The audit of live uploads, access logs and mirrors](runs/audit-of-live-uploads-logs-and-mirrors.md).
- [The audit of notes, recovery and bad links](runs/audit-of-notes-and-recovery.md).
- [The audit of tickets, places and cold majorities](runs/audit-of-tickets-places-and-cold-majorities.md).
- [The audits of the promises, up to `ef32bf44`](runs/audits.md).
- [Benchmarks of the catalog](runs/catalog.md).
- [Benchmarks of erasure coding](runs/coding.md).
- [What the archive and the mended bugs cost](runs/cost-of-the-archive.md).
- [Failover, the mirror, undo and links: the last runs, and the earlier ones](runs/failover-mirror-undo-and-links.md).
- [Benchmarks of the first version, beside Ceph and SeaweedFS](runs/first-version.md).
- [The clients of earlier releases against later servers](runs/older-clients.md).
- [Benchmarks of overload](runs/overload.md).
- [The runs behind the published figures](runs/published-figures.md).
- [The farm on hundreds of machines](runs/scale.md).
- [Benchmarks of small operations](runs/small-operations.md).
- [Failures that were seen once or twice, and never traced](runs/untraced-sightings.md).

### Speed

- [An eighth of the farm: what lengthens a round trip](runs/an-eighth-of-the-farm.md). On tunnels the cost is in packets, and priorities change nothing.
- [The farm at its full rate](runs/the-farm-at-its-full-rate.md). The whole farm's bytes are carried, and its p99 is held up by the gateways' tunnels.
- [Four builds on the whole farm](runs/trials-on-the-whole-farm.md). At full size a gateway's tunnel is the wall, and paced storage links make it worse.

### Testing and measuring

- [The audit of hedges, lines, the pacer, stems and folders](runs/audit-of-hedges-the-pacer-and-folders.md). Judge a pacer by the uploads that fail, and not only by the small calls that it speeds up.
- [The audit of the last build](runs/audit-of-the-last-build.md). A check must tell a short answer from a wrong one, and a bug needs a control on the earlier build.
- [The audit of zones, upgrades and the pacer](runs/audit-of-zones-upgrades-and-the-pacer.md). A scene must show that it has met its feature, and a pacer needs a busy client as well as a full link.
- [Beside the peers, the first version and `5bd4df9f`](runs/beside-the-peers.md).
- [Calls, hedges, stems and the pacer meet every suite](runs/calls-hedges-and-stems-meet-every-suite.md). Build the program before a change lands: clippy does not see every error.
- [What plain calls, hedges and stems cost together](runs/cost-of-calls-hedges-and-stems.md).
- [What an operation costs, with the pacer and longer slices](runs/cost-with-the-pacer-and-longer-slices.md).
- [Every reproduction of an earlier bug, against 0.2.0](runs/every-reproduction-again.md).
- [The first fixes of 195dfb0a: what they cost, and what is not yet shown](runs/first-fixes-of-195dfb0a.md).
- [The first trial of the archive by someone who did not write it](runs/first-trial-of-the-archive.md). An archive that nobody checks must distrust every disk that may be old.
- [The fourth fixes of 195dfb0a: what they cost, and what is not yet shown](runs/fourth-fixes-of-195dfb0a.md).
- [Full links, timed on busy cores](runs/full-links-on-busy-cores.md).
- [The mutants of the proof, on `82ad3e2c` and after the leap](runs/mutants-of-the-proof.md).
- [The pacer on sixteen machines whose gateways have narrow links](runs/narrow-links-on-sixteen-machines.md). Where a link is the ceiling, pacing holds on separate machines.
- [The second fixes of 195dfb0a: what they cost, and what is not yet shown](runs/second-fixes-of-195dfb0a.md).
- [A second reading of the tests that changed after `5bd4df9f`](runs/second-reading-after-5bd4df9f.md). Which changed tests asked for less, and what was restored.
- [A second reading of 18 checks that had become less strict](runs/second-reading-of-laxer-checks.md).
- [New seeds and every mutant, for 0.2.0](runs/seeds-and-mutants-of-0.2.0.md).
- [The pacer and the hedges on sixteen machines](runs/sixteen-machines.md). The pacer took a real network's jitter for a queue.
- [The archive meets every suite](runs/the-archive-meets-every-suite.md). Run every suite before a change of format lands, not after.
- [The whole farm, with and without pacing](runs/the-paced-farm.md). On noisy machines the pacer saves small operations, and starves the downloads of the worst gateways.
- [Four trials of the pacer's reserve on sixteen machines](runs/the-reserve-on-sixteen-machines.md). On a network of tunnels, delay varies as much as its mean at every load.
- [The third fixes of 195dfb0a: what they cost, and what is not yet shown](runs/third-fixes-of-195dfb0a.md).
- [Traps for the mutants of the archive and of rollbacks](runs/traps-for-unnoticed-mutants.md).
- [Two mutants that the simulator had stopped noticing](runs/two-surviving-mutants.md).
- [Where the whole farm's time goes](runs/where-the-farms-time-goes.md). The table from which the next work on speed starts.

## Replaced

- [Gateways spoke a batch protocol to etcd, and commits were batched at both ends](replaced/etcd-batch-protocol.md).
- [Requests to etcd were batched, but never delayed](replaced/etcd-batching.md).
- [Gateways ran the catalog's rules, and committed to etcd by compare-and-swap](replaced/etcd-compare-and-swap.md).
- [A request to etcd was given up when the leader changed](replaced/etcd-failover.md).
- [An etcd member checked its index and its pages for flipped bits](replaced/etcd-flipped-bits.md).
- [The etcd member stopped a scan at its limit](replaced/etcd-lists.md).
- [Gateways that raced for one name queued their writes in the catalog](replaced/etcd-queued-writes.md).
- [An etcd member that started asked both others how far their logs went](replaced/etcd-rejoin.md).
- [A gateway remembered the last records that it had written](replaced/etcd-remembering-records.md).
- [An etcd member checked a checksum on every row](replaced/etcd-row-checksums.md).
- [Commits that raced for one name shared an entry of etcd's log](replaced/etcd-shared-log-entries.md).
- [An etcd member was tuned to spend less CPU and to elect sooner](replaced/etcd-tuning.md).
- [The first version's runs at scale were too slow, and left puts unanswered](replaced/first-version-at-scale.md).
- [A client gathered eight blocks of a slow upload before it sent them](replaced/gathering-blocks.md).
- [A client left a gateway whose pings were late](replaced/leaving-a-slow-gateway.md).
- [The results of writes were removed by wall clocks](replaced/retention-and-clocks.md).
- [Tenants were served round-robin at each shard and storage node](replaced/round-robin-tenants.md).
- [The keeper's waits are counted in the catalog, so they survive its restarts](replaced/waits-survive-restarts.md).

### Clients and the S3 front

- [Closing a Python writer saves nothing if an exception is in flight](replaced/python-close-looks-for-an-exception.md). Wrappers close a file whether or not their caller failed.

### Failure, repair and collection

- [Storage nodes remember how far each shard has come, so an old copy of one deletes nothing](replaced/watermarks.md). An old copy of a shard had made the sweep delete newer objects.
