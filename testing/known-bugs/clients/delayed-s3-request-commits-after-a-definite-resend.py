"""An S3 put that was told for certain that its bucket is missing takes effect later.

The first request is held up before a front has read it. Its resend, with the same key, gets
`NoSuchBucket`. The bucket is then made, and the first request arrives. It has a twin that is sent
only then, with the same bytes, and must succeed.
"""

import json
import subprocess
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import scene


def put(url, through=None):
    """Gives the status. The host that was signed stays the same through a relay."""
    request = urllib.request.Request(url, b"1", {"Idempotency-Key": "k"}, method="PUT")
    if through:
        request.add_header("Host", request.host)
        request.host = through.address
    try:
        return urllib.request.urlopen(request, timeout=60).status
    except urllib.error.HTTPError as error:
        return error.code


def status_after_a_refusal(endpoint, bucket, is_earlier):
    url = scene.must("presign", f"kh://{bucket}/a", "--method=PUT", f"--endpoint={endpoint}")
    url, relay = url.strip(), scene.Relay(endpoint.removeprefix("http://"))
    relay.flowing.clear()
    with ThreadPoolExecutor() as pool:
        try:
            earlier = pool.submit(put, url, relay) if is_earlier else None
            time.sleep(0.3)
            scene.need(put(url) == 404, "the resend did not fail for certain")
            scene.must("mb", f"kh://{bucket}")
        finally:
            relay.flowing.set()
        return earlier.result() if earlier else put(url, relay)


def scenario(_cluster):
    command = [scene.KEELHAUL, "s3", "--listen=127.0.0.1:0", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as front:
        try:
            endpoint = json.loads(front.stdout.readline())["endpoint"]
            if (status := status_after_a_refusal(endpoint, "new", is_earlier=False)) != 200:
                return f"a key does not work once its bucket has been made: {status}"
            if status_after_a_refusal(endpoint, "delayed", is_earlier=True) == 200:
                return "the resend failed for certain, and the write took effect later"
        finally:
            front.kill()


scene.main(scenario)
