package keelhaul_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
)

// BenchmarkBulk moves one large object with this client and with the command line, in turns, and
// reports each one's range in MB/s and the median of their ratios. Like the command line, this
// client connects anew each time. The README has the command.
func BenchmarkBulk(b *testing.B) {
	const size = 128 * mib // each turn of an upload leaves six times this on disk until the run ends
	s, path := newStore(b), filepath.Join(b.TempDir(), "file")
	must(0, os.WriteFile(path, random(size), 0o600))
	url := "kh://" + s.bucket + "/a"
	upload := func(source func(io.Reader) io.Reader) func() {
		return func() {
			file := must(os.Open(path))
			defer file.Close()
			must(s.with().Put(b.Context(), s.bucket, "a", source(file), nil))
		}
	}
	cli := func(args ...string) func() {
		return func() {
			command, file := exec.Command(testcluster.Binary(), args...), must(os.Open(path))
			defer file.Close()
			if command.Stdin = file; slices.Contains(args, "-") {
				command.Stdin = pipe(file)
			}
			must(0, command.Run())
		}
	}
	download := func() { must(io.Copy(io.Discard, must(s.with().Get(b.Context(), s.bucket, "a", nil)))) }
	upload(pipe)()
	for _, c := range []struct {
		name         string
		ours, theirs func()
	}{
		{"download", download, cli("cat", url)},
		{"upload-file", upload(sources["seekable"]), cli("cp", path, url)},
		{"upload-pipe", upload(pipe), cli("cp", "-", url)},
	} {
		b.Run(c.name, func(b *testing.B) {
			speed := func(transfer func()) float64 {
				start := time.Now()
				transfer()
				return size / 1e6 / time.Since(start).Seconds()
			}
			var ours, theirs, ratios []float64
			for b.Loop() {
				goSpeed, rustSpeed := speed(c.ours), speed(c.theirs)
				ours, theirs, ratios = append(ours, goSpeed), append(theirs, rustSpeed), append(ratios, goSpeed/rustSpeed)
			}
			slices.Sort(ratios)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(slices.Min(ours), "go-min")
			b.ReportMetric(slices.Max(ours), "go-max")
			b.ReportMetric(slices.Min(theirs), "rust-min")
			b.ReportMetric(slices.Max(theirs), "rust-max")
			b.ReportMetric(ratios[len(ratios)/2], "go/rust")
		})
	}
}
