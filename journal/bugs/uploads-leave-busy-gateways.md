# Uploads kept leaving gateways that were only busy, and downloads stayed with a starved one

**Found by** an independent test of traffic.

**How it showed.** On two full links, uploads moved 127 to 171 times while about 175 were saved. In another scene 2,000 downloads timed out at one gateway, and none had asked the other.

**Cause.** A download's rival wins wherever bulk takes turns, since new streams go first. The client took that for a gateway that holds calls, and moved every upload that was waiting there. And a download that was known to be large got no rival before its head.

**Fix.** An overtaken download only has its gateway tried. While a connection's blocks move, or its gateway says that it holds bulk back, an upload leaves only after a trial that has failed though pings were prompt.
A large download or a follow races for its head.

**Not chosen.** To stay for 20 s at any gateway that holds bulk back. One that is busy may also lack the upload's shard.

**What remains.** A rival needs a slot that is free at once. While the connections to the other gateways are full, a download stays, and waits for as long as its own connection moves.

**Tests.** The shared cases of uploads, `TestO81AnUploadStaysOnAGatewayWhereADownloadWasOvertaken`, `o_80_a_download_that_gets_no_head_asks_another_gateway` and its twin in Go.

**Cost.** An upload on a busy connection waits for its trial, where a lost call used to be enough. That trial may first have to rest for up to 2 s.

**Topic:** In the clients and commands.
