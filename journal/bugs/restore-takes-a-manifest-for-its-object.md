# A restore kept a large object whose chunks were gone, and dropped its later version

**Found by** an independent test of the operator's tools.

**How it showed.** Objects of 65 parts were overwritten and collected while one storage node was down. After a restore, about half of them could not be read, though their later versions had been whole.

**Cause.** The load asked only for the chunks that a record names. Those were manifests, and the node that had been down still had them.

**Fix.** For each name whose record differs in the salvage, the load reads the manifests, and asks for the chunks that they list. It reads them over its own connections, since the backup's map may not say where they are now.
Taking the later version of every such object would have needed no reads, but then a restore could not bring back a large object that was overwritten by mistake.

**Cost.** One more field in `recover`'s request to a storage node, which an older node ignores. The restore then stops, and names that node. One read for each manifest of an overwritten object.

**Test.** `a_manifest_on_a_node_that_missed_its_collection_does_not_pass_for_its_object` and `a_coded_manifest_is_read_from_its_first_piece_or_from_any_parity`.

**Topic:** In the catalog.
