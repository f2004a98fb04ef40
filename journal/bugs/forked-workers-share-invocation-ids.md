# A forked worker's S3 write was answered from another's receipt

**Who found it, and how it showed.** An independent test of the clients. Workers that were forked from a user of pyarrow's
`S3FileSystem` got success for copies, deletes and puts that did nothing. It took no fault.

**Cause.** A regression from [the fix of the SDKs' retries](sdk-retry-is-applied-twice.md). AWS's SDK for C++ draws
`amz-sdk-invocation-id` from a generator that a fork copies, so the id does not name one call.

**Fix.** The front then took no id from that SDK.

**What was rejected.** To apply every `attempt=1` anew would let a delayed first attempt undo a newer write, for all SDKs. To do so
only over another first attempt's receipt still drops a worker's write whose first attempt met a closed connection: its second has the
very bytes of the other worker's retry.

**Cost.** That SDK's retries could be applied twice, as at `195dfb0a`, until [a later fix](retry-of-the-sdk-for-cpp-is-applied-again.md).

**Test.** `test_p1_forked_users_of_the_sdk_for_cpp_do_not_get_each_others_results` in `testing/interop/test_sdk_retries.py`.

**Topic:** In gateways and the S3 front.
