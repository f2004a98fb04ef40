"""Go's `Finish(1)` succeeds though part 2 is confirmed before its commit, and drops that part.

Promises 427 and 401. Right: never both. In the control, the part has its answer before `Finish` is called.
"""

import os
import shutil
import subprocess

from scene import CONTROL, ROOT, main, need

SOURCE = r"""
package main

import (
	"context"
	"fmt"
	"math/rand"
	"os"
	"strings"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func must[T any](it T, err error) T {
	if err != nil {
		panic(err)
	}
	return it
}

func main() {
	ctx, client, both := context.Background(), must(keelhaul.Open("")), 0
	for range 100 {
		upload := must(client.CreateMultipart(ctx, "media", "film.ts", nil))
		began := time.Now()
		must(upload.PutPart(ctx, 1, strings.NewReader("one"), nil))
		usual, done := time.Since(began), make(chan struct{})
		var failure error
		go func() { _, failure = upload.PutPart(ctx, 2, strings.NewReader("two"), nil); close(done) }()
		if len(os.Args) > 1 {
			<-done
		}
		time.Sleep(time.Duration(rand.Float64() * float64(usual)))
		info, err := upload.Finish(ctx, 1, nil)
		if <-done; err == nil && failure == nil && info.Size == 3 {
			both++
		}
	}
	fmt.Println(both)
}
"""


def scene(farm):
    (home := farm.root / "go").mkdir()
    sdk, module = ROOT / "sdk/go", "github.com/keelhaul/keelhaul/sdk/go"
    kept = [it for it in (sdk / "go.mod").read_text().splitlines() if not it.startswith("module ")]
    (home / "go.mod").write_text(
        "\n".join(
            ["module scene", *kept, f"require {module} v0.0.0", f"replace {module} => {sdk}\n"]
        )
    )
    shutil.copy(sdk / "go.sum", home)
    (home / "main.go").write_text(SOURCE)
    need(
        not subprocess.run(["go", "build", "-p", "2", "-o", "program", "."], cwd=home).returncode,
        "go build failed",
    )
    farm.up("--storage=3")
    env = os.environ | {"KEELHAUL_CONFIG": str(farm.dir / "client.toml")}
    both = int(
        subprocess.check_output([home / "program", *["control"] * CONTROL], env=env, timeout=120)
    )
    return (
        both > 0,
        f"in {both} of 100 rounds, part 2 was confirmed and Finish(1) made an object without it",
    )


main(scene)
