# One Go CDK reader gave bytes of two versions

**How it showed.** After an overwrite and a `Seek`, a `blob.Reader` went on in the new version, or ended
short, with no error.

**Cause.** The CDK opens a new driver reader after each seek, and ours named no version.

**Fix.** The CDK makes one `ReaderOptions` for each of its readers, and passes it to every reopening.
The first opening puts a hook there that names its version.

**Test.** `TestP4eAReaderKeepsItsVersionWhenItSeeks` printed `from 6, read "BYTES"`. The script exits
with 0.

**Attempt to break it.** Readers were opened plainly, by range, with a hook, through `io/fs` and
through a prefixed bucket. After an overwrite or a delete, each sought to five places, the very end
among them, and always gave the old bytes. Options that two downloads shared did not pin the second.
The script is right on the release program.

**Cost.** A reader that seeks after its version's grace time has ended gets `NotFound`.

**Topic:** In the clients and commands.
