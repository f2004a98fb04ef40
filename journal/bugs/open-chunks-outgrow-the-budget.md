# A storage node's table of open chunks was outside its budget

It is what was left of [the disk engine's memory](disk-engine-outgrows-the-budget.md), a part of X20 of the list
of promises.

**How it showed.** By reading, and then in the test below. A node with a budget of 32 MiB took 262,144 open chunks,
at about 200 bytes each and 16 more for each block. Stalled uploads can hold those, against promise 73.

**Cause.** The table was bounded by a fixed count, whatever the budget and however long its chunks, and was charged to
nothing.

**Fix.** It is bounded by its bytes, at a sixth of the budget, and is charged as it grows. Beyond three quarters of
that, a new chunk is refused as `Busy` unless its tenant holds little. Open chunks go on to seven eighths. The
abandons that a node remembers are sized from the budget too, and set aside.

**Test.** `p5_l_the_table_of_open_chunks_is_charged_to_the_budget` printed `262144 chunks take 56623104 bytes` without the bound and
the charge. It fills the table itself.

**Attempt to break it.** One tenant paused 18,000 uploads of 48 KiB on three storage nodes of 32 MiB. No node held
over 25 MiB, each table was empty afterwards, and a sample of the objects was right. **But the bound refuses work that
fitted.** The table stopped at 14,563 chunks, and the other 3,437 uploads ended as `Busy`, most of them only when they
went on. Meanwhile that tenant's puts of 100 KB and 3 MiB were `Busy` too. Without the fix all of these succeeded,
also in 25 MiB. A node whose budget was nearly full also refused any tenant's append that needed a further
step of the table, which [has been fixed since](full-budget-refuses-appends.md).

**Cost.** A node sets aside about 1% of its budget and up to 4 MiB more. One tenant can have about 120,000 chunks open at a
node of 256 MiB, or 16 to 32 GiB in them, where it had 262,144 of any size. From 600 MiB on it can have more than
before.

**Later.** Uploads that had only paused could fill the table, which has [a fix of its own](paused-uploads-fill-the-open-chunks.md).

**Topic:** In the keeper and storage.
