# AWS's SDKs for Java, JavaScript and Go were answered wrongly

**Who found it, and how it showed.** Independent tests with those SDKs. Java's Netty client took `100 Continue` for a
slow delete's answer, and the delete's XML for the next object. SDK 1 paged by a prefix that it had decoded.
JavaScript's content headers in a query were dropped. Go could not put over 32 MiB. Others found that the metadata `=?=`
panicked, and that a chain lost a certificate that followed another with no newline.

**Cause.** Each choice had been tried only with the clients of the tests.

**Fix.** That client gets no interim answer. A list's prefix is encoded for all but botocore. Content headers are read
from a put's query. A chunk may have any size, since none is held. That chain is refused, and that metadata
[is kept](metadata-outside-ascii-is-refused.md).

**What failed.** Read from any query, `Expires` stored the end of a URL of version 2 as its object's. Only version 4's counts now.

**Cost.** The Netty client hears nothing during a long multi-delete.

**Tests.** `testing/interop/test_parameters.py`, `test_passing_time.py`, and that of stalled requests in `test_transport.py`.

**Topic:** In gateways and the S3 front.
