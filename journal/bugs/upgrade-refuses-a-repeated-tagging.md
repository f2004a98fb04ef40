# After the upgrade from `ef32bf44`, the repeat of a tagging was refused

**Status:** fixed.

**How it showed.** An independent test of the upgrade repeated keyed taggings, and a `cp --content-type` between objects. Each was
called a different request.

**Cause.** A receipt keeps only its request's digest, and these had since become other requests. No migration can mend a digest.

**Fix.** When its key seems to be reused, each asks for the key's result in its old form, which can change nothing.

**Cost.** One more request when a key really is reused.

**Test.** `a_tagging_and_a_copy_that_have_receipts_of_format_1_are_replayed`.

**Topic:** In gateways and the S3 front.
