# A storage node starts in spite of an unreadable sector

A storage node now starts although parts of its files of records, called
[*segments*](segment-tables.md), or of the file that identifies its disk cannot be read. It treats
those pages as damaged, and lets repair replace the chunks. It destroys nothing that they may name,
because the error may pass.

**Status:** decided in the second version, and still in force.

**The problem.** Recovery was built for flipped bits: each entry has a checksum, so a damaged one
costs only itself. But a real disk more often answers with an I/O error than with wrong bytes, and
any such error stopped the node from starting. One bad sector took a whole disk's copies out of
service. The simulated disk could fail writes and syncs but not reads, so no test had met the case.

**Options.**

| Option | Verdict |
|---|---|
| Skip the segment | One sector would cost up to 32 MiB of small chunks, or the records of thousands of large ones |
| Read page by page, with zeros for what fails | A page of a table costs 64 entries. But recovery takes any block in the [*heap*](storage-layout.md), the files of large chunks' bytes, for garbage if no record names it, and removes segments that seem empty. If the cause was a loose cable, the node would destroy good data, which on a single server is the only copy |
| **The same, and keep the segment and all unclaimed blocks** | Chosen |

The price is space: the heap's garbage at the time of such a start is not reclaimed while the
segment stays unreadable. A disk in that state should be replaced anyway. After 16 bad pages in one
file, failed reads are no longer retried page by page, since a disk can take seconds over each. Only
errors that mean damage are treated in this way. A lack of memory or of permission still stops the
start.

**Topic:** Storing bytes. One bad sector had taken a whole disk out of service.
