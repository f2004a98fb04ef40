# Each kind of id has a type of its own

Nodes, groups, columns, shards, buckets, epochs, versions and readings of the logical clock each
have a type of their own, in `crates/model/src/id.rs`. The protobuf messages hold those types too,
with the same bytes as before, so there is no layer of conversions. The client libraries keep plain
versions.

**Status:** decided in the second version, and still in force.

## The problem

All of them were `u32` or `u64`, and `raise_min_epoch(node, group, epoch)` compiled with its first
two arguments swapped. Worse, `group` meant two things. To the keeper and the catalog it was a
placement group. To a storage node it was a [*column*](coded-columns.md), which is one position of a
group, and whose id equals the group's only for copies. A mistake between those passes every test
that has no coded chunk.

## The options

The cluster map, chunks and the catalog's records are prost messages, and nearly every id is read
from one.

| Option | Verdict |
|---|---|
| Wrap each field where it is read | The messages would still hold integers, and every use of the map would gain a conversion. Not built. |
| A second set of structs, converted at the edge | A copy of some thirty messages to keep in step, and of the map at each change. Not built. |
| **Typed fields in the messages** | Mostly signatures change. It costs `crates/model/src/proto.rs`, and a table in `build.rs`. |

prost's derive macro accepts any type for a field that is declared as a required message, and lets a
struct name the module whose encoding functions it calls. Ours encodes an id as the varint that it
stands for. A test compares the bytes with those of a plain message.

The price is that `prost::encoding` is not a documented API. A new prost may break the build, and
the test would catch a change of the bytes. Maps, optional numbers and the cases of a `oneof` cannot
be typed in this way, so a handful of fields are still converted by hand. So is `Chunk.group`, which
holds a column's id when a storage node describes a piece: `Chunk::in_column` and `Chunk::column_id`
mark those places.

The compiler found no bug. It did show each place where a group is taken for a column, and those now
say so.

**Topic:** The servers' code. Swapped arguments used to compile.
