"""The Python library's files, parts and errors, and fsspec."""

import contextlib
import errno
import gzip
import importlib
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from teller import Teller
from telling import story

from stories.quotas import await_puts


def library(it: Teller, name: str = "keelhaul") -> Any:
    if str(it.scene["python"]) not in sys.path:
        sys.path.append(str(it.scene["python"]))
    return importlib.import_module(name)


def raised(call: Callable[..., object], *arguments: object, **options: object) -> Any:
    try:
        call(*arguments, **options)
    except (TypeError, AttributeError):
        raise
    except Exception as error:  # noqa: BLE001 (DuckDB's errors have no other base)
        return error
    return None


@story(398, needs_quiet=True)
def files_in_python(it: Teller) -> None:
    client, place = library(it).Client(it.config), (it.make().bucket, "a")
    with client.writer(*place) as writer, gzip.GzipFile(fileobj=writer, mode="wb") as file:
        file.write(b"credits")
    with client.reader(*place) as reader:
        it.expect([398], "through gzip", gzip.GzipFile(fileobj=reader).read(), b"credits")
        it.put("a", b"newer")
        reader.seek(0)
        it.expect([398], "a seek after an overwrite", reader.read(2), b"\x1f\x8b")

    def catch_a_failure() -> None:
        with client.writer(*place, if_absent=True) as writer, contextlib.suppress(OSError):
            writer.write(b"refused")
            writer.commit()

    it.expect([399], "a block whose upload has failed raises", bool(raised(catch_a_failure)))
    with client.writer(*place) as writer:
        writer.write(b"aborted")
        writer.abort()
    it.expect([399], "the object after those", it.get("a"), b"newer")
    with client.writer(it.bucket, "news", live=True) as writer:
        writer.write(b"headlines")
        follower = client.follow(it.bucket, "news", wait=20)
        it.expect([402], "a follower at first", (follower.read(4), follower.info), (b"head", None))
    with follower:
        it.expect([402], "and at last", (follower.read(), follower.info.size), (b"lines", 9))
    (upload := client.begin_upload(*place)).put(2, b"two")
    found = bool(raised(upload.finish, parts=2)), it.get("a")
    it.expect([401], "a finish that lacks a part", found, (True, b"newer"))
    upload.put(1, b"one ")
    versions = {upload.finish(parts=2).version for _ in range(2)}
    it.expect([401], "a repeated finish", (len(versions), it.get("a")), (1, b"one two"))


@story(400, needs_quiet=True)
def errors_in_python(it: Teller) -> None:
    keelhaul, place = library(it), (it.make().bucket, "a")
    client, reader = keelhaul.Client(it.config), keelhaul.Client(it.granted("read").config)
    client.keep_old(it.bucket, "1d")
    good = client.put(*place, b"good", idempotency_key="once").version
    client.delete(*place)
    found = [kept.version for kept in client.list_versions(*place)]
    client.undo(*place, version=good)
    it.expect([384], "versions and an undo in Python", (found, it.get("a")), ([good], b"good"))
    for error, name, base in [
        (raised(client.get, it.bucket, "none"), "NotFound", FileNotFoundError),
        (raised(client.put, *place, b"", if_absent=True), "AlreadyExists", FileExistsError),
        (raised(client.put, *place, b"", if_version=good), "ConditionFailed", OSError),
        (raised(reader.put, *place, b""), "PermissionDenied", PermissionError),
        (raised(client.put, *place, b"other", idempotency_key="once"), "KeyReused", OSError),
        (raised(client.get, *place, start=9), "BadRange", OSError),
    ]:
        it.expect([400], "an error", (type(error).__name__, isinstance(error, base)), (name, True))
    it.run("admin", "quota", "default", f"--bucket={it.bucket}", "--space=0")
    await_puts(it, [239], "StorageFull")
    error = raised(client.put, *place, b"more")
    it.expect(
        [242],
        "at a quota",
        (type(error), error and error.errno),
        (keelhaul.QuotaExceeded, errno.EDQUOT),
    )
    error = raised(client.put, *place, b"more", idempotency_key="more")
    it.expect([243, 400], "with a key", type(error), keelhaul.OutcomeUnknown)


@story(405, needs_quiet=True)
def files_in_fsspec(it: Teller) -> None:
    def system(holder: Teller) -> Any:
        return library(it, "keelhaul.fsspec").KeelhaulFileSystem(config=str(holder.config))

    files, path = system(it.make()), f"{it.bucket}/in/a"
    for data in (b"old", b"newer"):
        it.put("in/a", data)
        found = files.cat_file(path), files.ls(f"{it.bucket}/in", detail=True)[0]["size"]
        it.expect([403], "nothing is cached", found, (data, len(data)))
    blind = system(it.granted("read"))
    errors = raised(blind.glob, f"{it.bucket}/**"), raised(list, blind.walk(it.bucket))
    it.expect([403], "glob and walk fail with no right to list", all(errors))
    it.put("out/a", b"other")
    error = raised(files.mv, [path, f"{it.bucket}/out/a"], f"{it.bucket}/both/")
    it.expect(
        [404], "two sources for one name", (bool(error), it.names()), (True, ["in/a", "out/a"])
    )
    raised(files.pipe_file, path, b"bad", if_absent=True)
    raised(files.copy, f"{it.bucket}/out/a", path, if_absent=True)
    raised(files.rm, path, if_version=10**9)
    it.expect([405], "after conditions that do not hold", it.get("in/a"), b"newer")

    def close_in_a_failure() -> None:
        with contextlib.closing(files.open(path, "wb")) as file:
            file.write(b"half")
            raise ValueError

    raised(close_in_a_failure)
    (file := files.open(path, "wb")).write(b"half")
    with ThreadPoolExecutor() as threads:
        error = threads.submit(raised, file.close).result()
    it.expect(
        [406], "closes that may hide a failure", (bool(error), it.get("in/a")), (True, b"newer")
    )
    (database := library(it, "duckdb").connect()).register_filesystem(files)
    query = f"COPY (FROM range(2)) TO '{it.url('table.csv')}'"
    found = bool(raised(database.execute, query)), it.get("table.csv")
    it.expect([407], "a COPY with no transaction", found, (True, "NotFound"))
    with files.transaction:
        database.execute(query)
    it.expect([407], "a COPY in one", it.get("table.csv"), b"range\n0\n1\n")
