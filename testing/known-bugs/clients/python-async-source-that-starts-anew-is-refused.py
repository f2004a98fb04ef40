"""An async iterable whose __aiter__ starts from the beginning each time is refused once it has failed part-way.

Right: the second put saves. Control: a new instance for it.
"""

import scene

scene.use_python_sdk()


def scenario(cluster):
    import fsspec

    fs = fsspec.filesystem("kh")
    import asyncio

    import keelhaul

    failures = [ConnectionError()]

    class Source:
        async def __aiter__(self):
            yield b"new"
            if failures:
                raise failures.pop()

    async def job():
        client, source = keelhaul.AsyncClient(), Source()
        try:
            await client.put("b", "o", source)
        except ConnectionError:
            await client.put("b", "o", Source() if scene.CONTROL else source)

    fs.pipe("b/o", b"old")
    try:
        asyncio.run(job())
    except ValueError as error:
        return str(error)


scene.main(scenario)
