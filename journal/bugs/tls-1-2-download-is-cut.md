# Over TLS 1.2, a download was cut after 256 GiB

**Found by** an independent test of the S3 front.

**How it showed.** curl's download ended short after 2^24 records on one connection.

**Cause.** rustls allows a key of AES-GCM so many records, and TLS 1.2 cannot change its key. The front preferred AES.

**Fix.** In TLS 1.2 it prefers ChaCha20, which has no such limit. A client that offers only AES still has it: to lift the limit would weaken the cipher.

**Cost.** ChaCha20 is slower than AES on a CPU that has instructions for that. It was not measured.

**Test.** `testing/interop/test_encoders.py`, which checks the cipher, and does not move the bytes.

**Topic:** In gateways and the S3 front.
