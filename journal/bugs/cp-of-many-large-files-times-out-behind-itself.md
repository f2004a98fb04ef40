# `cp -r` of many large files failed behind its own uploads

**How it showed.** With 100 files of 256 MiB, parts gave up after waiting 30 s for a slot.

**Cause.** Each parallel put sent eight parts at once, however many puts there were.

**Fix.** Each put always has one part under way. Further parts share a limit of 16 for each connection,
over the whole client. So no put waits for another, which may be stalled. The Go client had the same
fault, and has the same fix.

**Test.** `p5_j_many_parallel_puts_do_not_take_the_slots_from_each_other` printed `timed out while every
stream slot was taken`, and so did its twin in Go. The script exits with 0.

**Attempt to break it.** The script is right on the release program. The rest was only read: a put
whose extra turns are all held by stalled puts still has its own.

**Cost.** With more than nine parallel puts at once, each has fewer parts under way.

**Topic:** In the clients and commands.
