"""Bodies as files, and every way in which an upload can be cut short."""

import _thread
import asyncio
import contextlib
import contextvars
import gc
import gzip
import io
import itertools
import json
import operator
import queue
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import fsspec
import keelhaul
import pytest
from conftest import MIB, TIMEOUT_S, noise


@pytest.fixture
def old(client, bucket):
    """An object that the test must leave as it is."""
    written = client.put(bucket, "old", b"old")
    yield bucket, "old"
    assert client.head(bucket, "old").version == written.version


def test_p4_d_a_reader_seeks_within_one_version(client, bucket):
    body = noise(2 * MIB + 5)
    client.put(bucket, "a", io.BytesIO(body))
    model = io.BytesIO(body)
    with client.reader(bucket, "a") as reader:
        client.put(bucket, "a", b"replaced")
        for place, size in [((0,), 1), ((7, 1), 70_001), ((-9, 2), 99), ((9, 2), 1), ((5,), -1)]:
            assert reader.seek(*place) == model.seek(*place)
            assert reader.read(size) == model.read(size)
    with client.reader(bucket, "a", start=-3) as reader:
        assert (reader.tell(), reader.read()) == (5, b"ced")


def test_the_standard_wrappers_work(client, bucket):
    lines = [f"line {number}\n" for number in range(50_000)]
    with client.writer(bucket, "a.gz") as writer, gzip.open(writer, "wt") as text:
        text.writelines(lines)
    with gzip.open(client.reader(bucket, "a.gz"), "rt") as text:
        assert list(text) == lines


def test_a_buffer_may_be_reused_as_soon_as_write_returns(client, bucket):
    buffer = bytearray()
    with client.writer(bucket, "a") as writer:
        for letter, size in [(b"a", 1), (b"b", MIB), (b"c", MIB), (b"d", 1)]:
            buffer[:] = letter * size
            writer.write(buffer)
    assert client.get(bucket, "a") == b"a" + b"b" * MIB + b"c" * MIB + b"d"


@pytest.mark.parametrize("wrap", [lambda it: it, io.TextIOWrapper, io.BufferedWriter])
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_p2_c_an_exception_or_a_dropped_handle_aborts(client, old, wrap):
    with pytest.raises(ZeroDivisionError), wrap(client.writer(*old)):
        raise ZeroDivisionError
    with pytest.warns(RuntimeWarning, match="aborted"):
        wrap(client.writer(*old))


@contextlib.contextmanager
def encoder():
    """It shows only at its end that it has failed."""
    yield
    raise ZeroDivisionError


def test_p2_c_an_exception_from_another_exit_in_a_stack_aborts(client, old):
    def outputs():
        yield io.TextIOWrapper(client.writer(*old))
        yield contextlib.closing(client.writer(*old))
        yield fsspec.open("kh://{}/{}".format(*old), "w")

    async def stack_asynchronously(output):
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(output)
            stack.enter_context(encoder())

    for output in outputs():
        with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
            stack.enter_context(output)
            stack.enter_context(encoder())
    for output in outputs():
        with pytest.raises(ZeroDivisionError):
            asyncio.run(stack_asynchronously(output))


