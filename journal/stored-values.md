# What one client stores, another must be able to read

The S3 front percent-encodes what a stored ETag cannot carry into a header or XML, and decodes it again in conditions. It reads `+` in a
copy's source as a space. Downloads are synced before they are renamed into place.

**ETags.** A native client may store any text as an ETag, and `s3s`, the library that the front is built on, writes it out unescaped. With
`&` or `<`, the listing of the whole bucket was malformed XML. With a line break, a get of the object ended with a 500.

| | |
|---|---|
| Refuse such a tag at the write | It would break clients that the protocol allows, and not help with what is stored already |
| Show the default ETag in its place | The catalog tests `If-Match` against the stored one, so a conditional write could never succeed |
| **Percent-encode in the front** | Chosen. It can be reversed, and changes no ETag that the front makes |

The same search found that any bytes in a tag's `detail` which happened to parse were shown as the object's checksum. The front now ignores
one of the wrong length, and always takes a CRC-64 from the object itself. Odd metadata was handled well already. Names with control
characters still spoil a listing that does not ask for `encoding-type=url`, as they do in S3. Leaving them out would make a `sync` miss them
with no error, which is worse.

**A wrong guess.** The fault was reported as a 500 caused by a quote. The front answered those listings with 200, and a quote alone is
well-formed XML. It is botocore that turns a 200 which it cannot parse into a 500.

**`+` in a copy's source.** Some clients encode that header as a query, so `s5cmd mv "my film.txt"` copied `my+film.txt` and deleted the
original. `s3s` has decoded `%2B` by the time we see its result, so the front parses the header again.

**Renames.** `cp`, `sync`, `profile add` and Python's `get_file` renamed a file into place with no sync, so a power cut could leave an empty
file where a whole one had been. They now sync the file, then its folder, and any folders that they made. That is two syncs for each file,
where there were none. The folders that `serve` and `cluster up` make for their data were not synced either, and now are.
