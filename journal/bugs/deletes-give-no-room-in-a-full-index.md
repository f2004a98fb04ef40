# Deletes gave no room in a full index

**How it showed.** An independent test of the storage node filled the nodes' indexes, and deleted one object in seven. Of 51,220 places, 554 could be used again.

**Cause.** A run of the index shrank only when it had 32 of about 128 rows to spare, and new chunks go to other runs. Short runs were never joined.

**Fix.** A run shrinks when it has four to spare, and joins its neighbour when the two have 64 rows or fewer. That costs every fourth deletion a copy of about 3 KB.

**Test.** `deleting_one_chunk_in_eight_frees_memory_of_the_index`.

**Topic:** In the keeper and storage.
