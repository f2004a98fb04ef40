# A URL's checksum and a form's type let too much through

**Who found it, and how it showed.** Each was a lead in an independent test of the front or the clients. A presigned PUT with the
SHA-256 of an empty body took any body. A form that was limited to `image/` took `image/png,text/html`. A multi-delete by a revoked key
got 200, with an error for each name.

**Cause.** Every checksum of an empty body was taken for the one that SDKs add unasked, though that is a CRC. A policy tests only a
field's beginning. Only a missing bucket failed a whole multi-delete.

**Fix.** Only an empty body's CRC is passed over. A form may name one type. A refused token fails the whole request, if it has deleted
nothing. None of this costs anything.

**Tests.** In `testing/interop/test_parameters.py`, `test_forms.py` and `test_withdrawals.py`.

**Topic:** In gateways and the S3 front.
