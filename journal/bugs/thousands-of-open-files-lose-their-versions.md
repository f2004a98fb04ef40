# A client with thousands of open files lost their versions

**Found by** an independent test of the clients, after [two](many-open-files-lose-their-versions.md) [fixes](short-grace-keeps-few-open-files.md) that had only raised the limit.

**How it showed.** With a `grace` of 20 s, most of 1,500 open fsspec files gave `NotFound` after they were replaced.

**Cause.** Only an open stream renewed a version, and nothing said when it had. So each turn held one of a few streams for a second or two.

**Fix.** A `Probe` with `keep` renews the version before it answers, and says when to ask again (O-112). A turn is now a round trip, in Rust and in Go. A request for many versions at once was not needed,
and would have had to be split by shard, charged and logged in a way of its own.

**Tests.** `o_112_one_connection_keeps_hundreds_of_versions_through_a_short_grace` and `TestO112HundredsOfRestingReadersKeepTheirVersionsWithNoStreams`.

**Cost.** Two fields in the protocol. A few resting files now cost a request every 30 s, where they held up to four streams.

**What is left.** A resting follow has no number to ask by, and a gateway of level 7 ignores the field, so those still take turns at streams.

**Topic:** In the clients and commands.
