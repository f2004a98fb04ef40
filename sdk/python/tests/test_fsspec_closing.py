"""fsspec's files save when they are closed, so each way to close one after a failure is refused."""

import _thread
import asyncio
import contextlib
import contextvars
import gc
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
import pytest
from conftest import TIMEOUT_S, fail_unseen


def open_file(bucket, name, mode="wb"):
    return fsspec.filesystem("kh").open(f"{bucket}/{name}", mode)


def test_p2_c_a_close_in_a_finally_aborts(old):
    file = open_file(*old)
    with pytest.raises(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        finally:
            file.close()


def test_p2_c_a_cached_file_whose_last_flush_fails_is_not_saved(old):
    opened = fsspec.open("simplecache::kh://{}/{}".format(*old), "w")
    with pytest.raises(ZeroDivisionError), opened as file:
        file.write("held back by the wrapper")
        file.buffer.write = lambda _: 1 // 0


@contextlib.contextmanager
def encoder():
    """It shows only at its end that it has failed."""
    yield
    raise ZeroDivisionError


def test_p2_c_an_exception_from_another_exit_in_a_stack_aborts(client, old):
    def outputs():
        yield io.TextIOWrapper(open_file(*old))
        yield contextlib.closing(open_file(*old))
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
            with io.TextIOWrapper(open_file(*old)):
                raise


def test_p2_c_a_close_that_a_failing_task_sends_to_a_thread_aborts(client, old):
    async def stacked():
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(asyncio.to_thread, open_file(*old).close)
            stack.enter_context(encoder())

    async def plain(name, divisor, end):
        writer = open_file(old[0], name)
        try:
            writer.write(bytes(1 // divisor))
        finally:
            await asyncio.to_thread(end, writer)

    for job in [stacked(), plain(old[1], 0, operator.methodcaller("close"))]:
        with pytest.raises((RuntimeError, ZeroDivisionError)):
            asyncio.run(job)
    asyncio.run(plain("whole", 1, operator.methodcaller("commit")))
    assert client.head(old[0], "whole").size == 1


@pytest.mark.parametrize("wrap", [lambda it: it, io.TextIOWrapper])
def test_p2_c_a_close_from_another_job_is_refused(client, old, wrap):
    def opened():
        return wrap(open_file(*old))

    async def close(file):
        file.close()

    async def by_another_task():
        await asyncio.create_task(close(opened()))

    with ThreadPoolExecutor(1) as pool, ThreadPool(1) as older_pool:
        with pytest.raises(RuntimeError, match="another thread"):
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
@pytest.mark.parametrize(
    "opened",
    ["fsspec.filesystem('kh').open('{}/{}', 'wb')", "keelhaul.Client().writer('{}', '{}')"],
)
def test_p2_c_a_finalizer_does_not_save(old, opened, end):
    script = f"import atexit, fsspec, keelhaul, weakref\nwriter = {opened.format(*old)}\n{end}"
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
    stack.enter_context(open_file(*old))
    for file in [open_file(*old), io.TextIOWrapper(open_file(*old)), stack]:
        with on_signal(file.close), pytest.raises(RuntimeError, match="signal's handler"):
            signal.raise_signal(signal.SIGUSR1)


def test_p2_c_a_signals_handler_is_not_taken_for_a_job_with_the_same_decorator(client, old):
    def logged(function):
        return lambda *arguments: function(*arguments)

    def job():
        writer = open_file(*old)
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
    with open_file(bucket, "a", "w"):
        signal.raise_signal(signal.SIGUSR1)
        signal.raise_signal(signal.SIGUSR1)
        signal.signal(signal.SIGUSR1, earlier)
        _held_only_here = queued.pop()
    assert client.get(bucket, "a") == b""


def test_a_signals_handler_can_still_save(client, bucket):
    def dump():
        with open_file(bucket, "own", "w") as file:
            file.write("state")

    with open_file(bucket, "went on", "w"):
        for act in [open_file(bucket, "commit").commit, dump]:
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
    file = io.TextIOWrapper(Failing(open_file(*old)))
    with pytest.raises(RuntimeError, match="a wrapper closes"), file:
        file.write("fails")
    # An exception that has been handled is no failure, even if it is kept.
    with open_file(old[0], "sound") as sound, io.TextIOWrapper(Failing(sound)) as file:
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
    with open_file(bucket, "a", "w") as file:
        with contextlib.suppress(TimeoutError):
            attempt()
        file.write("whole")
    assert client.get(bucket, "a") == b"whole"


def test_a_close_does_not_search_the_heap_for_each_error_that_was_kept(client, bucket, monkeypatch):
    sought, kept, search = [], [], gc.get_referrers
    monkeypatch.setattr(gc, "get_referrers", lambda *held: sought.extend(held) or search(*held))
    with open_file(bucket, "a", "w"):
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
        writer = open_file(*old)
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
        return open_file(bucket, "native")

    compressed = fsspec.filesystem("kh").open(f"{bucket}/codec", "wb", compression="gzip")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(block, open_file(bucket, "block")).result()
        pool.submit(block, compressed).result()
        pool.submit(open_file(bucket, "commit").commit).result()
        pool.submit(lambda: open_file(bucket, "own").close()).result()
    natively(natively(open_output_stream).close)
    assert [it.name for it in client.list(bucket)] == ["block", "codec", "commit", "native", "own"]


def test_a_tasks_exception_does_not_abort_a_writer_that_its_thread_has_opened(client, bucket):
    def job(is_open, is_handling):
        with open_file(bucket, "job"):
            is_open.set()
            is_handling.wait()

    async def main():
        open_file(bucket, "own").close()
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
        stack.enter_context(open_file(bucket, "excused", "w"))
        stack.enter_context(contextlib.suppress(ZeroDivisionError))
        stack.enter_context(encoder())
    with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
        stack.callback(lambda: open_file(bucket, "report").close())
        stack.enter_context(encoder())
    assert [it.name for it in client.list(bucket)] == ["excused", "report"]


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_p2_c_ctrl_c_at_any_point_of_a_wrappers_close_saves_all_or_nothing(
    client, bucket, monkeypatch
):
    """A signal's handler can raise on entering any Python function, and between its lines."""
    # Finalizers' errors are ignored by a native hook, since pytest's own could be interrupted too.
    monkeypatch.setattr(sys, "unraisablehook", id)

    def interrupt(frame, event, _):
        # These two change nothing, and run a line for each caller. Such a line is tried only once.
        place = frame.f_code, frame.f_lineno, event
        if place in seen:
            return interrupt
        if frame.f_globals["__name__"] in ("keelhaul._stack", "keelhaul._vetoes"):
            seen.add(place)
        if next(steps) == point:
            raise KeyboardInterrupt
        return interrupt

    # Each has a frame of its own. What earlier interrupts leave behind would give a shared one more
    # steps at each round, and the rounds might never end.
    def closes():
        file = open_file(bucket, str(point), "w")
        file.write("head")
        file.flush()
        file.write("tail")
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
        steps, seen = itertools.count(), set()
        # A finalizer may have swallowed the interrupt, and then there are more points to try.
        if closes() and next(steps) <= point:
            break
    assert point > 10 and {it.info.size for it in client.list(bucket)} == {8}


def test_ctrl_c_in_a_close_does_not_end_the_main_thread(client, bucket):
    def interrupt(frame, *_):
        if frame.f_globals is vars(threading) and next(steps) == point:
            raise KeyboardInterrupt
        return interrupt

    for point in range(30):
        writer, steps = open_file(bucket, "a"), itertools.count()
        with writer, contextlib.suppress(KeyboardInterrupt):
            sys.settrace(interrupt)
            try:
                writer.close()
            finally:
                sys.settrace(None)
    assert threading.main_thread().is_alive()


def test_a_handler_can_still_save(client, bucket):
    earlier = open_file(bucket, "earlier")
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        earlier.commit()
        open_file(bucket, "report").close()
    assert [it.name for it in client.list(bucket)] == ["earlier", "report"]


@pytest.mark.parametrize("layer", ["", "simplecache::"])
def test_p2_c_ctrl_c_at_any_point_of_fsspecs_own_close_saves_all_or_nothing(client, bucket, layer):
    def interrupt(frame, *_):
        if frame.f_code.co_filename == fsspec.core.__file__ and next(steps) == point:
            raise KeyboardInterrupt
        return interrupt

    for point in itertools.count():
        steps, opened = itertools.count(), fsspec.open(f"{layer}kh://{bucket}/{point}", "w")
        with contextlib.suppress(KeyboardInterrupt):
            try:
                with opened as file:
                    file.write("head")
                    file.flush()
                    file.write("tail")
                    sys.settrace(interrupt)
            finally:
                sys.settrace(None)
        if next(steps) <= point:
            break
        with contextlib.suppress(BaseException):
            opened.fobjects[0].discard()
    assert point > 5 and {it.info.size for it in client.list(bucket)} == {8}


def test_p2_c_an_exception_that_native_code_raises_and_hides_saves_nothing(old):
    with pytest.raises(RuntimeError, match="with fs.open"):
        fail_unseen(open_file(*old))
    with pytest.raises(ValueError), open_file(*old) as file:
        fail_unseen(file)
    opened = fsspec.open("kh://{}/{}".format(*old), "wb")
    with pytest.raises(RuntimeError, match="with fs.open"), opened as file:
        fail_unseen(file)


@pytest.mark.parametrize(
    "wrap", [lambda it: io.TextIOWrapper(io.BufferedWriter(it)), io.BufferedWriter]
)
def test_a_wrappers_close_leaves_the_saving_to_a_block(client, old, wrap):
    bucket = old[0]
    for block in [contextlib.nullcontext(), fsspec.filesystem("kh").transaction]:
        with pytest.raises(RuntimeError, match="with fs.open"), block:
            wrap(open_file(*old)).close()
    by_url = fsspec.open("kh://{}/{}".format(*old), "wb")
    with pytest.raises(RuntimeError, match="with fs.open"), by_url as file:
        wrap(file).close()
    with pytest.raises(RuntimeError, match="with fs.open"):
        wrap(open_file(*old).__enter__()).close()
    with open_file(bucket, "own") as file, contextlib.ExitStack() as stack:
        wrap(file).close()
        wrap(stack.enter_context(open_file(bucket, "stacked"))).close()
    assert [it.name for it in client.list(bucket)] == ["old", "own", "stacked"]


def test_a_close_that_can_hide_no_failure_saves(client, bucket):
    class Export:
        def __init__(self):
            self.file = open_file(bucket, "method")

        def close(self):
            self.file.close()

    class Report(io.StringIO):
        def close(self):
            open_file(bucket, "report").close()
            super().close()

    Export().close()
    Report().close()
    with io.TextIOWrapper(open_file(bucket, "text")) as text:
        text.write("whole")
    assert [it.info.size for it in client.list(bucket)] == [0, 0, 5]
