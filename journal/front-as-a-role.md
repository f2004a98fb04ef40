# The S3 front is a role of the cluster, but has only a client's rights

A topology can have nodes with the role `s3`, with a config, a unit, health and metrics like any
other's. But to the cluster a front stays a client: it has a token and no certificate, and is not in
the cluster map. Local clusters run one only when asked, with `--s3`.

**Status:** decided in the second version, and still in force.

## The problem

The front was a command for a terminal. It read its keys once, would not start if one of them had
expired, and showed nothing of itself.

## The choices

**A token, not a certificate.** With a certificate the front could have read the cluster map, and
learnt of settings from it. But it is the one process that strangers reach, and one stolen node key
is a stolen cluster. The price is that `admin status` does not know of fronts; their own `/readyz`
says how they are.

**Access keys are in a file, which the front reads again while it runs.** Keys in the catalog would
reach all fronts at once. But a signature is checked with the secret itself, so the catalog, its
backups and every node that can read it would hold every secret. A file is also how certificates and
token keys are replaced here.

**Ready while any key works.** If one expired key made a front unready, a load balancer would take
it away from all the others. `keelhaul_s3_failing_keys` counts such keys.

**Started only on request, in `cluster up` and `serve`.** A front keeps connections to the gateways,
which would show in the figures of every test and benchmark. For the same reason,
`cluster status --json` lists fronts apart from `nodes`.

## What the S3 library would not do

`s3s` refuses a region with a capital letter, which is s3cmd's default, and a chunked body with
signed headers. Neither check has a hook. A copy of the library with two changes would have to be
kept up for ever. So the front verifies such a signature itself and signs the same text again for
its own region, and it hands a chunked body past the library. In both cases the library still
verifies a signature over the request.

**Topic:** Clients and the S3 front. It is the one process that anybody can reach.
