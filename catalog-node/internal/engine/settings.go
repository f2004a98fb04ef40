package engine

import (
	"crypto/tls"
	"fmt"
	"net/url"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"keelhaul/catalog-node/internal/batch"
	"keelhaul/catalog-node/internal/config"
	"keelhaul/catalog-node/internal/trust"
)

func init() {
	// etcd keeps two segments preallocated, and one machine runs many members.
	wal.SegmentSizeBytes = 16 << 20
}

// seat is the address under which etcd knows a member. It cannot be dialled:
// etcd hears nothing until the guard links it to a real address, and neither
// the log nor a member's id depends on where the member runs.
func seat(name string) types.URLs {
	return types.URLs{url.URL{Scheme: "unixs", Host: trust.MemberName(name) + ":0"}}
}

func settings(cfg *config.Config, logger *zap.Logger) etcdconfig.ServerConfig {
	seats := types.URLsMap{}
	for _, member := range cfg.Members {
		seats[member.Name] = seat(member.Name)
	}
	return etcdconfig.ServerConfig{
		Name:    cfg.Name,
		DataDir: cfg.DataDir,
		Logger:  logger,

		// Given no log, etcd writes the same first entries on every member and
		// at any time. So an empty disk is merely the oldest possible one.
		NewCluster:          true,
		InitialClusterToken: fmt.Sprintf("%s/%d", cfg.Cluster, cfg.Shard),
		InitialPeerURLsMap:  seats,
		PeerURLs:            seat(cfg.Name),
		PeerTLSInfo: transport.TLSInfo{
			CertFile:      cfg.Cert,
			KeyFile:       cfg.Key,
			TrustedCAFile: cfg.CA,
			ServerName:    trust.CatalogRole,
			MinVersion:    tls.VersionTLS13,
		},

		TickMs:        uint(cfg.HeartbeatMs),
		ElectionTicks: cfg.ElectionMs / cfg.HeartbeatMs,
		PreVote:       true, // The gate relies on it.

		// A follower that is further behind than this gets the whole database.
		// The entries stay in memory, and one may be a batch of 128 commits.
		SnapshotCatchUpEntries: 10_000,
		SnapshotCount:          10_000,
		MaxSnapFiles:           2,
		MaxWALFiles:            2,

		// Reads and writes all wait while the database is synced, so that is done
		// seldom. The log is what makes a write durable.
		BackendBatchInterval: time.Duration(cfg.FlushMs) * time.Millisecond,
		BackendBatchLimit:    10_000,

		QuotaBackendBytes:       cfg.QuotaBytes,
		BackendFreelistType:     bolt.FreelistMapType,
		CompactionBatchLimit:    500,
		CompactionSleepInterval: 5 * time.Millisecond,

		MaxTxnOps:            batch.MaxOperations,
		MaxRequestBytes:      8 << 20,
		MaxConcurrentStreams: 4096,

		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Minute,
		AuthToken:                   "simple",
		BcryptCost:                  10,
		V2Deprecation:               etcdconfig.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(cfg.Name, nil),
	}
}
