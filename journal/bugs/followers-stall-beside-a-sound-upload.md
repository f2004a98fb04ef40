# Followers got nothing for a minute, though their writer flushed

The audit and independent tests of live uploads and of the keeper found these.

| When | Cause | Fix |
|---|---|---|
| An open chunk's nodes restarted, even in turn. | A node that restarts between two appends refuses neither, so the gateway learnt of it only at the seal. | Every 2 s it asks each replica for its size, and seals the chunk if one is short. If the seal fails, the client sends the bytes again. |
| Its group's members were all replaced. | Followers ask the map's nodes, the writer kept to the old ones, and a move copies no open chunk. A wait that had begun never looked at the map again. | The same check seals it, and a wait begins again at each new epoch of its group. |
| The writer's gateway could not reach the shard. A pipe's upload then timed out too. | It tried the checkpoint for ever. | A checkpoint that followers wait for ends its attempt if it fails. The same for pipes made them fail in a pause of the whole catalog, and was undone, so their bug is open. |
| Thousands of live uploads rested. Large uploads then stopped too. | Each preview was charged 16 KiB of the table of open chunks, and no seal could free it. | Previews are charged at their size, and may take 7 sixteenths of the table. |
| Over 3,072 followed uploads rested at one gateway. | They held all its permits to wait at a node. | A sixth of those are kept for uploads that have grown within a second. |

**Cost.** Three small requests every 2 s for each live upload. One that comes to a chunk's end while its shard is down for all gateways now fails after its client's timeout,
where it could go on until its buffer was full.

**Tests.** `l_a_flushed_bytes_can_be_followed_after_storage_restarts_beside_a_resting_writer`, `l_a_flushed_bytes_can_be_followed_after_all_their_nodes_have_been_drained` and
`p5_g_previews_leave_room_for_the_chunks_of_other_uploads`.

**Topic:** In gateways and the S3 front.
