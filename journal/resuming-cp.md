# The same `cp`, run again, resumes

An upload of 32 MiB or more finds its open parts by a key that is made of its source's path, and that no completion ever has. A download keeps its
draft and a record of its ranges. Both compare what was moved with the source by checksum, and trust no date.

**Status:** in force, for `cp`, `mv` and `sync`, and in the Rust library.

## The problem

A copy of 600 MiB that was stopped at 60% moved everything again, either way. Each stopped upload left its parts, and a few of those filled a quota that was larger than the file.

## Uploads

| Option | Verdict |
|---|---|
| Derive the write's idempotency key from the file | It resumes, but the key then has a result. After an `rm`, the same command would exit with 0 and save nothing. |
| Keep the upload's id in a file on the client | A job that is started again in a new container has lost it, and someone must clear such files. |
| List the name's uploads, and take one | It needs the right to list, and cannot tell another writer's upload from its own. |
| **A key for the beginning alone** | Chosen. O-68 already gives such a key its open upload, or a new one once that has ended. The completion has a fresh key. |

The key leaves out the file's size and date, so a file that was changed reuses the upload, and leaves none behind. Two commands that copy one path to one name at the
same time share an upload. Its completion names the checksum of the whole, so the one that loses falls back to a plain put.

Each part has a key too, by which its checkpoint is found. A tester's upload of 143 MiB that was killed after 105 still sent 96 to 128 again: its five parts were all under way,
and a part makes a checkpoint only once a minute. The loss is bounded by that minute, and by eight parts.

Parts wait only as long as a checkpoint, five minutes by default. Longer would let more commands resume, and keep the dead parts that were the complaint.

A script that stopped a copy four times under a quota still fails, for a new reason. Its second copy has under 60% left to send, and so finishes. Its last one
then replaces a whole object, for which a quota of 1.17 times the file has no room. `an_interrupted_upload_needs_no_more_quota_than_its_file` takes its place.

## Downloads

The record is not synced, nor is the draft before it is recorded. After a power cut it may claim bytes that never reached the disk. So the next run reads those ranges, and joins their checksums with those of what it
fetches. If the whole is not the object's, it starts afresh. A record at the end of the draft would have saved a file, but a drive with no sparse files would first have filled the draft with zeros.

The draft's name can be foreseen, so it is never opened through a link, and is locked. A second download to the same file takes a random name, and does not resume.

**Topic:** Clients and the S3 front. A key that resumed would also have made a later copy do nothing.
