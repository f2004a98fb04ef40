# A URL for a put could lock its object for 100 years

A signature of version 2 covers a fixed list of sub-resources, and `retention` is newer than that list.
Whoever held a presigned URL for a put could add `&retention` and send a date as the body. If the bucket
had object lock and the signer had `manage`, the front answered 200, and nobody could take the lock back.

Comparing that list with the front's new operations showed it, and a test with boto3 confirmed it.
The front now refuses `retention` unless the signature covers the whole query. Adding it to the list
was no option, since clients would not sign it.

**Topic:** In gateways and the S3 front.
