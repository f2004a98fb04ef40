package engine

import (
	"os"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.uber.org/zap"
)

// durableSwap syncs the rename by which the leader's database replaces ours.
//
// etcd does not. And from here on it stamps the old file, as it closes it, with
// the new one's place in the log. A power cut would bring the old file back,
// claiming to hold every write, and with rows that match their own checksums.
type durableSwap struct {
	cindex.ConsistentIndexer
	server *etcdserver.EtcdServer
}

// SetBackend is called between the rename and the first such stamp.
func (s durableSwap) SetBackend(database cindex.Backend) {
	folder, err := os.Open(s.server.Cfg.SnapDir())
	if err == nil {
		defer folder.Close()
		err = folder.Sync()
	}
	if err != nil {
		s.server.Logger().Fatal("failed to sync the name of the new database", zap.Error(err))
	}
	s.ConsistentIndexer.SetBackend(database)
}
