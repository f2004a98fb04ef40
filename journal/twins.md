# A write of the SDK for C++ that is not redirected goes by its second

No body in chunks is redirected. Such a request's ticket is the second in which it was signed, and a short body's MD5 is part of its id. A second
request with that ticket is a *twin*, and succeeds only if the object is as it asks. Other writes keep [their redirect](tickets.md).

**Status:** in use.

## The problem

A put in chunks was redirected if it had `Expect`, and otherwise got a new ticket each time that it arrived. Both guesses were wrong behind real proxies:
nginx [sends a body again](bugs/proxy-resends-a-put-of-the-sdk-for-cpp.md), and Caddy [has taken it already](bugs/redirect-fails-puts-of-the-sdk-for-cpp.md).

## The options

| | A proxy's resend | Forked jobs, in one second |
|---|---|---|
| A new ticket for each arrival, as before | Applied twice | Right |
| The same, unless `Expect` is missing | Applied twice behind any proxy that keeps the header | Right |
| No redirects at all | Right | Their copies and deletes of one name [fail again](bugs/forked-jobs-of-the-sdk-for-cpp-get-500.md) |
| Hold each answer until its second is over | Right | Right, at a second for each put |
| **The second and the body's MD5, for what is not redirected** | Right | `500` for the same bytes, if the object has changed in between |

The last case cannot be mended: the front gets the same bytes from a proxy whose first answer was lost, and must not apply those.

A key is needed before a body has been streamed, and a checksum in a trailer comes last. So a body of up to 128 KiB, which a request may hold anyway, is read first.
A longer twin goes through a series of keys to the first with no result, and is held back if its MD5 is one of theirs. Two longer ones that run at once, with one
length and other bytes, meet on one key, and the later gets `500`.

## A late first attempt

With no redirect, a first attempt can take effect after its retry. A retry's mark used to stop like requests for half an hour, and each refused job's retries renewed it.
That was rare, and would now have met every user of pyarrow. A retry now marks its minute too, and leaves no mark if it is refused. So the mark stops others for two minutes, once.
A client whose clock steps back by over a minute between the two attempts is not covered.

## Wrong guesses

`x-amz-api-version` was to be the signed sign of that SDK. A trace of pyarrow 27 showed that puts lack it. The SDK's ids, which are in capitals, serve instead.
To redirect by that sign looked right too, but a program that replaces `User-Agent` may have replaced libcurl, and need not follow a relative `Location`.

## Cost

A put in chunks takes two commits and a lookup besides its own, and no longer a redirect or a new connection. A program such as ClickHouse, whose ids were
trusted, now pays that too, and its retry gets `500` after a newer write. A short put's marks have other names than in 0.2.0, so a retry that goes from a front of
that release to a newer one is taken for a new call.

## What is left

A retry whose id several jobs have had still gets `500`, since nothing names its own first attempt, which may be on its way. In `aws-global`, deletes and copies still fail.

**Tests.** `testing/interop/test_twins.py`.

**Topic:** Clients and the S3 front. What cannot be redirected cannot be told from its resend.
