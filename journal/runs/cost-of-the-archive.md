# What the archive and the mended bugs cost

Keeping the notes as an archive costs a small put nothing under load, and 13 to 17% when it is alone on a real disk. The aim was 5%.

`5bd4df9f` and `f3ab36a6`, which is the first build with the archive, ran in turn on an idle machine of 32 cores, four times each, with
`make build`. The machine's cores waited for their host's for at most 7% of their CPU time. Each figure is the new median over the old.

| Workload | CPU | Other |
|---|---|---|
| `small-put` | 1.00 | p99 1.00 |
| `lone-put`, on a disk | **1.15** | p50 **1.13**, p99 **1.17**. CPU and p50 were worse in all four pairs, though the ranges overlap. |
| `small-get` | 1.03 | Rate 0.96, p99 1.24. That median is inside the old range, but each pair was a little worse. |
| `farm-mix` | 1.02 | |
| `bulk-put` | 0.96 | |

The two builds differ by many changes, so none of these is the archive's own share.
