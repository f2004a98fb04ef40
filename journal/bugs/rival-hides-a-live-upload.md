# A rival hid a live upload from new followers

**How it showed.** While a name had a live upload, a second one began and was refused. New followers then got the old
object, or none, for up to a minute.

**Cause.** A name had one pointer, to the upload that began last, and it went when that one ended. The earlier upload took
it back only with its next checkpoint.

| Option | Against |
|---|---|
| List all uploads, and fall back to the earlier | If that died with its gateway, nobody has recorded it. It would hide its own replacement for five minutes. |
| A checkpoint every few seconds, as a heartbeat | 10,000 resting uploads would make thousands of commits a second. |
| **A list, and a challenge that only the living answer** | A subscription and two reads for each live upload. A dead writer delays its replacement's followers by up to 2 s. |

Only the last was built. The list holds 16, since each start and end costs every other upload a checkpoint.

An independent test of live uploads then found the reverse: a writer that was killed took its name back from an object that had been saved since, and one that
died with its gateway hid an ordinary put for five minutes. So every write of a name now challenges its uploads, which costs it one more read of a key. It also marks them
as overtaken, and such a one is passed over as soon as it is interrupted. A challenge first had a date, which a gateway's wrong clock could have made old at once.
Each follower now counts the 2 s itself, so all new followers pay them until a dead gateway's checkpoint expires.

**Test.** `o_163_a_dead_writer_does_not_hide_an_object_that_was_saved_after_it_began`. `o_163_a_rival_that_has_ended_does_not_hide_a_live_upload` gets the old object without the fix.
`o_163_a_writer_that_died_with_its_gateway_does_not_hide_its_replacement` guards against the first option.

**Cost.** With 60 audio channels and 1,200 followers, the gateways took 0.75 to 0.77 cores in three runs, and 0.69 to 0.78
before. The catalog took 0.33 to 0.34, and 0.31 to 0.35.

**Topic:** In the catalog. A dead upload and a resting one look the same until they are asked.
