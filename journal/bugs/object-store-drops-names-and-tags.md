# `object_store`'s lists left names out, and its puts dropped tags

**Found by** an independent test of the libraries.

**How it showed.** A list gave one of three objects, with no error. A put's tags were not stored.

**Cause.** Names that cannot be a `Path` were filtered out, and tags were never read.

**Fix.** A list fails at such a name, and says which. Only a folder's empty marker is passed over. Tags are stored as the S3 front stores them.

**Cost.** One odd name fails every list that would hold it, as in `object_store`'s own store for S3.

**Test.** `what_the_suite_leaves_out` and `tags_are_stored_as_the_s3_front_stores_them`.

**Topic:** In the clients and commands.
