"""A failed transaction no longer holds back what its own thread pool has written.

Promise 119. Right: the old bytes stay, or the write in the pool raises. Control: no pool.
"""

import scene

scene.use_python_sdk()


def scenario(cluster):
    import fsspec

    fs = fsspec.filesystem("kh")
    from concurrent.futures import ThreadPoolExecutor

    def write(number):
        with fs.open(f"b/part-{number}", "wb") as file:
            file.write(b"new %d" % (1 // (2 - number)))

    fs.pipe({f"b/part-{it}": b"old" for it in range(3)})
    try:
        with fs.transaction, ThreadPoolExecutor(2) as pool:
            list((map if scene.CONTROL else pool.map)(write, range(3)))
    except ZeroDivisionError:
        pass
    found = [fs.cat(f"b/part-{it}") for it in range(3)]
    return set(found) != {b"old"} and f"the failed transaction left {found}"


scene.main(scenario)
