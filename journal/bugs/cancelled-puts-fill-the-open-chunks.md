# One tenant's cancelled puts stopped other tenants' large uploads

**How it showed.** A flood of puts that were cancelled after one block left 262,144 chunks open, and
another tenant's upload was refused.

**Cause.** An `Abandon` can overtake its chunk's append, which travels on another link and then
opened the chunk for three minutes. And one tenant could take the whole table.

**Fix.** A node remembers its latest 32,768 abandons at least, and refuses to open those chunks. The
table has 32,768 further places, which a tenant gets only while it holds fewer chunks than there are
places left. Both have [since been sized from the budget](open-chunks-outgrow-the-budget.md).

**Test.** `p5_i_an_append_that_its_abandon_has_overtaken_opens_no_chunk` and
`p5_i_a_tenant_that_fills_the_table_of_open_chunks_leaves_room_for_others`. Without the fix they
printed `left: 1, right: 0` and `assertion failed: (count..count + 1000).all(...)`. The script now
exits with 0.

**Attempt to break it.** The script passed on the release program, and the rest was only read. A
gateway abandons a chunk only when it drops it, so no honest append is refused but a late third
copy, which repair makes. The count for each tenant is kept on every path out of the table.

**Cost.** Up to 4 MiB of memory for the abandons, and a count to update when a chunk is opened or
closed.

**Topic:** In the keeper and storage.
