# `notify` lost some events, and invented others

**Found by** independent tests of feeds and of the record of requests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A receiver that tagged what it had handled got hundreds of `ObjectCreated` for one upload. | The feed showed a change in place as a put. | The entry says `in_place`, and `notify` leaves it out. The mirror needs it. | `a_change_of_tags_is_no_new_object_and_a_change_of_metadata_is` |
| After `rm -r` and `rb`, most deletes were never posted. | The notifier exited with its outbox full, and a gateway that had learnt of the removal no longer opened the feed. | A cursor opens a removed bucket's feed. The notifier delivers all, and waits for the next bucket of that name. | `o_106_a_removed_buckets_last_events_arrive_and_then_those_of_the_next` |
| Of two notifiers with one name, the one that restarted skipped events. | Each replaced the other's place. | A place has a digest of the receiver and the patterns. Another's is taken over only with `--take-over`. A first version took 3 s of rest for a stop, and an independent test had it oust a notifier whose gateway hung. | `notifiers_that_differ_share_no_place_but_one_may_follow_the_other` |
| After a long absence or a recovery, only the log said that deletes were lost. | | The receiver gets a record, `EventsLost`, and the place passes the gap only once that is taken. | `it_catches_up_by_a_list_once_its_cursor_has_expired` |

**What is left.** The deletes of such a gap are still lost. These were weighed, and not built.

- The keeper could keep a feed for as long as a notifier's place needs it. One forgotten notifier would then fill a shard for every tenant.
- It could keep only the deletes of versions that existed at the place, which is bounded. But a feed is numbered without gaps, and a recovery keeps no feed at all.
- A server that is put back from a copy repeats versions, and so sequencers. An era in the place could go before the sequencer. But the place goes back too, or is forgotten, and a
  receiver would then drop *every* later event of a name, where now it drops a few.

A notifier that is stopped while its bucket is gone loses what it had not posted, since its place went with the bucket. So does one that is behind when the bucket is made again with no feed, which ends the old one.
A mirror copies a tagging as a new version, since its mark covers the tags, so a notifier at its destination announces that.

**Cost.** A feed's entry for a change in place has two more bytes. A notifier whose receiver has changed needs a flag once.

**Topic:** In the clients and commands.
