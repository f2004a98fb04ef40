# The Go CDK's `Upload` replaced a good object with a partial one

**How it showed.** When the reader given to `Bucket.Upload` failed, what it had given so far was saved.

**Cause.** The CDK closes the driver's writer whether or not its copy failed, and our `Close` commits.
It leaves the error to a writer that implements `driver.Uploader`, and ours did not.

**Fix.** The driver's writer has `Upload`, which aborts if the copy fails.

**Test.** `TestP2cAnUploadWhoseSourceFailsKeepsTheOldObject` printed `the object holds "half"`. The
script exits with 0.

**Attempt to break it.** Not yet made.

**Cost.** None.
