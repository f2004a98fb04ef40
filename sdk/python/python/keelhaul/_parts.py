"""One object whose parts are written separately, perhaps by many machines."""

from collections.abc import AsyncIterable
from typing import IO, cast

from . import _async_files, _core, _files, _native
from ._async_files import AsyncWriter
from ._core import Buffer, Options, Part, StrPath, Written
from ._files import Writer
from ._loop import run
from ._sources import is_file


class _BaseUpload:
    id: str
    """With the bucket and the name, all that another process needs to work on this upload."""

    def __init__(self, pool: _native.Client, at: tuple[str, str], upload_id: str):
        self._multipart, self.id = _native.Multipart(pool, at, upload_id), upload_id
        self._at = at


class Upload(_BaseUpload):
    """An upload in parts, which lives in the cluster. Readers see nothing until `finish`.

    Parts are numbered from 1 to 10,000, may have any size, and may be written in any order. A part
    replaces any earlier one of its number.
    """

    def put(self, number: int, data: Buffer | IO[bytes]) -> Part:
        """Saves bytes, or all that is left in a binary file, as a part."""
        if is_file(data):
            file, to = cast(IO[bytes], data), (*self._at, number)
            return _core.part(number, _files.save_all(self.writer(number), file, to))
        call = self._multipart.put(number, _core.frozen(cast(Buffer, data)))
        return _core.part(number, _core.written(call.wait()))

    def put_file(self, number: int, path: StrPath) -> Part:
        """Saves a regular file as a part."""
        return _core.part(number, _core.written(self._multipart.put_file(number, path).wait()))

    def writer(self, number: int, *, size: int | None = None) -> Writer:
        """Starts a part, which is saved as `Client.writer` saves an object. Its version is 0."""
        return Writer(self._multipart.upload(number, size))

    def parts(self) -> list[Part]:
        """The parts that are saved, in order."""
        return [_core.part(n, _core.written(raw)) for n, raw in self._multipart.parts().wait()]

    def finish(
        self, parts: int, *, if_absent: bool = False, if_version: int | None = None
    ) -> Written:
        """Makes the object, with no copy, if exactly the parts from 1 to `parts` are saved.

        Any process may repeat the call, and gets the first one's result.
        """
        how = Options(if_absent=if_absent, if_version=if_version)
        return _core.written(self._multipart.finish(parts, how).wait())

    def abort(self) -> None:
        """Ends the upload with no object, and frees its parts."""
        self._multipart.abort().wait()


class AsyncUpload(_BaseUpload):
    """`Upload`, for asyncio."""

    async def put(self, number: int, data: Buffer | AsyncIterable[Buffer]) -> Part:
        """Saves bytes, or all that an asynchronous iterable gives, as a part."""
        if isinstance(data, AsyncIterable):
            to = (*self._at, number)
            return _core.part(number, await _async_files.save_all(self.writer(number), data, to))
        call = self._multipart.put(number, _core.frozen(data))
        return _core.part(number, _core.written(await run(call)))

    async def put_file(self, number: int, path: StrPath) -> Part:
        """Saves a regular file as a part."""
        return _core.part(number, _core.written(await run(self._multipart.put_file(number, path))))

    def writer(self, number: int, *, size: int | None = None) -> AsyncWriter:
        """Starts a part, as `Upload.writer` does."""
        return AsyncWriter(self._multipart.upload(number, size))

    async def parts(self) -> list[Part]:
        """The parts that are saved, in order."""
        return [_core.part(n, _core.written(raw)) for n, raw in await run(self._multipart.parts())]

    async def finish(
        self, parts: int, *, if_absent: bool = False, if_version: int | None = None
    ) -> Written:
        """Makes the object, as `Upload.finish` does."""
        how = Options(if_absent=if_absent, if_version=if_version)
        return _core.written(await run(self._multipart.finish(parts, how)))

    async def abort(self) -> None:
        """Ends the upload with no object, and frees its parts."""
        await run(self._multipart.abort())
