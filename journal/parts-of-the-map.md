# The cluster map has three parts, and one encoding

`ClusterMap` is a topology, a policy and the keeper's state. Each is a protobuf message with field
numbers of its own, and the stored map is the three encodings one after another.

**Status:** in force.

## The problem

The map had 33 fields, of three kinds and with different writers. Nothing showed which fields a storage
node needs, or which a restore must keep.

## The options

| | |
|---|---|
| Nest the parts as fields 42 and 43 | A delta works on the outermost fields, so one revocation would send every node the whole policy, up to 256 KiB. And any reader of an old map or backup that forgot to migrate it would silently lose the revocations. |
| A key for each part | The keeper changes the topology and its own state in one compare-and-swap, and a gateway must never have new routes with old revocations. Both would need a transaction over the keys anyway. |
| **Three messages, side by side** | Protobuf reads that as one message, so no stored byte changes its meaning. Chosen. |

It costs a hand-written `Message` that sends each field number to its part. A test tries every number
below 200, so a field that is added to a part and forgotten there fails it.

The map dereferences to its topology, which is all that most code reads.

**Topic:** The catalog. Parts in the code need not be parts on the disk.
