# A transaction of many files was saved in part

**Found by** an independent test of the libraries.

**How it showed.** With 600 closed files, a read failed as `Busy`, and the commit saved 511.

**Cause.** Each file held a stream until the commit, and those that got no slot timed out.

**Fix.** Beyond 64 in a process, such files wait in one temporary file, and are sent at the commit.

An independent test filled that disk, and the file's buffer then failed another transaction half-way. It now has none.

**Cost.** Room on the local disk, and a longer commit.

**Test.** `test_p5_a_transaction_may_have_more_files_than_its_client_has_slots`.

**Topic:** In the clients and commands.
