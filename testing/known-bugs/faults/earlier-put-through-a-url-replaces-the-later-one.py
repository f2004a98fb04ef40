"""Of two PUTs through one URL and one front, the earlier commits last, and replaces the later one, which had got 200.

Promises 114, 27 and 1. One gateway is paused, and the others are down for longer than its timeout (10 s here).
The first PUTs get 503. The links mend, the last playlists are saved and read back, and then the gateway wakes.
Right: the last playlists stay. With --control that gateway is killed, and not woken.
"""

import http.client
import signal
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import scene


def play():
    with scene.cluster(without=("s3-1",)) as farm, ThreadPoolExecutor(24) as pool:
        front, (sleeper, *others) = farm.nodes["s3-0"], farm.all("gateway")
        options = ["--prefix", "--method=GET,PUT", f"--endpoint=http://{front.address}"]
        path = urllib.parse.urlsplit(
            scene.shell(*farm.command("presign", "kh://media/", *options)).strip()
        ).path

        def each(method, data=None):
            def one(number):
                link = http.client.HTTPConnection(front.address, timeout=90)
                link.request(method, f"{path}{number}.m3u8", data and chunks(data))
                answer = link.getresponse()
                return answer.read() if method == "GET" else answer.status

            return list(pool.map(one, range(24)))

        def chunks(data):
            yield data
            time.sleep(1)

        def strike():
            sleeper.signal(signal.SIGSTOP)
            for gateway in others:
                gateway.kill()
            farm.mend()

        each("PUT", b"first")
        time.sleep(2)
        threading.Timer(0.6, farm.cut, (farm.all("storage"), farm.all("gateway"), False)).start()
        threading.Timer(1.25, strike).start()
        early = set(each("PUT", b"early"))
        for gateway in others:
            gateway.start()
        time.sleep(2)
        assert set(each("PUT", b"last")) == {200}
        assert set(each("GET")) == {b"last"}
        sleeper.signal(signal.SIGKILL if scene.IS_CONTROL else signal.SIGCONT)
        time.sleep(5)
        stale = each("GET").count(b"early")
    return (
        stale,
        f"the early PUTs got {early}, and the last ones 200; {stale} of 24 names have gone back to the early one",
    )


scene.main(play)
