# A list of versions had all its markers first

**Who found it, and how it showed.** An independent test with outside tools. `mc undo --recursive` removed each marker,
and then each object's only version.

**Cause.** `s3s` writes markers and versions as two lists. mc takes neighbouring entries for one name's history, and
boto3 hides the order.

**Fix.** The front writes those entries itself, in the catalog's order.

**Cost.** One more copy of the XML.

**Tests.** `test_a_list_has_markers_and_versions_in_one_order`, on the raw XML.

**Topic:** In gateways and the S3 front.
