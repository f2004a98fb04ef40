# Every decoder is fuzzed, and the code is also read for security

The decoders of what peers, clients and disks supply have fuzz targets, in `testing/fuzz`. The runs
recorded here found nothing, which is weak evidence for the targets that stop early. A reading by
someone who had not written the code found five faults that the tests had passed.

**Status:** decided in the first version, and still in force.

## Fuzzing

Each of the thirteen targets ran for at least 10 CPU-minutes, with debug assertions and no
sanitizer: from 1 million inputs (two honest peers) and 4.8 million (requests to a whole server) up
to 274 million (objects' lists of chunks). **None found anything,** so there are no cases to keep.
That is weaker evidence than it sounds: the request target has no admin token and sends only one
short body, and the disk target stops at the table and records of one file, short of a whole
recovery.

A later review found two decoders with no target, and gave the request target an admin token.

| Target | CPU-minutes | Inputs | Found |
|---|---|---|---|
| The Go client's frames | 20 | 42 million | Nothing |
| Requests, with an admin token | 12 | 4.4 million | Nothing |
| HTTP to the S3 front, signed and not | 66 | 136,000 | Nothing |

The last had few inputs. An input edits one of 22 sample requests, since a fuzzer would guess
neither XML nor a signature, and each then crosses two servers.

The target for [TLS records](tls-records.md) came later still. It ran for 10 CPU-minutes and 39
million inputs, and found nothing. It stops at the record, so the code that carries one over from
read to read has only its tests.

## What a second reader found

Each of these had a passing test beside it, which tried the neighbouring case.

- **At `debug`, the S3 library logged the signature that a forged request should have had,** and
  every presigned URL. We had silenced it only in the default filter.
- **`cp -r` wrote through a link in its target,** where `sync` refused to.
- **A node took up a certificate from any authority,** passed `--check` with it, and failed only at
  its next handshake. Catalog members did check.
- **`admin expire kh://b/tmp/` meant the tenant `default`,** whatever the token, so it could delete
  from another bucket than `ls` showed.
- **`admin revoke` took the start of a token for an id,** and reported success.

**Topic:** Testing and measuring. The fuzzers found nothing, and a reader found five faults.
