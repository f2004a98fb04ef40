# Folders of earlier programs are kept packed in the tests

Seven small clusters that ef32bf44 wrote are in the repository, 237 KB in all, each with a record of what
its clients were told. Every later program must open them whole. We chose this over building the old
program in the tests, which takes minutes and stops working when its toolchain does.

**Status:** in force.

## What is in them

A healthy cluster with coded objects and a finished move; a move while it copies, and one between its two
owners; a restored cluster; one whose two shards were overridden and their losses accepted; one with a
shard that has gone back unnoticed, which must not open; and the folder of `keelhaul serve`. Each has
objects of several sizes, receipts whose objects have since changed, a feed with a cursor, unfinished
uploads, and a good, a narrow and a revoked token. Every page of a body is a label and dots, so no two
are alike, and a cluster with a coded object of 4 MiB packs into 48 KB.

The checks passed with ef32bf44 itself before any format changed, so they ask for nothing that it did not
give. The two moves come from its debug build, which alone has crash points.

Each later format has added its own: three from 195dfb0a, three from 3cb3b402, and three from fff2ca70 (catalog 4, shard 4, storage 6, backup 3).

## What could have made the tests rot

| | |
|---|---|
| Certificates last for years, and are valid from only one year before they were made | No date of making serves both a slow clock and the far future. The test rotates the authority first. So it does not show that the old certificates are accepted. |
| The operator's token lasts ten years | The test deletes `client.toml`, and `generate` writes another. The recorded tokens last a hundred. |
| The cluster map has fixed ports | Each test has a network namespace. Changing the addresses would have been a change of the map, which is not what an upgrade does. |
| Paths | The configs have none that is absolute. |
| Retention, and the expiry of uploads and feeds | They go by the shard's logical clock, which stands still in an archive. Keys that a library makes are dated by the wall clock, so the receipts have chosen keys. |

**Topic:** Testing and measuring. A format is only known to open if a real folder of it is opened.
