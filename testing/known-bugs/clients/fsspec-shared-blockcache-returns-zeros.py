"""Two block caches share a folder. After the object is replaced, a read gives zeros that no version had.

Promises 6, 120. No two files are ever open at once. Right: bytes of one version. Control: a folder each.
"""

import scene

scene.use_python_sdk()


def scenario(cluster):
    import fsspec

    fs = fsspec.filesystem("kh")
    bugs = []
    for check in False, True:

        def cache(folder):
            place = str(cluster.work / f"{folder}-{check}")
            return fsspec.filesystem(
                "blockcache",
                target_protocol="kh",
                cache_storage=place,
                check_files=check,
                skip_instance_cache=True,
            )

        def read(cache, start, length):
            with cache.open("b/o", block_size=4096) as file:
                file.seek(start)
                return file.read(length)

        fs.pipe("b/o", b"a" * 40000)
        read(first := cache("one"), 0, 20000)
        second = cache("two" if scene.CONTROL else "one")
        fs.pipe("b/o", b"b" * 40000)
        read(second, 0, 20000)
        read(first, 39999, 1)
        if len(set(data := read(second, 0, 40000))) != 1:
            bugs.append(
                f"check_files={check}: " + str({bytes([it]): data.count(it) for it in set(data)})
            )
    return "; ".join(bugs)


scene.main(scenario)
