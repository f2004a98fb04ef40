# After the upgrade, a keyed multi-delete was applied again

**Who found it, and how it showed.** An independent test of the upgrade from `195dfb0a`. The repeat erased a newer put, and that of a
saved completion got `NoSuchUpload`.

**Cause.** The default pair has [a new label](sdk-retry-is-applied-twice.md). The old one was tried only for the header's own key, at
the name in the path.

**Fix.** A keyed multi-delete tries it for each name, and a completion once its upload has ended.

**Cost.** One more round trip for each name of such a request.

**Test.** `test_p3_a_a_multi_delete_finds_its_receipt_under_the_label_of_195dfb0a` in `testing/interop/test_repeats.py`. The completion
was shown only by the finder's script.

**Topic:** In gateways and the S3 front.
