# A download keeps its version

A gateway renews the garbage note of a replaced version for as long as a download or a copy is reading it.
Each tenant may keep only `max_pinned` bytes that way at each gateway, 64 GiB by default.

**Status:** in use.

## The problem

A download that paused for longer than `grace` failed, if its object had been replaced. No stream is meant to be ended
for being slow. To raise `grace` keeps every replaced version, read or not.

## How it works

The leading keeper puts its `grace` in the cluster map. Four times in each `grace`, and at least every 30 s, a long read
asks the catalog for its name's current version. Once that has changed, it pins its own, and from then on gives the note a new
stamp. Readers of one version share a pin and its renewals. The collector is unchanged: it goes by the note's age.

A gateway that dies stops renewing, so nothing has to be released, and its client has three quarters of `grace` to go on elsewhere.
A renewal that comes late loses only what was lost before: the read ends with `VersionGone`, and never with a wrong byte.

## The options

| | Why not |
|---|---|
| A lease, written when a download begins | A write to the catalog for every large get. |
| A subscription to each name that is being read | The members would hold memory for every open download. |
| The collector asks the gateways | No cost while there is no garbage. But a gateway that does not answer would either stop collection or lose its versions at once. |

None of these was built. By arithmetic, 150,000 long downloads cost the catalog 5,000 reads a second. That was not measured.

## What cannot be mended

Disks are finite, and a client can pause for ever on one version after another. So some limit must stay, and past it
a download has `grace`. A reader that asks for ranges of a version has no open stream between them, so no gateway can
know that it will be back, unless [its library keeps one](bugs/reader-of-ranges-loses-its-version.md). To delete a bucket ends its pins too.

One attempt at an upload may last only for `retention`. Its key's receipt and its fence cannot be kept for ever, and once they may
have gone, a commit could apply a write twice.

`p4_d_a_paused_download_keeps_its_version_within_its_tenants_limit` shows both sides of the limit.
