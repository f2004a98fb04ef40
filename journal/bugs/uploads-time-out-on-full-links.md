# Uploads timed out while their earlier blocks waited at the gateway

**How it showed.** With 72 transfers on three gateways of 50 Mbit/s, 20 to 25 of 36 uploads timed out in 30 s, at a timeout of 10 s. With no pacing, 2 or 3 did.

**Cause.** An upload enters its gateway once and leaves it 1.5 to 3 times, so its blocks pile up there. All appends on a link move together, a block at a time, and
so all end late. Meanwhile the client has no credit and hears nothing. The wait for a stripe's memory, which was the first suspect, is only a part of that.

| Option | Outcome |
|---|---|
| One append at a time, while the links are backed up | Kept, since it bounds the gateway's own waits. By itself it left 20 timeouts: a stripe that stalls goes on as copies, whose appends are as long and thrice as dear. |
| The same from the first moment, and not after half a second | Uploads then always waited for their last replica, and left it behind: 13 repairs a second behind tunnels. |
| A block of credit every few seconds | Not built. It would help older clients, but not in the wait for the commit. |
| A NOTE for each upload | Not built. A later NOTE replaces an unread one, which may be a checkpoint's, and every parked upload would pay for a timer. |
| The gateway says in TIMES that it is holding bulk back, and each wait may then last six timeouts (T-72) | Chosen. No upload timed out in two runs. In one of them the keeper gave one up, since that cluster's `abandon_after` is 30 s. |

The word is about the process, and not the upload. So on a full network, a large upload whose disks have hung fails six times later than it did.

**Tests.** `t_72_*` in the model of links and the client, and `TestT72AnUploadWaitsLongerWhileItsGatewaysNetworkIsFull`. The audit's `bulk_that_fills_the_links` plays the scene.
