# A cancelled live upload could be saved after its followers had been told that it was not

**Found by** an independent check of a record against the promises.

**How it showed.** A client cancelled an attempt without `MOVING`, and resumed it 4 s later. The followers had failed after 2 s, and the upload committed.

**Cause.** Each relay counted the 2 s by itself, and nothing held the writer to them.

**Fix.** The shard stamps the end of that time in the checkpoint. After it, the rules refuse that call's checkpoints and its commit, and only then does a relay fail its followers. Another call can still resume the key's bytes.

**Cost.** Followers wait up to a second longer. A client that moves a live upload without `MOVING`, as the oldest do, fails if that takes over 2 s. The checkpoint has one more field.

**Test.** `o_167_a_cancelled_upload_cannot_be_saved_once_its_followers_have_been_told_so`.

**Topic:** In the catalog.
