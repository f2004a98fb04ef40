"""A sound `async with client.writer` that is called from an `except` block is aborted, with that old error.

It needs the last await before the writer to have ended by an exception: a caught timeout, or a failed task.
Right: the report is saved. Control: that await ends well.
"""

import scene

scene.use_python_sdk()


def scenario(cluster):
    import fsspec

    fs = fsspec.filesystem("kh")
    import asyncio

    import keelhaul

    async def report(client):
        try:
            await asyncio.create_task(client.head("b", "report"))
        except keelhaul.NotFound:
            pass
        async with client.writer("b", "report") as writer:
            await writer.write(bytes(3 << 20))

    async def job():
        async with keelhaul.AsyncClient() as client:
            try:
                raise ZeroDivisionError
            except ZeroDivisionError:
                await report(client)

    if scene.CONTROL:
        fs.pipe("b/report", b"old")
    try:
        asyncio.run(job())
    except ZeroDivisionError:
        return f"the handled error was raised again, and the objects are {cluster.names()}"


scene.main(scenario)
