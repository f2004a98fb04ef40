package peers

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"keelhaul/catalog-node/internal/engine"
	"keelhaul/catalog-node/internal/rejoin"
	"keelhaul/catalog-node/internal/socket"
	"keelhaul/catalog-node/internal/trust"
)

// A Raft stream to a machine that has vanished must fail, not block its writer.
const writeTimeout = 5 * time.Second

// Witness gives this member's testimony.
type Witness func(context.Context) (rejoin.Testimony, error)

// SyncTime says how long this member takes to save an entry.
type SyncTime func() (time.Duration, error)

// Serve answers on the peer port until the listener fails.
func (p *Peers) Serve(listener net.Listener, tlsConfig *tls.Config, witness Witness, syncTime SyncTime) error {
	server := &http.Server{
		Handler:           port{p, witness, syncTime},
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		ErrorLog:          log.New(io.Discard, "", 0), // The dialler reports failed handshakes.
	}
	return server.Serve(tls.NewListener(impatientListener{listener}, tlsConfig))
}

type port struct {
	*Peers
	witness  Witness
	syncTime SyncTime
}

func (p port) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	sender := p.sender(r)
	if sender == nil {
		http.Error(w, "the certificate is not that of another member of its shard", http.StatusUnauthorized)
		return
	}
	switch r.URL.Path {
	case runPath, testimonyPath, speedPath:
		p.serveGuard(w, r, sender)
	default:
		p.serveEtcd(w, r, sender)
	}
}

func (p port) sender(r *http.Request) *peer {
	for _, other := range p.others {
		if trust.Holds(r.TLS, trust.MemberName(other.name)) {
			return other
		}
	}
	return nil
}

func (p port) serveGuard(w http.ResponseWriter, r *http.Request, sender *peer) {
	if r.FormValue("shard") != p.shard() {
		http.Error(w, "it belongs to cluster/shard "+p.shard(), http.StatusConflict)
		return
	}
	if r.URL.Path == runPath {
		_ = json.NewEncoder(w).Encode(p.Run)
		return
	}
	if r.URL.Path == speedPath {
		p.serveSpeed(w, r, sender)
		return
	}
	if err := p.recognise(r.Context(), sender, r.FormValue("run")); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	testimony, err := p.witness(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(testimony)
}

// serveEtcd never answers 403 or 410, which etcd takes as an order to shut down.
func (p port) serveEtcd(w http.ResponseWriter, r *http.Request, sender *peer) {
	raft := p.raft.Load()
	if raft == nil {
		http.Error(w, "not taking part yet", http.StatusServiceUnavailable)
		return
	}
	// etcd's probes and version checks name no run, and change nothing.
	if r.URL.Path != "/raft/probing" && r.URL.Path != "/version" {
		if err := p.recognise(r.Context(), sender, engine.TakeRun(r)); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
	}
	raft.handler.ServeHTTP(w, r)
}

type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return impatientConn{socket.Quiet(conn)}, nil
}

type impatientConn struct{ net.Conn }

func (c impatientConn) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}
