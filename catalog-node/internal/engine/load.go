package engine

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"keelhaul/catalog-node/internal/config"
)

// IsDamage reports whether an error from Load may be the fault of the files,
// and not of the machine.
func IsDamage(err error) bool {
	machine := []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EMFILE, syscall.ENOMEM, os.ErrPermission}
	return !slices.ContainsFunc(machine, func(cause error) bool { return errors.Is(err, cause) })
}

// newServer is etcdserver.NewServer, except that it returns the errors over
// which etcd would panic or exit, on whichever goroutine they arise, and that
// it verifies the rows. Damage that is found later goes to the hook's channel.
func newServer(cfg *config.Config, hook *fatalHook) (*etcdserver.EtcdServer, error) {
	loaded := make(chan *etcdserver.EtcdServer, 1)
	go func() {
		debug.SetPanicOnFault(true) // A truncated database is a fault on its memory map.
		defer func() {
			if reason := recover(); reason != nil {
				hook.failures <- fmt.Errorf("%v", reason)
			}
		}()
		if err := checkDatabases(cfg.DataDir); err != nil {
			hook.failures <- err
		} else if server, err := etcdserver.NewServer(settings(cfg, newLogger(cfg.Verbose, hook))); err != nil {
			hook.failures <- err
		} else {
			checkPlace(server, hook)
			checkRows(server, hook)
			loaded <- server
		}
	}()
	select {
	case err := <-hook.failures:
		return nil, err
	case server := <-loaded:
		hook.loaded.Store(true)
		return server, nil
	}
}

func checkRows(server *etcdserver.EtcdServer, hook *fatalHook) {
	inside := internalsOf(server)
	store := &checkedStore{WatchableKV: server.KV(), damaged: hook.halt}
	store.adopt(server.Backend())
	*inside.store = store
	*inside.applier = server.NewUberApplier()
}

// unreadableRow has what etcd says when its index names a row that it cannot read.
var unreadableRow = []string{"range failed to find revision pair", "failed to unmarshal mvccpb.KeyValue"}

// fatalHook is told of etcd's fatal errors, after they have been logged.
type fatalHook struct {
	failures chan error
	loaded   atomic.Bool
}

func (h *fatalHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	if h.loaded.Load() && !slices.Contains(unreadableRow, entry.Message) {
		os.Exit(1) // With no unwinding: after a failed sync nothing more may be written.
	}
	err := errors.New(entry.Message)
	for _, field := range fields {
		if cause, ok := field.Interface.(error); ok {
			err = fmt.Errorf("%w: %w", err, cause)
		}
	}
	h.halt(err)
}

// halt reports a failure, and never lets its caller go on.
func (h *fatalHook) halt(err error) {
	h.failures <- err
	select {}
}

// newLogger passes on etcd's errors. Its warnings repeat many times a second
// while a peer is down, and the member reports such things once, itself.
func newLogger(verbose bool, hook *fatalHook) *zap.Logger {
	level := zapcore.ErrorLevel
	if verbose {
		level = zapcore.InfoLevel
	}
	encoder := zapcore.NewConsoleEncoder(zap.NewDevelopmentEncoderConfig())
	core := zapcore.NewCore(encoder, zapcore.Lock(os.Stderr), level)
	sampled := zapcore.NewSamplerWithOptions(core, 10*time.Second, 5, 0)
	return zap.New(sampled, zap.WithFatalHook(hook), zap.WithPanicHook(hook)).Named("etcd")
}
