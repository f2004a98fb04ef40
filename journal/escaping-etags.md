# The S3 front escapes the ETags that other clients have stored

A client of Keelhaul's own protocol may store any text as an object's ETag. The S3 front
percent-encodes whatever a header or XML cannot carry, and decodes it again in conditions such as
`If-Match`.

**Status:** decided in the second version, and still in force.

## The problem

`s3s`, the library that the front is built on, writes an ETag out unescaped. With `&` or `<` in one,
the listing of the whole bucket was malformed XML. With a line break, a get of the object ended with
a 500.

## The options

| Option | Verdict |
|---|---|
| Refuse such a tag at the write | It would break clients that the protocol allows, and not help with what is stored already |
| Show the default ETag in its place | The catalog tests `If-Match` against the stored one, so a conditional write could never succeed |
| **Percent-encode in the front** | Chosen. It can be reversed, and changes no ETag that the front makes |

## A wrong guess

The fault was reported as a 500 caused by a quote. The front answered those listings with 200, and a
quote alone is well-formed XML. It is botocore that turns a 200 which it cannot parse into a 500.

## Other values that the front misread

- The front keeps S3's checksums in a field beside the ETag, `detail`. Any bytes there which
  happened to parse were shown as the object's checksum. The front now ignores one of the wrong
  length, and always takes a CRC-64 from the object itself.
- Some clients encode the source of a copy as they would a query, with `+` for a space. So
  `s5cmd mv "my film.txt"` copied `my+film.txt` and deleted the original. The front now reads `+`
  there as a space. `s3s` has already decoded `%2B` in its result, so the front parses the header
  again.
- Odd metadata was handled well already.
- Names with control characters still spoil a listing that does not ask for `encoding-type=url`, as
  they do in S3. Leaving them out would make a `sync` miss them with no error, which is worse.

**Topic:** Clients and the S3 front. One odd ETag had spoiled the listing of a whole bucket.
