// Package datadir owns a member's data folder: who it belongs to, who is using
// it, and whether it is known to have lost anything.
package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
)

const (
	labelFile   = "keelhaul-catalog.label"
	labelFormat = 3
	// Its log has no batches. Such a folder needs only a new label.
	oldestLabelFormat = 2
	etcdFolder        = "member" // etcd's choice
	damagedAside      = "member.damaged"

	// OverrideFile is what an operator creates to end a wait for proof.
	OverrideFile = "proceed-without-proof"
)

// Owner is the member that a folder belongs to.
type Owner struct {
	Cluster string   `json:"cluster"`
	Shard   uint32   `json:"shard"`
	Name    string   `json:"name"`
	Members []string `json:"members"` // sorted
}

func (o Owner) String() string {
	return fmt.Sprintf("%s of shard %d %v in cluster %s", o.Name, o.Shard, o.Members, o.Cluster)
}

// State is what a folder knows about itself. It cannot know that it is old.
type State string

const (
	// Created folders belong to a new shard, and have taken part in nothing.
	Created State = "created"
	// Kept folders have lost nothing, as far as they can tell.
	Kept State = "kept"
	// Emptied folders were found empty or damaged, and have no log yet.
	Emptied State = "emptied"
	// Refilling folders were Emptied, and have not caught up yet.
	Refilling State = "refilling"
)

type label struct {
	Format int   `json:"format"`
	Owner  Owner `json:"owner"`
	State  State `json:"state"`
}

// encode gives a line of JSON and its checksum, twice over, since a member that
// cannot read its label cannot start.
func (l *label) encode() ([]byte, error) {
	text, err := json.Marshal(l)
	line := fmt.Appendf(nil, "%s %08x\n", text, crc32.ChecksumIEEE(text))
	return bytes.Repeat(line, 2), err
}

func (l *label) decode(file []byte) error {
	for _, line := range [][]byte{file[:len(file)/2], file[len(file)/2:]} {
		text := line[:max(0, bytes.LastIndexByte(line, ' '))]
		if bytes.HasSuffix(line, fmt.Appendf(nil, " %08x\n", crc32.ChecksumIEEE(text))) {
			return json.Unmarshal(text, l)
		}
	}
	return errors.New("both copies fail their checksum")
}

// Lost reports whether the folder knows that it lacks what it once held.
func (s State) Lost() bool { return s == Emptied || s == Refilling }

// Dir is a data folder, locked until the process ends.
type Dir struct {
	Path  string
	lock  *os.File
	label label
}

// Create formats an empty folder for a member of a shard that has never run.
func Create(path string, owner Owner) error {
	dir, err := claim(path, owner)
	if err != nil {
		return err
	}
	defer dir.lock.Close()
	if dir.State() != "" {
		return fmt.Errorf("data folder %s is already formatted; --create is only for a new shard "+
			"(if this one has never served, and was started too soon, empty the folder first)", path)
	}
	return dir.mark(Created)
}

// Open locks the folder for its owner. A missing or empty one is Emptied.
func Open(path string, owner Owner) (*Dir, error) {
	dir, err := claim(path, owner)
	if err != nil {
		return nil, err
	}
	dir.TakeOverride() // An override answers one wait; it must not outlive its process.

	logs, _ := fs.Glob(os.DirFS(path), etcdFolder+"/wal/*.wal")
	switch {
	case !dir.Founded() && dir.State() != "":
		// Whatever is here is a first start that was cut short. It may name
		// only some of the members, and one member alone is its own majority.
		err = os.RemoveAll(filepath.Join(path, etcdFolder))
	case len(logs) == 0:
		if err = dir.SetAside(); err == nil {
			err = dir.mark(Emptied)
		}
	default:
		// We are about to tell the others that we hold all that we can read.
		databases, _ := fs.Glob(os.DirFS(path), etcdFolder+"/snap/db")
		for _, name := range append(databases, logs[len(logs)-1]) {
			err = errors.Join(err, settle(filepath.Join(path, name)))
		}
	}
	return dir, err
}

