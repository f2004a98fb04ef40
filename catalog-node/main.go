// Command keelhaul-catalog runs one member of one catalog shard: an embedded
// etcd, behind a guard that keeps an old or empty disk from undoing writes.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"keelhaul/catalog-node/internal/config"
	"keelhaul/catalog-node/internal/datadir"
	"keelhaul/catalog-node/internal/member"
	"keelhaul/catalog-node/internal/trust"
)

// A second thread keeps heartbeats and reads from queueing behind a long apply.
// Further ones raise the peak, but cost more CPU for each operation; the figures
// are in journal/catalog-node-tuning.md.
const defaultThreads = 2

func main() {
	path := flag.String("config", "", "the member's TOML `file`")
	create := flag.Bool("create", false, "format data_dir for a shard that has never run, and exit")
	check := flag.Bool("check", false, "check the config and the keys that it names, and exit")
	flag.Parse()
	if *path == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := run(*path, *create, *check); err != nil {
		fmt.Fprintln(os.Stderr, "keelhaul-catalog:", err)
		os.Exit(1)
	}
}

func run(path string, create, check bool) error {
	cfg, err := config.Load(path)
	if err != nil {
		return err
	}
	if check {
		_, err := trust.Load(cfg)
		return err
	}
	if create {
		return datadir.Create(cfg.DataDir, member.Owner(cfg))
	}

	var logs slog.Handler = slog.NewTextHandler(os.Stderr, nil)
	if os.Getenv("KEELHAUL_LOG_FORMAT") == "json" {
		logs = slog.NewJSONHandler(os.Stderr, nil)
	}
	slog.SetDefault(slog.New(logs).With("member", cfg.Name))
	runtime.GOMAXPROCS(cmp.Or(cfg.Threads, min(defaultThreads, runtime.GOMAXPROCS(0))))
	// etcd's dialer would send the shard's own traffic through a web proxy.
	os.Unsetenv("HTTPS_PROXY")
	os.Unsetenv("https_proxy")

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	err = member.Run(ctx, cfg)
	switch {
	case ctx.Err() != nil:
		return nil
	case errors.Is(err, member.ErrStartAgain):
		return startAgain()
	default:
		return err
	}
}

// startAgain replaces this process with a fresh one that has the same id.
func startAgain() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
