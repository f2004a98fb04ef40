# What a request asks for after it has been admitted

Only a value of the type `Admission` can refuse a request for want of memory, and a request gives it up before it sends or changes anything.
All else that it asks for is sure to come free, or can be done without.

**Status:** in use.

## The problem

Any code could call `hold` or `charge`, and pass its refusal on with a `?`. [Long uploads](bugs/full-gateway-ends-long-uploads.md), [follows](bugs/full-gateway-ends-follows-and-pins.md) and
[completions](bugs/full-gateway-refuses-a-completion.md) each did, and were mended one at a time. Making this list found [three more](bugs/full-gateway-refuses-three-kinds-of-list.md).

## Paid for at admission

| What | When |
|---|---|
| The slot, the request, a live upload's previews, a copy's source, a change of settings, and the futures of rare verbs | On arrival. `price` must name each verb, or the gateway does not compile. |
| A download's layout and head | After its lookup, and before its head. A get that waits may so be refused after its wait, and is sent again (O-101). |
| A subscription of a get, a follow or a watch | Before it first waits. |
| A relay, all its sources, and a follow's head | Before that head. |
| An operator's roster | On arrival, by the size that its request gives. An older client gives none, and pays for all beyond 64 KiB as it comes. |

## Asked for later, and waited for

| What | Who | Why it comes free |
|---|---|---|
| Memory for work | Lookups, checkpoints, commits, renewals, and reads of parts | Its holders wait only for other nodes. It has a ceiling above all that clients can fill. |
| Memory for lists, settings and reports | Every kind of list, watches, and operators | It is set aside, and is taken only once the client has given credit. A report that must stay in it has a second. |
| A first page | Bodies in either direction, previews, and reads of manifests | Each connection has a page of its own, and nobody waits for one while holding another. |
| Pages to decode in, or to write a manifest in | Downloads and uploads | They are set aside. |
| A spare read | Followers | Its holder has flushed, and waits only for storage. |
| Permits of the CPU, a shard or a storage node, and links and their slots | Every step | They are held only for another node's answer. A wait for growth ends in a second. |
| A stripe's pages | Coded uploads | It waits only for stripes of its own tenant. With none, the bytes are kept as copies. |
| A turn at a keeper, or at changing lifecycles | Operators, and changes of settings | Their holders wait only for other nodes. |
| A place in the queue for deputies | Reads that cannot renew | One task empties it, and the read goes on meanwhile. |

## Asked for later, and done without

| What | Otherwise |
|---|---|
| More extents of an upload's layout | It is folded. |
| Many parts at once | Four are read at a time. |
| A follower's read | It takes a spare one. |
| A report's wait for its client | It stays in working memory, briefly. |
| An overtaken attempt's wait for its successor | Its client is told to resume. |
| Windows, read-ahead, guesses and the cache | It is slower. |

## What the types do not prevent

Code can still make a `Busy` error or an `Admission` by hand, or keep its own for too long. So `testing/system/neighbours/verbs.rs` begins every verb, fills the gateway, and then finishes them.
It finds the verbs by decoding each field of `Request`, and does not compile without a case for each.

**Topic:** Sharing connections and memory.
