# A ticket for each call of AWS's SDK for C++

The front answers a write of that SDK with a 307 that adds a signed ticket to its URL, and uses the ticket as its key. libcurl's resend keeps the
ticket, and another process gets another. This replaces guessing by the connection and the second.

**Status:** in use, but [no body in chunks is redirected](twins.md) any more. It replaces [the carriers and their marks](bugs/retry-of-the-sdk-for-cpp-is-applied-again.md).

## The problem

Forked processes send the same invocation ids, and libcurl sends a request again, unmarked, when a used connection dies. The front told the two apart by the kind of
connection and the signature's second. Behind a silent proxy a resend undid a newer put. Behind an open one, forked jobs got 500. With no proxy and no fault,
48 to 64 of 80 puts of one name failed, since all counted as the first and shared its key.

Two pages argued that there was no fix, because the front gets the same bytes in both cases. That holds only while the front sends nothing first.

## The options

| | Resend | Forked jobs | Cost |
|---|---|---|---|
| Ignore the SDK's ids | Applied again | Right | None |
| Guess by connection and second | Wrong behind a silent proxy | 500 | A lookup and a commit |
| **A ticket** | Right | Right | A round trip, two commits, and a new connection for a put |

The SDK's own retry starts from the first URL, with no ticket. Three things were considered for it.

- **Refuse every retry.** A front's restart would then fail every call that met it.
- **Leave marks as the write is made.** A first attempt that is still on its way has left none, so the marks need dates again.
- **Leave a mark as the ticket is given.** This was chosen. No mark means that no attempt can take effect. One mark names the key to share. More are refused.

A put's retry after another job's put has one mark, which is not its own. It is saved under a second key if its MD5 is not that of the first result.

## Wrong guesses

A first draft gave an id one key for good. A mark and its key's result expire apart, so a day later a new call could get the old result. Ids now begin anew every six hours.

## What is left

- The SDK cannot rewind a body in chunks. Behind a proxy that takes `Expect` away, such a put gets its ticket with no redirect. libcurl cannot resend it either. For up to
  half an hour after a retry, a like put of that name by a forked job then gets 500, since it could be the late first attempt.
- The CRT client follows no redirect, and marks no retry. Under the SDK for C++, its retry is applied again, as before.
- The `Location` is relative, so that it is right behind any proxy. Only libcurl was tried: a program that gives the SDK its own HTTP client must resolve that.

**Tests.** `testing/interop/test_shared_ids.py`.

**Topic:** Clients and the S3 front. A resend and a forked process send the same bytes, until the front speaks first.
