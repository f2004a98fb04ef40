# A change of a bucket's settings stayed half made, or undid a later one

**Status:** fixed.

**How it showed.** Independent tests of versions, and of a record under faults. After a `--keep-old off` that met a dead shard,
every interface said that versions were kept, and half were not. The command itself never ended. A change whose answer was lost
was made again over a later one, which suspended versioning, made a closed bucket public, and through `admin`, lifted a
revocation. A refused `bucket set` had already added its feed.

**Cause.** Only the request that began a change spread it, and no interface showed it meanwhile. A resend met its own commit as a
failed condition, and the client then took the newest revision, without end. The policy had no revision at all.

**Fix.** A request for an old revision commits nothing, and succeeds only if things are already as it wants them (O-120). So a
resend finishes its own change, also for older clients. A client takes no new revision once an attempt is in doubt. The policy has
a revision too, which even a change of nothing raises. The keeper finishes what is pending (O-124), the command and the libraries
show it, and `bucket set` is one commit.

Keeping the ids of recent changes in the record was considered. A mirror's reports would push them out within seconds, so the
client's rule was needed anyway.

**Cost.** A change whose answer is lost ends as unknown if another comes between. An operator's change takes one more round trip.
The keeper reads the settings every two seconds. Older clients can still repeat a change over a later one.

**Test.** `testing/system/security/settings.rs`, and the upgrade suite's `o_124_...`.

**Topic:** In gateways and the S3 front.
