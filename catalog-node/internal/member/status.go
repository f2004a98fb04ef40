package member

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// A wait is logged once it has lasted this long, and again only if its reason changes.
const logWaitAfter = 2 * time.Second

// waiting is why the member does not serve.
type waiting struct {
	mutex  sync.Mutex
	reason string
	logged string
	since  time.Time
}

func (w *waiting) because(reason string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.since.IsZero() {
		w.since = time.Now()
	}
	w.reason = reason
	if reason != w.logged && time.Since(w.since) >= logWaitAfter {
		w.logged, w.since = reason, time.Now()
		slog.Info("not serving", "reason", reason)
		notifySystemd("STATUS=" + reason)
	}
}

func (w *waiting) why() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.reason
}

type readiness struct {
	Ready  bool   `json:"ready"`
	Reason string `json:"reason"`
	Leader string `json:"leader,omitempty"`
}

func (m *member) readiness(ctx context.Context) readiness {
	if !m.serving.Load() {
		return readiness{Reason: m.waiting.why()}
	}
	etcd := m.engine.Load()
	if etcd.Leader() == "" {
		return readiness{Reason: "the shard has no leader that this member can reach"}
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := etcd.Read(ctx); err != nil {
		return readiness{Reason: "cannot confirm that it is up to date: " + err.Error()}
	}
	if etcd.OverQuota() {
		return readiness{Reason: "the shard refuses writes until quota_bytes is raised", Leader: etcd.Leader()}
	}
	return readiness{Ready: true, Reason: "serving", Leader: etcd.Leader()}
}

func (m *member) serveStatus(listener net.Listener) error {
	promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_catalog_serving",
		Help: "1 once the member has caught up and answers clients.",
	}, func() float64 {
		if m.serving.Load() {
			return 1
		}
		return 0
	})

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte("ok\n"))
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		readiness := m.readiness(r.Context())
		w.Header().Set("Content-Type", "application/json")
		if !readiness.Ready {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(readiness)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
	return server.Serve(listener)
}

// notifySystemd is sd_notify(3). Without a service manager it does nothing.
func notifySystemd(state string) {
	socket := os.Getenv("NOTIFY_SOCKET")
	if socket == "" {
		return
	}
	conn, err := net.Dial("unixgram", socket)
	if err == nil {
		defer conn.Close()
		_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
		_, err = conn.Write([]byte(state))
	}
	if err != nil {
		slog.Warn("cannot notify the service manager", "error", err)
	}
}
