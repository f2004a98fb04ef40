# A mirror, a sync and a log each trusted something that had changed

All three were found by asking what a command takes for granted, and then changing that behind its back.

- **A mirror's bucket.** A place ends with its bucket, but a mirror that was running saved it again from memory. If the bucket had been
  emptied, removed and made again between two saves, it stayed empty and showed no lag. A save now only replaces a place, on condition of the
  settings' revision, and a mirror that finds none compares everything. A read before each save would have left the race to a mirror that pauses.
- **One cluster or two.** `--dest-config` compared the text of the two `ca.pem` files. During a rotation, one cluster's differ, and
  `sync kh://b/show kh://b --delete` then deleted its own source. One certificate in common now counts. Two clusters that share a CA are taken
  for one, which only refuses a command.
- **When a log began.** `keelhaul log` showed records of any time, but gaps only since the latest `--log-to`. So to turn a log off and on hid both
  that time and every earlier crash. Only `--since` now leaves a gap out. And `--from` with a wrong folder had printed nothing, as if nobody had come.

**Topic:** In the clients and commands.
