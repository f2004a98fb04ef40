# A bucket that is made again keeps its id

A bucket's name keeps one id for ever, even if the bucket is deleted and made again. The stored
results of writes, called *receipts*, and the versions of names are filed under that id. So a write
that is resent after the delete is still recognised, and versions never repeat.

**Status:** decided in the first version, and still in force. [A generation
number](bucket-generations.md) has since shut out the old bucket's unfinished uploads.

## The problem

A new bucket used to get a new id. A client could put an object, delete it, remove the bucket, make
it again, and resend the put. The object then came back, against P3.b and P3.e. Versions began again
at 1 as well, so an old condition could come true.

## The options

Refusing idempotency keys that are older than the bucket lets a clock decide, and refuses honest
puts just after it is made. Looking for receipts under the old id costs every write a second read.
We changed the design instead: **a name keeps its id**. An id still never passes to another name or
tenant, which is all that safety needed. To the catalog's ranges, a bucket that is made again is one
whose delete failed, and they knew how to handle that. One kind of error and three retry loops were
no longer needed.

The price is one small record for each name that was ever deleted. And a multipart upload that was
left open in the old bucket was there in the new one until it expired.

**Topic:** Operations on objects and buckets. A write that is resent after the delete is still recognised.
