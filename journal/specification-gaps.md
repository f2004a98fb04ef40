# The specification was tested by writing a client from it alone

We tested the specification by writing the Go client from it alone, and wrote the answer to every
open question back into it. That found thirteen gaps, none of them in the rules for credit. In the
table, T-*n* is a requirement of [the transport](../docs/spec/protocol.md) and O-*n* one of [the
requests](../docs/spec/requests.md).

**Status:** decided in the first version, and still in force.

## The method

The Go client in `sdk/go` was written from docs/spec/protocol.md, docs/spec/requests.md, the vectors
and object.proto, without reading the Rust code. Every question that they left open was put to a
running cluster, or to the command line, and the answer was written into the specification.

## What it found

**The transport needed no correction.** The first run against a real gateway moved data, with no
violation on either side, and the credit rules (T-20 to T-32) worked as first implemented. Later,
200 transfers through a gateway with 16 MiB made the gateway take credit back 147 times, and the
client 280, and no stream was closed for keeping it. The gaps were in rare cases of the operations,
and in what surrounds the protocol.

| Where | What was missing or wrong | How the answer was found | Where it is now |
|---|---|---|---|
| nowhere | `client.toml` was not specified at all, although the two documents claimed to be enough. | The command line's error for an unknown field lists the known ones. Units were tried one by one: `4M` is binary and `4MB` decimal; `1min` works and `1m30s` does not. | "A client's configuration" in requests.md; a Go test gives the same files to both clients |
| nowhere | The default of `discover`. | A wrong guess on the way: the command line sent nothing to a gateway that it was not told of, which looked like "off". It did the same with `discover = true`. Killing the one known gateway in mid-upload showed that it is on. | the same table |
| `ObjectInfo.version` | **Wrong:** "never repeats within a bucket". The first three objects of a bucket all had version 1. A client that cached by version alone would mix objects up. | by looking | the comment, and O-24 |
| O-24 | Whether 0 is a version, which decides whether an API may use it for "none". | Names begin at 1, and go on rising after a delete. | O-24 |
| O-30, O-31 | A resuming `Put` "waits for HEAD", but none comes if the key's result is a failed condition, or its metadata differs. | resuming such keys | O-31 |
| O-31 | HEAD does not say whether `saved` is a checkpoint or a committed body, and the latter may end within a block, after which O-19 forbids more. What should a client with a longer, shorter or different body do? Does `start_over` harm a result? | All three, at sizes on and off a block boundary, end with `KeyReused`, and the result stays. | O-31 |
| O-17 | Whether "differs" means in encoding. It matters in Go, whose protobuf library writes a map in random order: a retry could have got `KeyReused`. | Replays with 20 attributes, with empty against absent fields, with a size declared only the second time, and from the command line, all got the first result. | O-17 |
| O-50 | What `DeleteBucket` answers for a missing bucket, and for a replay. Were that `BucketNotFound`, a lost answer would stay unknown for ever under O-14. | replaying, also after making the bucket again | O-50 |
| O-51 | `ListBuckets` has no cursor, so an empty page with `more` would make a client loop. | A token for only the last of 1,102 buckets found it, with no loop. | O-51; the Go client also refuses such a page |
| O-40 | Whether a download that has all its bytes must wait for CLOSE. | The Go client does not, and the gateway still counted 602 of 602 as done. | O-40 |
| T-56, T-60 | A GOAWAY's code has a class, and T-60 says that a class tells what became of "the request". Read so, `BUSY` would mark a committed write as refused. | by reading; only the cautious meaning is safe | T-56 |
| T-31 | Nothing promised an opening allowance before the first request, or its renewal, so one round trip for a small upload could not be counted on. Nor was there a hint of how much is "small". | a trace of frames: 16 blocks, before SLOTS, renewed unasked | T-31 |
| object.proto | Its first line sent the reader to protocol.md for rules that are in requests.md. | | the comment |

Multipart uploads and [the gathering of slow uploads' blocks](replaced/gathering-blocks.md) were added later,
by someone who could read the Rust code too, so they test the text less strictly. It did not say
that the multipart requests need keys (O-15), that parts cannot share one (O-62), what a `limit` of
0 gives (O-63), which bit of `parts` is first (O-64), how checksums combine (O-65), which metadata a
replay compares (O-66), what size a part should have (O-68), or anything of gathering (O-19). It
does now.

Left as it is: the `conversations` vectors fix one legal order and one window policy, so a client
can replay them only if its test steers it. The Go test does, and matches all four byte for byte,
except that it sends a PING to make the client return unused credit (FORFEIT), which T-27 lets it
put off.

**Topic:** Clients and the S3 front. That found thirteen gaps, none in the rules for credit.
