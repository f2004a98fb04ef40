# Tasks that piped a download into an upload took every slot, and all failed

**Found by** a check with other people's tools and habits.

**How it showed.** Of 1,200 asyncio tasks, 1,158 failed as "too busy" after a minute. With one connection, all of 140 did.

**Cause.** The downloads held every slot and waited for their uploads, which waited for a slot.

| Option | |
|---|---|
| A resting download gives up its slot | Then the uploads can take every slot, and wait for the downloads. And only a stream keeps a replaced version, so this needs a new request that holds many versions. Not built, but a mount with a thousand open files will need that request. |
| Downloads leave some slots free | It lowers every client's limit, and does nothing for the reverse case. Not built. |
| One more ordinary connection | The downloads that are ahead in the queue fill that too. Not built. |
| **A spare connection for each kind of transfer, dialled when nothing moves** | Chosen. It takes nothing from any stream, and needs no change in a gateway. |

Downloads that resume have a spare apart from new ones. A shortage of memory takes streams from resting downloads, their uploads then get those slots, and new downloads would fill a shared spare.

**Result.** One run each, with the Python client, one connection and debug builds on busy cores:

| Relays | Slots | Memory | Saved before | Saved now |
|---|---|---|---|---|
| 24 of 20 MiB | 16 | 16 MiB | 0 | 24 |
| 100 of 6 MiB | 16 | 16 MiB | not run | 100 |
| 140 of 12 MiB | 128 | the default | 0 | 140 |

The scene of 1,200 was not run again.

**Cost.** Each standstill lasts two to four seconds, and a client may have three more connections than it was given.

**What remains,** by reasoning. While any other transfer of the client keeps moving, no spare is dialled, and the relays wait without timing out. A spare gets no slot from a gateway
that has none for the tenant. Tasks that begin the upload first, and open the download while that upload still waits for a slot, can fill the downloads' spare too.

**A wrong guess.** Go's first test relayed 128 objects of 1 MiB, and passed without the change. Downloads so short probably end by themselves, and free their slots.

**Tests.** `p5_j_uploads_pass_the_downloads_that_wait_for_them`, `p5_j_downloads_pass_the_uploads_that_wait_for_them`, and Go's `TestP5jUploadsPassTheDownloadsThatWaitForThem`.

**Topic:** In the clients and commands.
