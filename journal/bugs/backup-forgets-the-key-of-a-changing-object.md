# A backup forgot the key of a put whose object changed meanwhile

**Status:** fixed.

**How it showed.** It was seen by reading an earlier fix. A test then replaced an object between two of a backup's scans. After
the restore, a repeat of the first put was applied again.

**Cause.** A put's receipt is in its object's record until that changes. Receipts were read before it moved out, and records
after.

**Fix.** A first pass over the objects copies the receipts in them. To read receipts last would vouch for writes that the file
lacks, and their stamps are too coarse to tell those apart.

**Cost.** A backup reads every object's record twice, and has a row more for each object that a chosen key wrote within
`retention`.

**Test.** `a_backup_remembers_the_key_of_a_put_that_is_replaced_while_it_runs`.

**Topic:** In the catalog.
