# By default, a presigned URL could mix two masters

**Found by** an independent test of ffmpeg. It was a known issue, with `--pin` as the way round it.

**How it showed.** ffmpeg asks anew at each seek, and sends no `If-Range`. If a master was replaced meanwhile, it read parts of both.

**Cause.** `presign` named a version only if it was asked to.

**Fix.** A URL for GET or HEAD is pinned to the current version. `--latest` makes the other kind.

**Cost.** The command now asks the cluster, and fails if that is out of reach. A script whose URL must follow later puts needs `--latest`.

**What is left.** A URL for a prefix, for an object that does not exist yet, or from an SDK follows later puts, as S3's do. To fail for a missing object would break
the scripts that make a job's URLs before its input is there. The front cannot tell one reader's seek from another's first request.

**Test.** `testing/interop/test_encoders.py`.

**Topic:** In gateways and the S3 front.
