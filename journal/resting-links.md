# Links to 4,000 disks in a gateway of 1 GiB

A gateway has two links to each storage node, and each is charged 160 KiB. For 4,000 disks that is 1.2 GiB, and
links may have only half of a budget. A gateway of 1 GiB kept about 3,000 of the 8,000 open. Reads go to any disk,
so most would have paid for a TLS handshake.

Of the 160 KiB, 132 are for bytes on their way in or out. A link with no stream has none.

| Option | Memory | |
|---|---|---|
| One link to each node, for small operations and bulk | 625 MiB | Still too much, and small reads wait behind bulk. Not built. |
| One process for a machine's twelve disks | 105 MiB | A disk that hangs would hold up its neighbours, and every part of the cluster takes a node for a disk. Not built. |
| Each gateway uses a part of the disks | | That works only for writes. |
| **A quiet link rests, for 32 KiB** | 378 MiB | Chosen. |

A link rests only when another needs its memory, so nothing changes for a gateway of 1 GiB with up to 512 storage nodes.

`a_gateway_of_a_gibibyte_keeps_both_links_to_each_of_4000_disks_open` runs the gateway's storage client, with three real
storage nodes standing for the 4,000. In one run of a debug build on six cores, with 16 requests at a time:

| | |
|---|---|
| A request on each of the 8,000 links, dialling it | 5.1 s |
| The same, waking it | 0.29 s |
| Charged; resident, without the kernel's sockets | 378 MiB; 68 MiB |

A whole gateway under the farm's load has not been run beside that many nodes.

**Topic:** Sharing connections and memory. A quiet storage link stays open for a fifth of its charge.
