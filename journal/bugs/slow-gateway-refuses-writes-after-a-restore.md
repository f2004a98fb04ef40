# After a restore, clocks decided which writes were refused

**How it showed.** In [a run of the audit](../runs/audits.md), the first put after a restore,
through a gateway whose clock was wrong, ended as `Superseded`. With a gateway that was 40 s behind, a
put with a chosen key did the same, and one with a library's key got `KeyExpired`, until 41 s after the
restore. So it lasted for as long as the clock was behind. The other way round, a key that was dated
later than the restore's clocks [was applied a second time](../where-the-documents-promise-less.md) (X2).

**Cause.** A restore told earlier keys and uploads from later ones by their dates.

**Fix.** Each restore gives the cluster a new *origin*. A gateway names it in its welcome, the libraries
copy it into the keys that they make, and the catalog refuses a key of another origin (O-73). Dates now
serve only for a key that names none. Uploads need no test at all: each already holds the origin under
which it found its bucket, and none of its commands is sent under another.

**What is left.** A client that ignores O-73 has its dated keys judged by their dates, as before. Its
requests from either side of a restore can be the same bytes, so nothing else is possible.

**Test.** Without the fix, `o_73_a_gateway_whose_clock_is_behind_takes_writes_after_a_restore` printed
`Error { kind: Superseded, ...`, and
`o_73_no_clock_lets_a_key_or_an_upload_from_before_a_restore_take_effect`, `left: Ok(Written ...`. With
Go's part left out, `TestO73AKeyIsGoodOnlyUnderTheRestoreThatItFollows` printed `the idempotency key has
expired`.

**Attempt to break it.** Forty keys that were dated 50 minutes ahead were used after a backup, and
sent again after the restore and a new shard. All got `KeyExpired`, where before the fix all undid a
later write. A client whose gateway slept through the restore had 15 new puts refused in the first
0.4 s after it woke, and none before the fix.

**Cost.** A library's key is 2 bytes longer, or 9 after a restore, and Go's `Key` has a field more to
keep. A gateway that was left running through a restore, against the runbook, tells the old origin
until it has read the new map, and its clients connect again within a second or two of that. Their new
writes get `KeyExpired` meanwhile. An upload from before a restore now counts as abandoned after
`abandon_after`, like any other, and not at once. Old data folders open as before.

**Topic:** In gateways and the S3 front.
