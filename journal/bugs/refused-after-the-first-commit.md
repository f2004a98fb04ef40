# An S3 request of two commits was refused after the first

The front tests all the rights that a request will need before it makes the first of its commits.

**Status:** fixed.

## The problem

A write with `x-amz-object-lock-*` headers is two commits: the object, and then its retention. The
second takes `manage` and `read`. A key that had only `write` saved the object, without the retention,
and was answered `500`. An SDK repeats a `500`, so each such call left several unlocked versions.

Reading the front for every "was saved, but" found the whole kind:

| Request | The right that only its second commit takes |
|---|---|
| A put or a copy with a retention | `manage`, `read` |
| Beginning an upload with a retention | The same. It succeeded, and the completion failed. |
| Completing such an upload, which another key may have begun | The same |
| Making a bucket with object lock | `delete` |

## The options

- **Carry the retention in the write.** That is one commit, and closes the gap for a crash too. It
  changes three requests and the catalog's commands, and was not built.
- **Ask a gateway first,** as the making of a public bucket did with a list and a head. No harmless
  request takes `manage` or `delete`, so the question would itself be a commit.
- **Read the token.** The front has it, and its claims are not secret. This costs no round trip, and
  replaced the two probes for a public bucket. It can only refuse: a gateway still judges each commit.

A cluster that fails between the two commits still gives a `500` with the object saved, which is what a
`500` may mean.

**Topic:** In the clients and commands. A key without `manage` saved an unlocked object, and got a `500`.
