"""`bucket set --keep-old off` succeeds and changes nothing, after a first `--keep-old` that was cut short.

Promises 63 (a change that succeeded is in force) and 203 (with `off`, later writes are not kept).
`bucket show` and S3 say that the bucket keeps nothing, while some names keep every version for ever.

Right: once `off` has succeeded, no later write is kept. In the control the first command succeeds.
"""

from scene import CONTROL, lines, main, must


def scenario(cluster):
    _, client = cluster.library()
    (must if CONTROL else cluster.cut_short)("bucket", "set", "kh://bkt", "--keep-old", "forever")

    must("bucket", "set", "kh://bkt", "--keep-old", "off")
    for number in range(40):
        client.put("bkt", f"scratch/{number}", b"private")
        client.delete("bkt", f"scratch/{number}")
    kept, shown = len(list(client.list_versions("bkt"))), lines("bucket", "show", "kh://bkt")[0]
    return (
        kept > 0,
        f"keep-old is shown as {shown['keep_old']}, and {kept} of 40 later objects are kept after their delete",
    )


main(scenario, shards=2)
