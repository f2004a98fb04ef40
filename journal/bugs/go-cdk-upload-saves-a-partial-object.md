# The Go CDK's `Upload` replaced a good object with a partial one

**How it showed.** When the reader given to `Bucket.Upload` failed, what it had given so far was saved.

**Cause.** The CDK closes the driver's writer whether or not its copy failed, and our `Close` commits.
It leaves the error to a writer that implements `driver.Uploader`, and ours did not.

**Fix.** The driver's writer has `Upload`, which aborts if the copy fails.

**Test.** `TestP2cAnUploadWhoseSourceFailsKeepsTheOldObject` printed `the object holds "half"`. The
script exits with 0.

**Attempt to break it.** 216 uploads had a source that failed after 0 bytes to 3 MB, with
`io.ErrUnexpectedEOF` and a wrapped `io.EOF` among the errors, with and without `ContentMD5` and a
prefixed bucket. Each returned an error and kept the old object. The script is right on the release
program.

**Since then.** `Upload` of a file that shrank still saved its beginning. It now goes through `Put`, and
so has [its checks](go-put-saves-a-file-that-shrinks.md).
`TestP2cAnUploadOfAFileThatShrinksSavesNothing` printed `it gave <nil>, and that the object exists is
true`.

**Cost.** None.

**Topic:** In the clients and commands.
