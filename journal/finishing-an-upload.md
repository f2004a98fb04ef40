# Finishing an upload takes a count, and refuses any other set of parts

`upload finish --parts N` joins the parts from 1 to N, if exactly those are saved. Its idempotency key is
made of the upload's id, the count and the condition, so a repeat needs no key from its caller.

**Status:** in force.

## The problem

A film was stitched by staging its pieces and copying them. Completing a multipart upload copies nothing,
but wants each part's checksum, which a shell script would have to collect from every encoder.

## Options

| Option | Fault |
|---|---|
| Join whatever is saved | One late encoder makes a short film, and the command succeeds. |
| Join 1 to N, and drop the rest, as S3 does | A count that is too low loses the film's end. |
| **Exactly 1 to N** | A stray part cannot be removed. It can be replaced by an empty one, and counted. |

The parts are listed and then completed by their checksums, so one that is replaced in between is noticed.
One beyond N that arrives in between is dropped.

Since the key includes the condition, a finish whose condition failed gets that answer again. The upload
stays open, and can be finished under another condition, or none.

**Topic:** Clients and the S3 front. Joining whatever is there would cut a film short unnoticed.
