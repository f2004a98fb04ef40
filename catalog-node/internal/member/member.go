// Package member is the life of one catalog member: load the disk, hear from
// both others, catch up, serve, and hand over.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"keelhaul/catalog-node/internal/clients"
	"keelhaul/catalog-node/internal/config"
	"keelhaul/catalog-node/internal/datadir"
	"keelhaul/catalog-node/internal/engine"
	"keelhaul/catalog-node/internal/peers"
	"keelhaul/catalog-node/internal/rejoin"
	"keelhaul/catalog-node/internal/trust"
)

const (
	drainTimeout = 500 * time.Millisecond
	stopTimeout  = 2 * time.Second
)

// ErrStartAgain asks for a new process. A failed load leaves etcd's open files,
// locks and goroutines behind, and nothing less is rid of them.
var ErrStartAgain = errors.New("the member must start again")

type member struct {
	cfg   *config.Config
	dir   *datadir.Dir
	peers *peers.Peers

	// What the other goroutines see of the member's progress, in this order.
	lost    atomic.Bool
	damaged atomic.Bool
	engine  atomic.Pointer[engine.Engine]
	gate    atomic.Pointer[rejoin.Gate]
	serving atomic.Bool

	waiting waiting
}

// Owner returns the owner of the member's data folder.
func Owner(cfg *config.Config) datadir.Owner {
	owner := datadir.Owner{Cluster: cfg.Cluster, Shard: cfg.Shard, Name: cfg.Name}
	for _, member := range cfg.Members {
		owner.Members = append(owner.Members, member.Name)
	}
	slices.Sort(owner.Members)
	return owner
}

// Run runs the member until ctx ends or it fails. The process must end with it.
func Run(ctx context.Context, cfg *config.Config) error {
	tls, err := trust.Load(cfg)
	if err != nil {
		return err
	}
	dir, err := datadir.Open(cfg.DataDir, Owner(cfg))
	if err != nil {
		return err
	}
	ports, err := listen(cfg)
	if err != nil {
		return err
	}
	m := &member{cfg: cfg, dir: dir, peers: peers.New(cfg, tls)}
	m.lost.Store(dir.State().Lost())
	m.waiting.because("loading the data folder")
	slog.Info("starting", "shard", cfg.Shard, "disk", dir.State())

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	held := holdClients(ports.client)
	go tls.Follow(ctx)
	go func() { fail(m.serveStatus(ports.metrics)) }()
	go func() { fail(m.peers.Serve(ports.peer, tls.PeerPort(), m.testify, m.syncTime)) }()

	if crash := dir.TakeCrash(); crash != nil {
		return m.discardDamaged(ctx, crash)
	}
	stopBlaming := dir.BlameCrashes()
	etcd, err := m.load(ctx)
	if err != nil {
		return err
	}
	defer etcd.Stop(stopTimeout)
	go func() {
		select {
		case <-etcd.Stopped():
			fail(errors.New("etcd has stopped"))
		case damage := <-etcd.Damage():
			// The next load finds it again, and sets the files aside.
			slog.Error("the database is damaged", "error", damage)
			fail(ErrStartAgain)
		}
	}()
	if err := m.rejoin(ctx, etcd); err != nil {
		return err
	}

	stopBlaming()

	server := clients.NewPort(etcd, m.peers.Runs, tls.ClientPort())
	listener := held.release()
	go func() { fail(server.Serve(listener)) }()
	go etcd.Upkeep(ctx)
	go etcd.Scrub(ctx)
	go m.yieldWhenSlow(ctx, etcd)
	m.serving.Store(true)
	slog.Info("serving", "address", cfg.ClientListen, "leader", etcd.Leader())
	notifySystemd("READY=1\nSTATUS=serving")

	<-ctx.Done()
	m.waiting.because("stopping")
	m.serving.Store(false)
	notifySystemd("STOPPING=1")
	etcd.HandOver()
	drain(server.Stop)
	return context.Cause(ctx)
}

// drain gives requests in flight a moment. Watches would never end by themselves.
func drain(gracefulStop func()) {
	drained := make(chan struct{})
	go func() {
		gracefulStop()
		close(drained)
	}()
	select {
	case <-drained:
	case <-time.After(drainTimeout):
	}
}

type ports struct{ client, peer, metrics net.Listener }

func listen(cfg *config.Config) (p ports, err error) {
	if p.client, err = net.Listen("tcp", cfg.ClientListen); err != nil {
		return p, fmt.Errorf("client_listen: %w", err)
	}
	if p.peer, err = net.Listen("tcp", cfg.PeerListen); err != nil {
		return p, fmt.Errorf("peer_listen: %w", err)
	}
	if p.metrics, err = net.Listen("tcp", cfg.MetricsListen); err != nil {
		return p, fmt.Errorf("metrics_listen: %w", err)
	}
	return p, nil
}

// heldListener hangs up on clients, so that they try another member at once.
type heldListener struct {
	listener *net.TCPListener
	released atomic.Bool
	done     chan struct{}
}

func holdClients(listener net.Listener) *heldListener {
	held := &heldListener{listener: listener.(*net.TCPListener), done: make(chan struct{})}
	go func() {
		defer close(held.done)
		for !held.released.Load() {
			if conn, err := listener.Accept(); err == nil {
				conn.Close()
			} else {
				time.Sleep(time.Millisecond)
			}
		}
	}()
	return held
}

func (h *heldListener) release() net.Listener {
	h.released.Store(true)
	_ = h.listener.SetDeadline(time.Now())
	<-h.done
	_ = h.listener.SetDeadline(time.Time{})
	return h.listener
}
