# Transfers outlasted their URL, and strangers displaced signed clients

**Who found it, and how it showed.** Independent tests of the front and of the admitted limits. A download went on after
its revocation, and live streams after their expiry. A delayed public GET read a private object. Strangers saw delete
markers, and their unread lists took the memory of forms. A revoked key kept its connections' places, and a signed form
lost its own. A capability reached the access log, and a form stored unsigned metadata.

**Cause.** Each right was checked once, at a request's head, and a signature alone counted as a right.

**Fix.** The repeated check of a URL covers its expiry, and its downloads. A public read is checked again when it has
its answer. Strangers share half of what the largest form leaves. A connection keeps its place only for a key whose
token works, and is closed with its next answer once that has ended. A capability that is sent to a bucket's host is
refused, and left out of the logs. A draining front, which had gone on taking a removed key, follows its file of keys to the end.

**What failed.** The first version spared a saved object that was read through a URL that follows, and let a 416 give a
private object's size. It hid the capability from the front's own report, but in a public bucket the gateway logged it as a name.

**Cost.** A task for each download of over 256 KiB through such a URL. A channel now ends when its URL expires.

**Tests.** `testing/interop/test_withdrawals.py` and `test_crowding.py`, and the form in `test_parameters.py`.

**Topic:** In gateways and the S3 front.
