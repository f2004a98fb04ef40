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

Each part has a key too, by which its checkpoint is found.

Parts wait only as long as a checkpoint, five minutes by default. Longer would let more commands resume, and keep the dead parts that were the complaint.

A script that stops a copy four times under a quota still fails, for a new reason. Its second copy has under 60% left to send, and so finishes. Its last one
then replaces a whole object, for which a quota of 1.17 times the file has no room. `cp` could pass it by sending nothing when the object has the file's
checksum already. But then no `cp` could mend an object whose bytes are lost, so we did not do that.
`an_interrupted_upload_needs_no_more_quota_than_its_file` has the same quota and four real interruptions, each of which saves a part or two.

## Checkpoints within a part

At first a part had only the gateway's checkpoints, one a minute. On a slow link all eight parts that are under way were then lost together, and they may be the whole file.

| Option | Verdict |
|---|---|
| Fewer parts at once | A long or lossy link needs them all. |
| Parts of 4 MiB | Every upload would have eight times the chunks and commits, however fast it is. |
| The gateway saves what it has when a stream is lost | It loses least, but races with the attempt that takes over, and keeps the bytes of every upload that is cancelled on purpose. |
| **The client asks for checkpoints (O-27)** | Chosen, and the only one built. It needs nothing new of the cluster. |

A part asks when a second has passed, or a quarter of the upload's age if that is more, and it has sent 4 MiB since. So a fast upload never asks, and a long one
soon has whole chunks again. The cost is smaller chunks at the start of a slow upload: 120 MiB at 10 MB/s made 19 checkpoints in its first 84 MiB. Killed there,
it sent 37% again, and 100% before. A part stops asking once another process has taken its checkpoint, or the two would take it from each other for ever.

## Downloads

The record is not synced, nor is the draft before it is recorded. After a power cut it may claim bytes that never reached the disk. So the next run reads those ranges, and joins their checksums with those of what it
fetches. If the whole is not the object's, it starts afresh. A record at the end of the draft would have saved a file, but a drive with no sparse files would first have filled the draft with zeros.

The record's name can be foreseen, so it is never opened through a link, and is locked. A second download to the same file does not resume.

At first the draft had a fixed name too, which [lost data](bugs/download-puts-another-draft-in-place.md). Now the record names it.

| Option | Verdict |
|---|---|
| Check the inode before the rename | It narrows one race, and two machines still write into one file. |
| Take the old draft by renaming it | It costs nothing, but its writer may be alive, and keeps a descriptor of what becomes the user's file. So does anyone who opened it under its old mode. |
| Copy it, and punch holes in the old one meanwhile | That needs no room. But if its writer has just linked it into place, the holes are in the user's file. |
| Never resume | The least code, and it takes back a promise. |
| **Copy its ranges into a new draft, and remove it** | Chosen. If the disk fills meanwhile, the rest is fetched again. |

**Topic:** Clients and the S3 front. A key that resumed would also have made a later copy do nothing.