// State returns the folder's state.
func (d *Dir) State() State { return d.label.State }

// Founded reports whether the folder has a log that names all the members.
func (d *Dir) Founded() bool { return d.State() == Kept || d.State() == Refilling }

// MarkFounded records that etcd has written that log.
func (d *Dir) MarkFounded() error {
	// etcd syncs its first log and its database, but not their names.
	for _, folder := range []string{etcdFolder + "/wal", etcdFolder + "/snap", etcdFolder} {
		if err := syncPath(filepath.Join(d.Path, folder)); err != nil {
			return err
		}
	}
	if d.State() == Created {
		return d.mark(Kept)
	}
	return d.mark(Refilling)
}

// MarkKept records that the folder holds all that it should.
func (d *Dir) MarkKept() error {
	if d.State() == Kept {
		return nil
	}
	return d.mark(Kept)
}

// SetAside moves etcd's files out of its way. The next Open finds the folder Emptied.
func (d *Dir) SetAside() error {
	from, to := filepath.Join(d.Path, etcdFolder), filepath.Join(d.Path, damagedAside)
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err := os.Stat(to); err == nil {
		// The first copy is the one that may hold something of value.
		to = filepath.Join(to, "again")
		if err := os.RemoveAll(to); err != nil {
			return err
		}
	}
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return d.lock.Sync()
}

// RemoveSetAside deletes what SetAside kept.
func (d *Dir) RemoveSetAside() error { return os.RemoveAll(filepath.Join(d.Path, damagedAside)) }

// TakeOverride reports whether an operator has created OverrideFile, and uses it up.
func (d *Dir) TakeOverride() bool {
	return os.Remove(filepath.Join(d.Path, OverrideFile)) == nil
}

func claim(path string, owner Owner) (*Dir, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	dir := &Dir{Path: path, lock: lock, label: label{Format: labelFormat, Owner: owner}}
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("is in use by another process")
	} else if err == nil {
		err = dir.readLabel()
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("data folder %s %w", path, err)
	}
	return dir, nil
}

func (d *Dir) readLabel() error {
	text, err := os.ReadFile(filepath.Join(d.Path, labelFile))
	if errors.Is(err, fs.ErrNotExist) {
		return d.checkEmpty()
	}
	var found label
	if err == nil {
		err = found.decode(text)
	}
	switch {
	case err != nil:
		return fmt.Errorf("has an unreadable %s: %w", labelFile, err)
	case found.Format < oldestLabelFormat || found.Format > labelFormat:
		return fmt.Errorf("has format %d, and this program reads %d", found.Format, labelFormat)
	case !reflect.DeepEqual(found.Owner, d.label.Owner):
		return fmt.Errorf("belongs to %v, not to %v", found.Owner, d.label.Owner)
	case !slices.Contains([]State{Created, Kept, Emptied, Refilling}, found.State):
		return fmt.Errorf("is in the unknown state %q", found.State)
	}
	d.label.State = found.State
	if found.Format < labelFormat {
		return d.mark(found.State)
	}
	if !bytes.Equal(text[:len(text)/2], text[len(text)/2:]) {
		_ = d.mark(found.State) // If that fails, the good copy is still there.
	}
	return nil
}

func (d *Dir) checkEmpty() error {
	entries, err := os.ReadDir(d.Path)
	if err != nil {
		return fmt.Errorf("cannot be listed: %w", err)
	}
	for _, entry := range entries {
		switch entry.Name() {
		case "lost+found", labelFile + ".new", OverrideFile:
		default:
			return fmt.Errorf("holds %q but no %s, so it is not a catalog member's", entry.Name(), labelFile)
		}
	}
	return nil
}

func (d *Dir) mark(state State) error {
	d.label.State = state
	text, err := d.label.encode()
	if err != nil {
		return err
	}
	path := filepath.Join(d.Path, labelFile)
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	if err := syncPath(path + ".new"); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return errors.Join(d.lock.Sync(), syncPath(filepath.Dir(d.Path)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}
