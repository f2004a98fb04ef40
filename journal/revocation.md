# Revoked tokens are listed in the cluster map, and their connections are ended

Revoked tokens are listed in the cluster map, which every gateway already follows. No request checks
its token. Instead each gateway goes through its connections about once a second, and ends those
whose token has expired or been revoked.

**Status:** decided in the first version, and still in force. It was settled by argument and by
tests, and its cost on the path of a request was not measured. Since then the gateway that commits
a revocation also [tells it to the others](bugs/revoked-token-works-at-a-cut-off-gateway.md).

## Where a revocation lives

A gateway may make no network call to check a token, so it must hold the list. A file on each
gateway would be forty files to keep equal. The cluster map already reaches every node within a
second, as a delta, so revocations, limits and expiry rules are fields of it, capped at 256 KiB.
That makes the gateway a second writer of the map. It is the same compare-and-swap that two keepers
use, and a token can be revoked while no keeper runs.

## When it is checked

The first design checked expiry on every request, and answered `Unauthenticated`. That left open
streams alone, and that error tells a client not to retry, so one with a fresh token in its file
would fail operations until it happened to redial. Now no request checks anything. One task goes
through the connections once a second and ends those whose token is no longer good, and clients
already know how to carry a download or an upload over a lost connection.

**Topic:** Running a cluster. No request then has to check its token.
