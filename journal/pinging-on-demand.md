# A client pings fast only while a small operation is waiting

Small operations leave a paused gateway after about 150 ms. The routine pings stay 250 ms apart, and more are
sent only when such an operation waits on a connection that has gone quiet.

**Status:** in force. [The design](../docs/design/failure.md#a-gateway-fails) has the rule.

## The problem

A paused gateway cost 449 ms: up to 250 for the next ping, and three checks, 100 ms apart, to eject it.

## The options

| Option | What decided |
|---|---|
| Ping every 50 ms, and judge every 25 | A prototype gave 174 ms. But every connection with a parked stream would have five times the pings, and a hiccup of 100 ms would eject a gateway for seconds. |
| Hedge late requests at a second gateway | Not built. A slow shard makes requests late at every gateway, and would get twice the load. |
| Ping on demand, and move only the operations | Taken. The gateway is not ejected, so a mistake costs one repeat of each. |

The wait includes sixteen round trips, and not the four of a connection's usual slack. On a link of 20 ms, four
would give 180 ms, which is less than one retransmission takes.

Copies over twelve slow and lossy links (`bench.links`, 5 and 50 Mbit/s, `cp` and Go) all ended, at 83 to 102% of plain TCP.

## A wrong guess

That a pool always has another gateway. With a pause every 3 s, connections that had left one gateway had yet to
return, and some Rust clients had all four on the next. Their operations waited 800 ms, until those were replaced.

Such a client now dials another gateway, and a test with one connection shows that it leaves within 240 ms. But the
worst of 20 such trials was still 864 ms, with a median of 201 (a debug build, at 30% of the load). That had
[three causes](bugs/one-pause-spoils-the-next.md).

The Go client used to pause for up to 20 ms before its first retry after a loss. It now goes at once, as Rust's does.

**Topic:** Failure, repair and collection. Faster routine pings would have cost every parked connection.
