"""Bodies as files, and every way in which an upload can be cut short."""

import asyncio
import contextlib
import gzip
import io
import itertools
import mmap
import pickle
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import keelhaul
import numpy as np
import pytest
from conftest import MIB, TIMEOUT_S, fail_unseen, noise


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


@pytest.mark.parametrize("wrap", [lambda it: it, io.TextIOWrapper, io.BufferedWriter])
def test_p2_c_a_close_with_no_block_of_the_writers_own_raises(client, old, wrap):
    with pytest.raises(RuntimeError, match="commit"):
        wrap(client.writer(*old)).close()


def test_p2_c_an_exception_that_native_code_hides_saves_nothing(client, old):
    with pytest.raises(RuntimeError, match="commit"):
        fail_unseen(client.writer(*old))
    with pytest.raises(ValueError), client.writer(*old) as writer:
        fail_unseen(writer)


def test_a_close_in_the_writers_block_leaves_the_saving_to_that(client, bucket):
    with client.writer(bucket, "a") as writer, ThreadPoolExecutor(1) as pool:
        text = io.TextIOWrapper(writer)
        text.write("whole")
        pool.submit(text.close).result()
        assert writer.closed and not list(client.list(bucket))
    assert client.get(bucket, "a") == b"whole"
    writer.close()


def test_p2_c_a_block_that_has_lost_bytes_does_not_end_in_silence(client, old):
    caught = contextlib.suppress(ZeroDivisionError)
    with (
        pytest.raises(ZeroDivisionError),
        client.writer(*old) as writer,
        caught,
        io.TextIOWrapper(writer),
    ):
        raise ZeroDivisionError
    warned = pytest.warns(RuntimeWarning, match="aborted")
    with pytest.raises(RuntimeError, match="dropped"), client.writer(*old) as writer, warned:
        io.TextIOWrapper(writer).write("held back")
    with client.writer(*old) as writer:
        writer.abort()


def test_p2_c_a_stack_that_is_closed_by_hand_is_no_clean_end(client, old):
    stack = contextlib.ExitStack()
    stack.enter_context(client.writer(*old))
    with pytest.raises(ZeroDivisionError), contextlib.closing(stack):
        raise ZeroDivisionError
    stack.enter_context(client.writer(*old))
    earlier = signal.signal(signal.SIGUSR1, lambda *_: stack.close())
    with pytest.raises(RuntimeError, match="signal's handler"):
        signal.raise_signal(signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, earlier)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_p2_c_ctrl_c_at_any_point_of_a_blocks_end_saves_all_or_nothing(client, bucket, monkeypatch):
    monkeypatch.setattr(sys, "unraisablehook", id)

    def interrupt(frame, event, _):
        if (place := (frame.f_code, frame.f_lineno, event)) not in seen:
            seen.add(place)
            if next(steps) == point:
                raise KeyboardInterrupt
        return interrupt

    def job():
        with client.writer(bucket, str(point)) as writer, io.TextIOWrapper(writer) as file:
            file.write("head")
            file.flush()
            file.write("tail")
            sys.settrace(interrupt)

    for point in itertools.count():
        steps, seen = itertools.count(), set()
        with contextlib.suppress(KeyboardInterrupt):
            try:
                job()
            finally:
                sys.settrace(None)
        if next(steps) <= point:
            break
    assert point > 10 and {it.info.size for it in client.list(bucket)} == {8}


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


@pytest.mark.parametrize("has_unwound", [False, True])
def test_a_cancelled_read_loses_nothing(bucket, has_unwound):
    body = noise(4 * MIB)

    async def main():
        client = keelhaul.AsyncClient()
        async with client.writer(bucket, "a") as writer:
            await writer.write(body)
        async with client.reader(bucket, "a") as reader:
            task = asyncio.create_task(reader.read())
            # It polls its call in its second step, and the bytes then come while the loop is held.
            await asyncio.sleep(0)
            await asyncio.sleep(0)
            time.sleep(0.05)  # noqa: ASYNC251
            assert task.cancel()
            if has_unwound:
                await asyncio.wait([task])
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


def test_an_mmap_is_put_whole_wherever_its_position_is(client, bucket):
    frame = mmap.mmap(-1, 4)
    frame.write(b"full")
    assert (
        client.put(bucket, "a", frame).size
        == client.begin_upload(bucket, "b").put(1, frame).size
        == 4
    )


def test_threads_share_a_writer(client, bucket):
    def pause(frame, *_):
        frame.f_trace_opcodes = True
        time.sleep(0.0001)
        return pause

    def work(mine):
        sys.settrace(pause)
        for record in mine:
            writer.write(record)

    records = [b"%030000d\n" % it for it in range(400)]
    with client.writer(bucket, "a") as writer, ThreadPoolExecutor(4) as pool:
        list(pool.map(work, [records[it::4] for it in range(4)]))
    assert sorted(int(it[-9:]) for it in client.get(bucket, "a").split()) == list(range(400))


def test_a_write_that_races_with_a_commit_is_saved_or_refused(client, bucket):
    async def main():
        writer = keelhaul.AsyncClient().writer(bucket, "a")
        return await asyncio.gather(writer.commit(), writer.write(b"late"), return_exceptions=True)

    written, late = asyncio.run(main())
    assert written.size == 0 and isinstance(late, ValueError)


@pytest.mark.parametrize("run", [lambda it: it, asyncio.shield])
@pytest.mark.parametrize("error", [ZeroDivisionError, asyncio.CancelledError])
def test_p2_c_an_async_stack_that_is_closed_by_hand_is_no_clean_end(old, error, run):
    async def main():
        stack = contextlib.AsyncExitStack()
        try:
            await stack.enter_async_context(keelhaul.AsyncClient().writer(*old))
            raise error
        finally:
            await run(stack.aclose())

    with pytest.raises((error, RuntimeError)):
        asyncio.run(main())


def test_p2_c_lines_that_fail_abort_their_upload(client, old):
    with (
        pytest.raises(ZeroDivisionError),
        client.writer(*old) as writer,
        contextlib.suppress(ZeroDivisionError),
    ):
        writer.writelines(bytes(1 // it) for it in [1, 0])


def test_an_async_writer_saves_within_an_outer_handler(client, bucket):
    async def report(client):
        with contextlib.suppress(keelhaul.NotFound):
            await asyncio.create_task(client.head(bucket, "a"))
        async with client.writer(bucket, "a") as writer:
            await writer.write(bytes(MIB))

    async def main():
        try:
            raise ZeroDivisionError
        except ZeroDivisionError:
            await report(keelhaul.AsyncClient())

    asyncio.run(main())
    assert client.head(bucket, "a").size == MIB


def test_a_pickle_of_a_buffer_in_fortrans_order_has_its_own_bytes(client, bucket):
    buffer = pickle.PickleBuffer(np.arange(100_000).reshape(100, 1000).T)
    with client.writer(bucket, "a") as writer:
        pickle.dump(buffer, writer, protocol=5)
    is_same = client.get(bucket, "a") == pickle.dumps(buffer, protocol=5)
    assert is_same
