# A malformed lifecycle rule was taken as one that deletes sooner, or everything

**How it showed.** `<Days>1,825</Days>` was stored as one day, and `<Filter Prefix="logs/"/>` as the
whole bucket. In the same way a completion with a misspelt `Part` saved a short object, and a
policy's misplaced `Condition` was dropped.

**Cause.** `s3s` passes over attributes, stray text and many unknown elements, and reads a number as
far as its digits go. The front looked for only two such mistakes, in four kinds of request.

**Fix.** Every XML body is held to one table of the elements that each element may contain, with no
attribute or stray text, and only digits in a number. A rule must have a `Filter` or a `Prefix`. A
policy may have no unknown field, and no name twice.

**Test.** `test_no_number_of_days_is_read_as_smaller_than_it_was_written` and
`test_no_prefix_is_read_as_shorter_than_it_was_written`, in `testing/interop/test_expectations.py`.
Without the fix: `200 != 400`. For other documents, `test_nothing_in_a_document_is_passed_over`:
`200 not found in (400, 403, 501)`. The script that first showed it,
`lifecycle-days-and-prefix-misread.py`, now exits with 0.

**Attempt to break it.** Fourteen rules had a prefix outside its place, in an attribute or in an
entity, or days with a comment, an entity, a space or an exponent in them. All were refused, as were
misspelt parts, deletes and tags. A sound rule with a byte order mark, CR LF and `&amp;` is
accepted. The script is right on the release program.

**Cost.** XML that S3 might one day extend is refused until the table knows it. A stored policy that
has an unknown field now allows nothing. Rules that were misread earlier stay as they were stored.

**Topic:** In gateways and the S3 front.
