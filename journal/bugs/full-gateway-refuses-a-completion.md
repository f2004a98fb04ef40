# A full gateway refused a large file after its last byte

**Status:** fixed.

**How it showed.** An independent test of live uploads filled a gateway. `cp` of 130 MiB sent every part, and failed as busy.

**Cause.** A completion, and a list of parts, asked for 1.5 MiB of lasting memory, which is refused and never waited for.

**Fix.** Both wait for working memory, in which they read four parts at a time. They read more at once only if they can pay for it.
An upload's beginning and its abort wait for working memory too, or a gateway that takes any put would refuse a larger file.

**Cost.** At a full gateway, a completion makes a round trip to the catalog for every four parts.

**Test.** `p5_g_an_upload_in_parts_is_finished_by_a_full_gateway`.

**Topic:** In gateways and the S3 front.
