package engine

import (
	"net/http"
	"reflect"
	"unsafe"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3"
)

// internals are the nine private fields of etcd's server that the guard needs.
// etcd has no hook between its Raft node and its network or its store, and the
// alternatives are a fork, or a proxy that decodes and copies every message.
//
// Fields are found by name and checked by type, so an etcd that moves one fails
// at once on every start. They are written only before the server starts.
type internals struct {
	node       *raft.Node
	log        **raft.MemoryStorage
	disk       *storage.Storage
	transport  *rafthttp.Transporter
	peerClient *http.RoundTripper
	store      *mvcc.WatchableKV
	applier    *apply.UberApplier
	applied    *cindex.ConsistentIndexer
	saver      *cindex.ConsistentIndexer
}

func internalsOf(server *etcdserver.EtcdServer) internals {
	fields := reflect.ValueOf(server).Elem()
	raftFields := fields.FieldByName("r")
	hooks := reflect.ValueOf(*field[*storage.BackendHooks](fields, "beHooks")).Elem()
	return internals{
		node:       field[raft.Node](raftFields, "Node"),
		log:        field[*raft.MemoryStorage](raftFields, "raftStorage"),
		disk:       field[storage.Storage](raftFields, "storage"),
		transport:  field[rafthttp.Transporter](raftFields, "transport"),
		peerClient: field[http.RoundTripper](fields, "peerRt"),
		store:      field[mvcc.WatchableKV](fields, "kv"),
		applier:    field[apply.UberApplier](fields, "uberApply"),
		applied:    field[cindex.ConsistentIndexer](fields, "consistIndex"),
		saver:      field[cindex.ConsistentIndexer](hooks, "indexer"),
	}
}

func field[T any](parent reflect.Value, name string) *T {
	found := parent.FieldByName(name)
	if !found.IsValid() || found.Type() != reflect.TypeFor[T]() {
		panic("this version of etcd has no field " + name + " of the expected type")
	}
	return (*T)(unsafe.Pointer(found.UnsafeAddr()))
}
