# Metadata as real clients sign, encode and read it was refused

**Who found it, and how it showed.** Tests with real clients got 400 or 403 for metadata outside ASCII, and for that in a URL from SDK
2 for JavaScript. SDK 1 for Java could not copy an object with the metadata that it had read.

**Cause.** Java and JavaScript sign UTF-8, and send Latin-1. Go and Java sign a no-break or an ideographic space as it is, where `s3s`
makes it a plain one. `s3s` ignores an encoded word's charset, and refuses what it cannot decode. That URL lists a header which is only
in its query. SDK 1 knows `Content-Length` only in capitals.

**Fix.** The front restores the headers that were signed, and takes either reading of a space. It decodes words in UTF-8 and Latin-1,
and keeps other text as it came, `=?=` too. Answers to SDK 1 have S3's capitals. Others keep lower case, which scripts may rely on.

**What is left.** Java's SDKs sign text outside Latin-1 and send `?` for it, so no server can have it. Their 403 names the header and
the cure, which is an encoded word. The front first reads a short body, since SDK 2.59 showed no message that came sooner.
Content headers in Latin-1 are refused, since they would come back as other bytes. In a presigned URL, a wide space
must be signed as a plain one.

**Cost.** A request with a header outside ASCII has its signature worked out up to four times.

**Tests.** `testing/interop/test_user_metadata.py`.

**Topic:** In gateways and the S3 front.
