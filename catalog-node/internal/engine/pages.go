package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// The layout of a bbolt file, in the machine's byte order.
const (
	pageHeaderBytes = 16 // id (8), kind (2), count (2), further pages (4)
	elementBytes    = 16
	metaBytes       = 56 // and then their checksum
	// Far more than a few of the largest rows, which is what a page can hold.
	maxPageSpanBytes = 256 << 20

	branchPage = 1
	leafPage   = 2
	// A leaf's element with this flag is a bucket, and its value begins with that one's root.
	bucketElement = 1
)

var native = binary.NativeEndian

// checkDatabases reads the structure of etcd's files before bbolt does.
//
// bbolt's pages have no checksums, and it believes their lengths. With one high
// bit flipped there it notes a billion pages, one by one, until the kernel kills
// the process. That leaves no word of the cause, so it would do so at every start.
func checkDatabases(dataDir string) error {
	// A database that the leader has sent may be waiting beside ours.
	names, _ := fs.Glob(os.DirFS(dataDir), "member/snap/*db")
	for _, name := range names {
		if err := checkPages(filepath.Join(dataDir, name)); err != nil {
			return err
		}
	}
	return nil
}

// checkLivePages keeps a leader from sending such a file to one member after another.
func (e *Engine) checkLivePages() {
	// While a reader is open, no page of its tree or of a later one is used again.
	database := e.server.Backend()
	reader := database.ConcurrentReadTx()
	err := checkPages(e.server.Cfg.BackendPath())
	reader.RUnlock()
	if err != nil && IsDamage(err) && database == e.server.Backend() {
		e.store.damaged(err)
	}
}

func checkPages(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	walk := pageWalk{file: file}
	root, found := walk.readMeta()
	if !found {
		return nil // It is new, or bbolt will say what is wrong.
	}
	walk.seen = make([]bool, walk.pages)
	for walk.ahead = []uint64{root}; len(walk.ahead) > 0 && err == nil; {
		last := len(walk.ahead) - 1
		id := walk.ahead[last]
		walk.ahead = walk.ahead[:last]
		if err = walk.visit(id); err != nil {
			err = fmt.Errorf("page %d of the database: %w", id, err)
		}
	}
	return err
}

type pageWalk struct {
	file            *os.File
	pageSize, pages uint64
	seen            []bool
	ahead           []uint64
	page            []byte
}

// readMeta takes the later of the two meta pages that are whole, as bbolt does.
func (w *pageWalk) readMeta() (root uint64, found bool) {
	var latest uint64
	w.pageSize = uint64(os.Getpagesize())
	for id := range uint64(2) {
		meta, sum := make([]byte, metaBytes+8), fnv.New64a()
		_, err := w.file.ReadAt(meta, int64(id*w.pageSize+pageHeaderBytes))
		sum.Write(meta[:metaBytes])
		if err != nil || sum.Sum64() != native.Uint64(meta[metaBytes:]) {
			continue
		}
		if transaction := native.Uint64(meta[48:]); !found || transaction > latest {
			w.pageSize, w.pages = uint64(native.Uint32(meta[8:])), native.Uint64(meta[40:])
			root, latest, found = native.Uint64(meta[16:]), transaction, true
		}
	}
	return root, found
}

// read makes w.page the first count pages from id.
func (w *pageWalk) read(id, count uint64) error {
	if id >= w.pages || count > w.pages-id {
		return fmt.Errorf("it is not within the file's %d", w.pages)
	}
	size := int(count * w.pageSize)
	w.page = slices.Grow(w.page[:0], size)[:size]
	_, err := w.file.ReadAt(w.page, int64(id*w.pageSize))
	return err
}

// visit checks one page with those that continue it, and notes its children.
func (w *pageWalk) visit(id uint64) error {
	if err := w.read(id, 1); err != nil {
		return err
	}
	kind, elements := native.Uint16(w.page[8:]), uint64(native.Uint16(w.page[10:]))
	span := 1 + uint64(native.Uint32(w.page[12:]))
	if native.Uint64(w.page) != id || kind != branchPage && kind != leafPage || span > maxPageSpanBytes/w.pageSize {
		return errors.New("its header is wrong")
	}
	if span > 1 {
		if err := w.read(id, span); err != nil {
			return err
		}
	}
	for i := id; i < id+span; i++ {
		if w.seen[i] {
			return errors.New("it overlaps another, or is named twice")
		}
		w.seen[i] = true
	}

	// Keys and values follow the elements, in order and with no gaps.
	used := pageHeaderBytes + elements*elementBytes
	for at := uint64(pageHeaderBytes); at < pageHeaderBytes+elements*elementBytes && used <= uint64(len(w.page)); at += elementBytes {
		field := func(index uint64) uint64 { return uint64(native.Uint32(w.page[at+4*index:])) }
		offset, key, value := field(0), field(1), uint64(0)
		if kind == leafPage {
			offset, key, value = field(1), field(2), field(3)
		}
		if at+offset != used {
			return errors.New("an element is out of place")
		}
		used += key + value
		if kind == branchPage {
			w.ahead = append(w.ahead, native.Uint64(w.page[at+8:]))
		} else if field(0)&bucketElement != 0 && value >= 8 && used <= uint64(len(w.page)) {
			// With no root, the bucket is inside this value.
			if root := native.Uint64(w.page[used-value:]); root != 0 {
				w.ahead = append(w.ahead, root)
			}
		}
	}
	if used > uint64(len(w.page)) || span > used/w.pageSize+1 {
		return errors.New("its length is not that of its elements")
	}
	return nil
}
