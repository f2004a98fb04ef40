# A request is charged for all the memory that it holds

A stream's *slot*, which is the permission to open it, is charged enough memory for a request of
ordinary size. Whatever a request holds beyond that is charged to its tenant first, and the request
ends as `Busy` if the charge is refused. Metadata is kept in a compact form, and a page of a list
waits for its reader in the stream's own pages.

**Status:** decided in the second version, and still in force. [A slot now pays for
less](parked-streams.md) than it does here.

## The problem

Every test of the budget read the budget's own counters, so memory that was never counted could not
fail one. Measured from outside, one write token took a gateway with a budget of 1 GiB to 4,918 MiB,
and unread lists held 876 MiB under a tenant's limit of 64 MiB.

`testing/system/neighbours/memory.rs` now stalls every kind of request with the largest names and
metadata, and reads the gateway's and a storage node's resident memory from `/proc`. The table gives
the gateway's growth in MiB, from one run each of a debug build. The figures from before also
include about 10 MiB of warming up, which the test now leaves out.

| Stalled requests | Memory allowed, MiB | Growth before, MiB | Growth after, MiB |
|---|---|---|---|
| Puts | a budget of 128 | 619 | 44 |
| Copies, while the catalog is paused | a budget of 128 | 627 | 36 |
| Creations of multipart uploads, likewise | a budget of 128 | 715 | 78 |
| Lists | a budget of 128 | 163 | 51 |
| Puts | a tenant's limit of 64 | 186 | 17 |
| Lists | a tenant's limit of 64 | 218 | 32 |

The storage node grew by at most 10 MiB of its 64 before the change. A stalled stream holds only a
small table entry there, so it needed no fix.

## What was wrong, and what we chose

**Decoded metadata was twenty times its encoding.** 4 KiB can hold 680 attributes, which took 85 KB
as a map of strings. We could have charged the 85 KB, but the commit copies the metadata several
times, and a get reads it back. So `Metadata` is now written by hand as one string and a table of
offsets, which is about twice the encoding. A request is then charged eight times its length, which
covers the copies of its name and metadata.

**A request that cannot be charged is refused, and does not wait.** It already has a slot. If all
the memory were in slots whose requests waited for more, none would ever end. Requests may fill 4%
more of the budget than slots may, so a refusal is rare unless most requests are very large.

**Lists of chunks were not charged.** A download holds up to 128 entries of its object's list, and
an upload several copies of 64. A client can make an upload's list grow by asking for a checkpoint
after every block. We found this by reading; no test measures it.

**Lists used the memory that is kept for streams' first pages,** and kept it until they were read.
That memory is [what lets every stream move](credit-on-request.md), so this stopped handshakes and
every other tenant. Now only a few lists are made at once, with tenants taking turns. Each first
takes pages from its stream's account, as a download does, and asks the catalog only for as many
entries as those pages allow. A tenant that is short of memory gets short pages, which the
specification has always allowed.

**A tenant's limit did not add up.** Slots and pages were each limited separately, and every stream
could have one page on top. Now the slots, a page for each slot, and all further pages must fit
together. A limited tenant therefore gets about a third as many slots as before.

**A tenant with no limit could stop handshakes** by holding a first page on every stream, as
downloads do when their socket is not read. Handshakes, and tenants that hold little, may now go
further into the budget than first pages do.

**A flood of tiny frames left up to 272 KiB undecoded on each connection,** which is more than a
connection is charged. A read is now no longer than the peer's credit, and one block more. Blocks
that are waiting in the kernel were sent on credit, so bulk is read in pieces as large as before.

## A wrong guess

We first allowed 4 KiB for an entry of a list while its page is made, and set pages aside only for
the encoded result. The gateway grew by 122 MiB under the limit of 64, and by 87 MiB once the pages
covered all 4 KiB. The catalog returns whole records, with their metadata, and drops that
afterwards. The allowance is 12 KiB for that reason, which is the largest record, and can fall if
the catalog stops doing so. That still left 58 MiB, so the size of an entry was not all of it.
Sixteen lists at once were each reading records ahead, outside the tenant's limit. A limited tenant
now has a sixteenth of its limit for that.

## Limits

- A full page of 1,000 entries needs a share of 12 MiB, so a gateway with less than about 256 MiB
  gives shorter ones. Listing 10,000 names took 10 pages on an idle gateway of 256 MiB, and 15
  beside 64 downloads. With 128 MiB it took about 20 and 55, and with 64 MiB about 43 and 240.
- A limit below about 3 MiB is too small to complete or to list multipart uploads.
- A tenant with no limit that stops reading its sockets can delay the bulk transfers of another
  large tenant, until those connections time out.
- The test measures resident memory, and not the kernel's socket buffers.

**Topic:** Sharing connections and memory. Real memory had been several times the budget.
