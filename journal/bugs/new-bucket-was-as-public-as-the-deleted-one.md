# A new bucket was as public as the one that had just been deleted

**Status:** fixed.

**How it showed.** An independent test of the admitted limits. One client deleted a public bucket, and another made it again at
once. A stranger read its first object, five times of five.

**Cause.** The delete's answer waited for the fronts' lease on the settings. Nothing held another client's create back.

**Fix.** The root stamps the delete of a bucket that had documents, and makes no bucket of that name until the lease has passed.
The gateway's wait is gone.

**Cost.** The half second has moved from such a delete to the next create.

**Test.** `o_122_no_bucket_is_made_while_a_front_may_act_on_its_predecessors_documents`.

**Topic:** In the catalog.
