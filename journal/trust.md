# Taking rights back, sharing a gateway, and coming back from a backup

These were settled by argument and by tests, not by benchmarks. Their cost on the request path was not measured.

## Where a revocation lives

A gateway may make no network call to check a token, so it must hold the list. A file on each gateway would be forty files to keep equal. The cluster
map already reaches every node within a second, as a delta, so revocations, limits and expiry rules are fields of it, capped at 256 KiB. That makes the
gateway a second writer of the map. It is the same compare-and-swap that two keepers use, and a token can be revoked while no keeper runs.

The first design checked expiry on every request, and answered `Unauthenticated`. That left open streams alone, and it is a *definite* failure: a client with
a fresh token in its file would fail operations until it happened to redial. Now no request checks anything. One task goes through the connections once a
second and ends those whose token is no longer good, and clients already know how to carry a download or an upload over a lost connection.

## A share of what cannot be taken back

Pages were shared by tenant from the start, but slots and connections were first come, first served, and a stalled stream keeps its slot for ever. The rule for
pages (hold at most a multiple of what is still free) would have been the tidy answer. But it takes a few percent from a tenant that is alone, and puts it
outside the line in which its connections take turns, and a lone tenant in a reconnect storm is the case that matters most. So the old ceilings stand, a tenant
below the average goes first in line, and the multiple-of-what-is-free rule governs only a new reserve above them. A lone tenant meets neither.

## What a restore must not do

Putting back an image of etcd is easy, and wrong three times over. The cluster went on after the image, so its next versions have been issued before, and a
client's "if version is 7" would match other bytes. Storage nodes have fenced at later epochs, and would refuse its seals. And the sweep would take every later
upload for an orphan.

So a backup is the live records, and a restore rewrites them. Adding a constant to each counter fails the second time that one backup is restored; the time in
microseconds does not, and stays below 2^53 for JSON's sake. This is one place where a clock does decide safety. The horizon moves to the present, which refuses
old retries, but also fences every earlier upload and so would let the sweep act *at once*. Hence the hold on collection, which only an operator lifts. Groups that
had moved since the backup needed no code: their new holders look like strays, and repair copies before it drops.

## Fuzzing

Each of the thirteen targets ran for at least 10 CPU-minutes, with debug assertions and no sanitizer: from 1 million inputs (two honest peers) and 4.8 million
(requests to a whole server) up to 274 million (layouts). **None found anything,** so there are no cases to keep. That is weaker evidence than it sounds: the
request target has no admin token and sends only one short body, and the disk target stops at a segment's table and records, short of a whole recovery.

A later review found two decoders with no target, and gave the request target an admin token.

| | CPU-minutes | Inputs | Found |
|---|---|---|---|
| The Go client's frames | 20 | 42 million | Nothing |
| Requests, with an admin token | 12 | 4.4 million | Nothing |
| HTTP to the S3 front, signed and not | 66 | 136,000 | Nothing |

The last is thin. An input edits one of 22 sample requests, since a fuzzer would guess neither XML nor a signature, and each then crosses two servers.

The target for [TLS records](tls-records.md) came later still. It ran for 10 CPU-minutes and 39 million inputs, and found nothing. It stops at the record, so
the code that carries one over from read to read has only its tests.

## What a second reader found

Each of these had a passing test beside it, which tried the neighbouring case.

- **At `debug`, the S3 library logged the signature that a forged request should have had,** and every presigned URL. We had silenced it only in the default filter.
- **`cp -r` wrote through a link in its target,** where `sync` refused to.
- **A node took up a certificate from any authority,** passed `--check` with it, and failed only at its next handshake. Catalog members did check.
- **`admin expire kh://b/tmp/` meant the tenant `default`,** whatever the token, so it could delete from another bucket than `ls` showed.
- **`admin revoke` took the start of a token for an id,** and reported success.
