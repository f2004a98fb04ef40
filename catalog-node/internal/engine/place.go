package engine

import (
	"bytes"
	"encoding/binary"
	"errors"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

var placeKey = []byte("keelhaul_place")

// twiceSaved keeps a second copy of the database's place in the log.
//
// That place is no row, so the rows' checksums do not cover it. With a bit
// flipped there, a member would skip entries or apply them again, and its rows
// would still agree with their sum.
type twiceSaved struct{ cindex.ConsistentIndexer }

// UnsafeSave is part of every commit of the database.
func (s twiceSaved) UnsafeSave(tx backend.UnsafeReadWriter) {
	s.ConsistentIndexer.UnsafeSave(tx)
	tx.UnsafePut(schema.Meta, placeKey, placeIn(tx))
}

func placeIn(tx backend.UnsafeReader) []byte {
	index, term := schema.UnsafeReadConsistentIndex(tx)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, index), term)
}

// checkPlace compares the two copies, and has both saved from now on.
func checkPlace(server *etcdserver.EtcdServer, hook *fatalHook) {
	// The database is committed under this lock, on a timer that is already running.
	tx := server.Backend().BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	if _, copies := tx.UnsafeRange(schema.Meta, placeKey, nil, 0); len(copies) == 1 && !bytes.Equal(copies[0], placeIn(tx)) {
		hook.halt(errors.New("the database's place in the log differs from its copy"))
	}
	saver := internalsOf(server).saver
	*saver = twiceSaved{*saver}
}
