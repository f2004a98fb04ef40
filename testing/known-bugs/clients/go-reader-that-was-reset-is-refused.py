"""Go: a retry with a reader that was `Reset` to the whole body, as pooled ones are, gets ErrSourceSpent for good.

Right: the second put saves the whole body. Control: a new bufio.Reader for it.
"""

import subprocess

import scene

SOURCE = r"""
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing/iotest"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
	_ "github.com/keelhaul/keelhaul/sdk/go/khblob"
)

func main() {
	client, err := keelhaul.Open(os.Args[1])
	if err != nil {
		panic(err)
	}
	body := bufio.NewReader(io.MultiReader(strings.NewReader("wh"), iotest.ErrReader(io.ErrUnexpectedEOF)))
	if _, err = client.Put(context.Background(), "b", "o", body, nil); err == nil {
		panic("the first put succeeded")
	}
	body.Reset(strings.NewReader("whole"))
	if os.Args[2] == "True" {
		body = bufio.NewReader(strings.NewReader("whole"))
	}
	_, err = client.Put(context.Background(), "b", "o", body, nil)
	fmt.Print(err)
}
"""


def scenario(cluster):
    said = subprocess.check_output(
        [cluster.prepared, cluster.config, str(scene.CONTROL)], text=True, timeout=90
    )
    return said != "<nil>" and said


scene.main(scenario, prepare=lambda work: scene.build_go(work, SOURCE))
