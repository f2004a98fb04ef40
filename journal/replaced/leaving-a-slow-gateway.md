# A client left a gateway whose pings were late

The Rust client moved a connection away from its gateway when two pings of three took 50 ms, while
most other gateways answered within 20 ms. Downloads and small requests moved with it, and uploads
stayed.

**Status:** decided in the first version. **Replaced** by [one measure of a peer's
health](../peer-health.md), which moves work sooner and connections later.

## The options

On [separate machines](../separate-machines.md#which-slow-part-costs), one gateway's slow link had held
small operations for seconds. We tried these rules in turn.

| Rule | Connections that had left after 3 s; those that never left | Verdict |
|---|---|---|
| Four late *answers* in a row, five times later than other gateways'. Open streams stay where they are. (`41bc1fc`) | 7 of 39; 8 | A slow gateway gives few answers to judge by, and requests that stayed on it took up to 9 s. |
| Count requests that are *still* unanswered | not built | An election stalls requests on every connection, and the whole farm would move. |
| Three late *pings*, of 80 ms. Requests that can be repeated move too. (`d67b9b4`) | 33 of 42; 1 | On a lossy link, one ping in three is often on time. |
| Two pings of three, of 50 ms, while most other gateways' are under 20 ms | about four in five; 2, on busier machines | Kept. |

Pings say nothing of the catalog, so they cannot mistake a slow shard for a slow gateway. They also
miss a gateway that is slow only towards storage. Downloads and small requests move, since they cost
little to repeat. Uploads stay, so a false alarm loses no work. The client then stays away from that
gateway for 10 s, doubling, and afterwards takes up its old connection again.

We suspected this rule when an overloaded run had 105 connections a gateway. With it switched off
there were 90, and the same collapse. Still, we had it require that the others be prompt, and not
merely five times as quick. Only the Rust client, and so the Python one, had it.
