"""Go: a `Put` whose source is a Keelhaul `Reader` that has failed gives an error that matches both `ErrOutcomeUnknown`
and `ErrFailed`. Here its key is saved, so a caller that tests `ErrFailed` is told a lie. Promises 391, 33.

Right: it matches only `ErrOutcomeUnknown`, or gives the key's result. Control: the source fails with a plain error.
"""

import subprocess

import scene

GO = """package main
import ("context"; "errors"; "fmt"; "io"; "os"; "testing/iotest"; kh "github.com/keelhaul/keelhaul/sdk/go")
func must[T any](it T, err error) T { if err != nil { panic(err) }; return it }
func main() {
	ctx, client := context.Background(), must(kh.Open(""))
	options := &kh.PutOptions{Key: kh.Key{ID: "job-17"}}
	must(client.PutBytes(ctx, "b", "source", make([]byte, 8<<20), nil))
	must(client.Put(ctx, "b", "copy", must(client.Get(ctx, "b", "source", nil)), options))
	reading, cancel := context.WithCancel(ctx)
	var source io.Reader = must(client.Get(reading, "b", "source", nil))
	cancel()
	if os.Args[1] == "True" { source = iotest.ErrReader(errors.New("broken")) }
	_, err := client.Put(ctx, "b", "copy", source, options)
	fmt.Printf("failed=%v unknown=%v: %v", errors.Is(err, kh.ErrFailed), errors.Is(err, kh.ErrOutcomeUnknown), err)
}
"""


def scenario(cluster):
    said = subprocess.check_output([cluster.prepared, str(scene.CONTROL)], text=True, timeout=120)
    return said.startswith("failed=true") and said


scene.main(scenario, prepare=lambda work: scene.build_go(work, GO))