def test_p2_c_an_earlier_exception_that_is_raised_again_aborts(client, old):
    with pytest.raises(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        except ZeroDivisionError:
            with io.TextIOWrapper(client.writer(*old)):
                raise


def test_p2_c_a_close_that_a_failing_task_sends_to_a_thread_aborts(client, old):
    async def stacked():
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(asyncio.to_thread, client.writer(*old).close)
            stack.enter_context(encoder())

    async def plain(name, divisor, end):
        writer = client.writer(old[0], name)
        try:
            writer.write(bytes(1 // divisor))
        finally:
            await asyncio.to_thread(end, writer)

    for job in [stacked(), plain(old[1], 0, keelhaul.Writer.close)]:
        with pytest.raises((RuntimeError, ZeroDivisionError)):
            asyncio.run(job)
    asyncio.run(plain("whole", 1, keelhaul.Writer.commit))
    assert client.head(old[0], "whole").size == 1


@pytest.mark.parametrize("wrap", [lambda it: it, io.TextIOWrapper])
def test_p2_c_a_close_from_another_job_is_refused(client, old, wrap):
    def opened():
        return wrap(client.writer(*old))

    async def close(file):
        file.close()

    async def by_another_task():
        await asyncio.create_task(close(opened()))

    with ThreadPoolExecutor(1) as pool, ThreadPool(1) as older_pool:
        with pytest.raises(ZeroDivisionError):
            file = opened()
            try:
                raise ZeroDivisionError
            finally:
                pool.submit(file.close).result()
        for job in [
            lambda: pool.submit(opened().close).result(),
            lambda: pool.submit(pool.submit(opened).result().close).result(),
            lambda: older_pool.apply(older_pool.apply(opened).close),
            lambda: contextvars.copy_context().run(opened().close),
            lambda: asyncio.run(by_another_task()),
        ]:
            with pytest.raises(RuntimeError, match="another thread"):
                job()


@pytest.mark.parametrize(
    "end",
    [
        "atexit.register(writer.close)",
        "weakref.finalize(set(), writer.close)",
        "import sys; sys.excepthook = lambda *_: writer.close(); 1 / 0",
        "class Job:\n def __del__(_): writer.close()\nJob()",
        "class Job:\n def __del__(_): writer.__exit__(None, None, None)\nJob()",
    ],
)
def test_p2_c_a_finalizer_does_not_save(old, end):
    script = f"import atexit, keelhaul, weakref\nwriter = keelhaul.Client().writer(*{old})\n{end}"
    command = [sys.executable, "-c", script]
    done = subprocess.run(command, capture_output=True, check=False, timeout=TIMEOUT_S)
    assert b"a finalizer cannot tell" in done.stderr


@contextlib.contextmanager
def on_signal(act):
    def handler(number, frame):
        # Both are usual, and neither may hide the handler.
        signal.signal(number, signal.SIG_IGN)
        del number, frame
        act()

    earlier = signal.signal(signal.SIGUSR1, handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGUSR1, earlier)


def test_p2_c_a_signals_handler_does_not_save_the_job_that_it_interrupts(client, old):
    stack = contextlib.ExitStack()
    stack.enter_context(client.writer(*old))
    for file in [client.writer(*old), io.TextIOWrapper(client.writer(*old)), stack]:
        with on_signal(file.close), pytest.raises(RuntimeError, match="signal's handler"):
            signal.raise_signal(signal.SIGUSR1)


def test_p2_c_a_signals_handler_is_not_taken_for_a_job_with_the_same_decorator(client, old):
    def logged(function):
        return lambda *arguments: function(*arguments)

    def job():
        writer = client.writer(*old)
        earlier = signal.signal(signal.SIGUSR1, logged(lambda *_: writer.close()))
        try:
            signal.raise_signal(signal.SIGUSR1)
        finally:
            signal.signal(signal.SIGUSR1, earlier)

    with pytest.raises(RuntimeError, match="signal's handler"):
        logged(job)()


def test_a_signal_that_was_queued_does_not_abort_a_job(client, bucket):
    queued = []
    earlier = signal.signal(signal.SIGUSR1, lambda *arguments: queued.append(arguments))
    with io.TextIOWrapper(client.writer(bucket, "a")):
        signal.raise_signal(signal.SIGUSR1)
        signal.raise_signal(signal.SIGUSR1)
        signal.signal(signal.SIGUSR1, earlier)
        _held_only_here = queued.pop()
    assert client.get(bucket, "a") == b""


def test_a_signals_handler_can_still_save(client, bucket):
    def dump():
        with io.TextIOWrapper(client.writer(bucket, "own")) as file:
            file.write("state")

    with io.TextIOWrapper(client.writer(bucket, "went on")):
        for act in [client.writer(bucket, "commit").commit, dump]:
            with on_signal(act):
                signal.raise_signal(signal.SIGUSR1)
    assert [it.name for it in client.list(bucket)] == ["commit", "own", "went on"]


def test_p2_c_an_exception_that_a_wrapper_sets_aside_aborts(client, old):
    class Failing(io.BufferedWriter):
        def write(self, data):
            try:
                if data in (b"fails", b"recovers"):
                    raise ZeroDivisionError
            except ZeroDivisionError as error:
                kept.append(error)
                if data == b"fails":
                    raise
            return super().write(data)

    kept = []
    file = io.TextIOWrapper(Failing(client.writer(*old)))
    with pytest.raises(RuntimeError, match="wrapper has failed"), file:
        file.write("fails")
    # An exception that has been handled is no failure, even if it is kept.
    with io.TextIOWrapper(Failing(client.writer(old[0], "sound"))) as file:
        with contextlib.suppress(ZeroDivisionError):
            file.buffer.write(b"fails")
        file.write("recovers")
    assert client.get(old[0], "sound") == b"recovers"


def test_a_retry_that_gave_up_does_not_abort_a_job_that_carried_on(client, bucket):
    def attempt():
        try:
            return 1 // 0
        except ZeroDivisionError as error:
            kept.append(error)
        raise TimeoutError

    kept = []
    with io.TextIOWrapper(client.writer(bucket, "a")) as file:
        with contextlib.suppress(TimeoutError):
            attempt()
        file.write("whole")
    assert client.get(bucket, "a") == b"whole"


def test_a_close_does_not_search_the_heap_for_each_error_that_was_kept(client, bucket, monkeypatch):
    sought, kept, search = [], [], gc.get_referrers
    monkeypatch.setattr(gc, "get_referrers", lambda *held: sought.extend(held) or search(*held))
    with io.TextIOWrapper(client.writer(bucket, "a")):
        for _ in range(100):
            try:
                json.loads("")
            except ValueError as error:
                kept.append(error)
    assert len(sought) < 10


def natively(call):
    """Calls it with no Python caller, on a thread that `threading` does not know."""
    done = queue.SimpleQueue()
    _thread.start_new_thread(list, (map(done.put, map(operator.call, [call])),))
    return done.get(timeout=TIMEOUT_S)


def test_p2_c_a_job_on_a_native_thread_is_not_saved_from_another(client, old):
    def job():
        writer = client.writer(*old)
        writer.write(b"half")
        return writer

    def close():
        try:
            writer.close()
        except RuntimeError as error:
            return error

    writer = natively(job)
    assert "another thread" in str(natively(close))


def test_another_thread_can_still_save(client, bucket):
    def block(writer):
        with writer:
            pass

    def open_output_stream():
        return client.writer(bucket, "native")

    compressed = fsspec.filesystem("kh").open(f"{bucket}/codec", "wb", compression="gzip")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(block, client.writer(bucket, "block")).result()
        pool.submit(block, compressed).result()
        pool.submit(client.writer(bucket, "commit").commit).result()
        pool.submit(lambda: client.writer(bucket, "own").close()).result()
    natively(natively(open_output_stream).close)
    assert [it.name for it in client.list(bucket)] == ["block", "codec", "commit", "native", "own"]


def test_a_tasks_exception_does_not_abort_a_writer_that_its_thread_has_opened(client, bucket):
    def job(is_open, is_handling):
        with client.writer(bucket, "job"):
            is_open.set()
            is_handling.wait()

    async def main():
        client.writer(bucket, "own").close()
        is_open, is_handling = threading.Event(), threading.Event()
        other = asyncio.create_task(asyncio.to_thread(job, is_open, is_handling))
        await asyncio.to_thread(is_open.wait)
        try:
            raise KeyError
        except KeyError:
            is_handling.set()
            await other

    asyncio.run(main())
    assert [it.name for it in client.list(bucket)] == ["job", "own"]


def test_a_stack_can_still_save(client, bucket):
    with contextlib.ExitStack() as stack:
        stack.enter_context(io.TextIOWrapper(client.writer(bucket, "excused")))
        stack.enter_context(contextlib.suppress(ZeroDivisionError))
        stack.enter_context(encoder())
    with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
        stack.callback(lambda: client.writer(bucket, "report").close())
        stack.enter_context(encoder())
    assert [it.name for it in client.list(bucket)] == ["excused", "report"]


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_p2_c_ctrl_c_at_any_point_of_a_wrappers_close_saves_all_or_nothing(
    client, bucket, monkeypatch
):
    """A signal's handler can raise on entering any Python function, and between its lines."""
    # Finalizers' errors are ignored by a native hook, since pytest's own could be interrupted too.
    monkeypatch.setattr(sys, "unraisablehook", id)

    def interrupt(*_):
        if next(steps) == point:
            raise KeyboardInterrupt
        return interrupt

    # Each has a frame of its own. What earlier interrupts leave behind would give a shared one more
    # steps at each round, and the rounds might never end.
    def closes(file):
        with pytest.raises(ValueError) as _kept_so_that_the_heap_is_searched:
            json.loads("")
        sys.settrace(interrupt)
        try:
            file.close()
            return True
        except KeyboardInterrupt:
            return False
        finally:
            sys.settrace(None)

    for point in itertools.count():
        file, steps = io.TextIOWrapper(client.writer(bucket, str(point))), itertools.count()
        file.write("head")
        file.flush()
        file.write("tail")
        if closes(file):
            break
    assert point > 10 and {it.info.size for it in client.list(bucket)} == {8}


def test_ctrl_c_in_a_close_does_not_end_the_main_thread(client, bucket):
    def interrupt(frame, *_):
        if frame.f_globals is vars(threading) and next(steps) == point:
            raise KeyboardInterrupt
        return interrupt

    for point in range(30):
        writer, steps = client.writer(bucket, "a"), itertools.count()
        with writer, contextlib.suppress(KeyboardInterrupt):
            sys.settrace(interrupt)
            try:
                writer.close()
            finally:
                sys.settrace(None)
    assert threading.main_thread().is_alive()


def test_a_handler_can_still_save(client, bucket):
    earlier = client.writer(bucket, "earlier")
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        earlier.commit()
        client.writer(bucket, "report").close()
    assert [it.name for it in client.list(bucket)] == ["earlier", "report"]


@pytest.mark.parametrize("size", [1, 3])
def test_p2_c_a_declared_size_is_exact(client, old, size):
    with pytest.raises(keelhaul.Error, match="size"), client.writer(*old, size=2) as writer:
        writer.write(b"x" * size)


def test_p2_c_ctrl_c_aborts(old):
    script = f"""
import keelhaul
with keelhaul.Client().writer(*{old}) as writer:
    while True:
        writer.write(bytes({MIB}))
        print(flush=True)
"""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    # A shell starts background jobs with SIGINT ignored, and Python would keep it so.
    listen = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)"
    with subprocess.Popen([sys.executable, "-c", listen + script], **pipes) as child:
        assert child.stdout.read(4) == b"\n" * 4
        child.send_signal(signal.SIGINT)
        assert b"KeyboardInterrupt" in child.communicate(timeout=TIMEOUT_S)[1]


def test_p2_c_cancelling_a_task_aborts(old):
    async def main():
        under_way = asyncio.Event()

        async def body():
            yield noise(MIB)
            under_way.set()
            await asyncio.Future()

        # More than the connection has slots, so each must give its own back.
        client = keelhaul.AsyncClient(connections=1)
        for _ in range(130):
            task = asyncio.create_task(client.put(*old, body()))
            await under_way.wait()
            under_way.clear()
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
        assert await client.get(*old) == b"old"

    asyncio.run(main())


def test_a_cancelled_read_loses_nothing(bucket):
    body = noise(4 * MIB)

    async def main():
        client = keelhaul.AsyncClient()
        async with client.writer(bucket, "a") as writer:
            await writer.write(body)
        async with client.reader(bucket, "a") as reader:
            task = asyncio.create_task(reader.read())
            while not reader._held.tell():
                await asyncio.sleep(0)
            assert task.cancel()
            assert await reader.read(3) + b"".join([it async for it in reader]) == body

    asyncio.run(main())


def test_a_thousand_tasks_share_a_client(bucket):
    async def round_trip(client, name):
        await client.put(bucket, name, name.encode())
        assert await client.get(bucket, name) == name.encode()

    async def main():
        async with keelhaul.AsyncClient(timeout=TIMEOUT_S) as client:
            await asyncio.gather(*(round_trip(client, str(number)) for number in range(1000)))

    asyncio.run(main())
