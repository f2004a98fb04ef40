# A lifecycle rule that an operator had removed came back, and deleted

**Status:** fixed.

**How it showed.** Independent tests of versions and of what people type. After `admin expire --never`, an owner's rule was shown
nowhere, until the next change of versioning put it in force again. An operator's longer rule cancelled the owner's. A deleted
bucket's log returned for its successor. `--never` of a mistyped prefix succeeded, a quota for a URL limited nothing, and `3m`,
meant as months, deleted at once.

**Cause.** The operator's change edited the map's copy, and answers hid what the map lacked. The delete of a bucket cleared its
settings field by field, and missed one.

**Fix.** The settings are the one home, and the map follows them (`map_copies.rs`). An operator's change touches only an
operator's rule. Since the keeper now mends the copy, a record of format 2 is first made to say what was in force: otherwise the
upgrade itself would have brought such rules back. A delete keeps only the revoked URLs. The three mistakes of typing are refused.

**Cost.** An operator can no longer stop an owner's rule with `admin expire`. Minutes are written `min` in those two options.

**Test.** `o_123_...` and `what_is_probably_mistyped_...` in `testing/system/security/settings.rs`, and the upgrade suite's
`o_124_...`.

**Topic:** In gateways and the S3 front.
