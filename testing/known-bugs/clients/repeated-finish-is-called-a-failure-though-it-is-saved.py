"""Python, Rust and Go: the repeat of a `finish` whose outcome was unknown "fails for certain", though it is saved.

Promises 33, 34, 391, 394 and 401: `finish` is safe to repeat, and a repeat turns an unknown outcome
into success or a definite failure, truthfully. "A write that raises this had no effect and never will."

The link is cut just after the completion has reached the gateway, so the first `finish` ends as unknown.
The job repeats it, as the READMEs say, while the link is still down.

Right: the repeat ends as unknown too, as a repeated put with a key does.
Control: the link is back before the repeat, which then gets the first result.
"""

import contextlib
import socket
import subprocess
import threading
import time

import scene

scene.use_python_sdk()
import keelhaul

SOURCE = r"""
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	_ "github.com/keelhaul/keelhaul/sdk/go/khblob"
)

func main() {
	client, err := keelhaul.Open(os.Args[1])
	if err != nil {
		panic(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		switch _, err := client.Multipart("b", "go", lines.Text()).Finish(context.Background(), 1, nil); {
		case err == nil:
			fmt.Println("saved")
		case errors.Is(err, keelhaul.ErrOutcomeUnknown):
			fmt.Println("unknown")
		default:
			fmt.Println("failed:", errors.Is(err, keelhaul.ErrFailed), err)
		}
	}
}
"""


class Link:
    """A relay that goes down, in place of passing on the gateway's bytes, once `is_time()` holds."""

    def __init__(self, target, is_time):
        host, port = target.rsplit(":", 1)
        self.target, self.is_time, self.is_down, self.open = (host, int(port)), is_time, False, []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while near := self.listener.accept()[0]:
            if self.is_down:
                near.close()
                continue
            far = socket.create_connection(self.target)
            self.open += [near, far]
            for ends in (near, far, False), (far, near, True):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, is_answer):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_answer and self.is_time():
                    self.is_down = True
                    break
                sink.sendall(data)
        for it in self.open if self.is_down else (source, sink):
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)

    def mend(self):
        self.is_time, self.is_down = lambda: False, False


def in_python(cluster, config, upload_id):
    client = keelhaul.Client(config)

    def finish():
        try:
            return client.upload("b", "python", upload_id).finish(parts=1) and "saved"
        except keelhaul.OutcomeUnknown:
            return "unknown"
        except keelhaul.Error as error:
            return f"failed: {type(error).__name__}"

    return finish


def in_go(cluster, config, upload_id):
    pipe = subprocess.PIPE
    program = subprocess.Popen([cluster.prepared, config], stdin=pipe, stdout=pipe, text=True)

    def finish():
        print(upload_id, file=program.stdin, flush=True)
        return program.stdout.readline().strip()

    return finish


def scenario(cluster):
    direct, bugs = keelhaul.Client(), []
    for name, start in ("python", in_python), ("go", in_go):
        direct.put("b", name, b"old")
        upload = direct.begin_upload("b", name)
        upload.put(1, b"the new film")
        link = Link(cluster.addresses()[0], lambda name=name: direct.get("b", name) != b"old")
        config = cluster.variant(name, gateways=[link.address], discover=False, timeout="4s")
        finish = start(cluster, config, upload.id)
        first = finish()
        scene.need(first == "unknown", f"the first finish gave {first}")
        if scene.CONTROL:
            link.mend(), time.sleep(5)
        second, stored = finish(), direct.get("b", name)
        print(f"{name}: first {first}; repeat {second}; the object is {stored}")
        if second.startswith("failed") and stored != b"old":
            bugs.append(name)
    return (
        bugs
        and f"in {' and '.join(bugs)}, a finish that is saved was reported as a definite failure"
    )


scene.main(scenario, prepare=lambda work: scene.build_go(work, SOURCE))
