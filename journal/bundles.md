# Each machine is given a bundle with only its own files

An operator describes a cluster in one *topology* file, from which `keelhaul generate` makes every
node's config and keys. A *bundle* is a folder of copies of the files that one machine needs, with
only that machine's part of the topology.

**Status:** decided in the second version, and still in force. [The deployment
guide](../docs/operate/deployment.md) describes the result.

## Why

With the whole topology in each, a thousand bundles would hold a thousand lists of a thousand nodes.

Bundles are copies, made on request, and not links into the folder of keys. `rsync -a` and `tar`
copy a link and not what it leads to, so the node would find nothing.

## Describing many machines

One entry of a topology can stand for many nodes, by a range of numbers in its names and addresses.
That is plain substitution, and all the ranges of an entry count up together.

We thought of describing groups of machines, each with a list of roles. But that needs rules for
naming nodes and for assigning catalog members to shards, and the names are what an operator types
afterwards.

**Topic:** Running a cluster. A thousand machines should not each hold a list of a thousand.
