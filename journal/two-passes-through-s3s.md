# A request passes through `s3s` twice: for its signature, and to be parsed

`s3s` verifies a signature and parses the request in one call, and its parsers misread or refuse
[much that HTTP allows](bugs/headers-read-as-s3s-reads-them.md). The front now ends a first call as
soon as the signature is verified. It makes a second with no signature, and without the conditions,
range and content headers, which it reads itself.

**Status:** in force, with `s3s` 0.14.1.

## The problem

The headers at fault are signed, so they cannot be rewritten before `s3s` sees them. Its hooks
between the signature and the parsing can only read them. The front had met this once already: it
dropped a malformed `Range` only if that was not signed.

## Options

These were weighed by reading. Only the last was built, and its cost in CPU was not measured: it is
one more parse of the path and query, and a copy of the table of headers.

| Option | Why not |
|---|---|
| Read the raw headers in the operation | It mends the list of ETags alone. The other requests are refused before they reach an operation. |
| Verify, rewrite and sign again, as for a region with capitals | Each chunk's signature depends on the first, and Go's gzip put is chunked. It would also need version 2 and presigned URLs written again. |
| Verify every signature ourselves | The most dangerous code of the front would leave a library that many use. |
| Fork `s3s` | Its parsers are generated, and each upgrade would need the patch again. |
| **Two passes** | A custom route is called after the signature and before the parsing, and is given the request. Ours matches every request, and hands it back. |

Who signed travels in the request's extensions, which no client can set. A signature that was left in
by mistake would be verified again and fail, so such a mistake can only refuse. A form makes one
pass, since its signature and fields are in a body that can be read once.

## Wrong guesses

- That `HeaderValue::from_str` takes UTF-8. In `http` 1.6 only `from_bytes` does. The put with an
  accent succeeded, and the get left the header out. `response-content-disposition` had the same fault.
- That only the values which the front reads matter. `s3s` leaves a header that is not UTF-8 out of the
  signed text, and in version 2 a repeated `Content-Type`. Both are refused before the first pass.

## Left as it is

`s3s` folds all of Unicode's white space in a signed value, as boto3 does. A client that folds only
ASCII's will be told of a wrong signature if a value has, say, a no-break space. This was read, not run.
