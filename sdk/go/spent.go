package keelhaul

import (
	"io"
	"maps"
	"reflect"
	"sync"
	"weak"
)

// spent has the sources that a failed upload has read from, and could not put back. It is not a
// client's, since a job may make a new one for its repeat.
var spent = spentSources{uses: map[use]bool{}}

type spentSources struct {
	mu      sync.Mutex
	uses    map[use]bool
	pruneAt int
}

// A use has a destination because one reader may give many objects in turn, as a tar.Reader does.
type use struct {
	source weak.Pointer[byte]
	to     destination
}

type destination struct {
	bucket, name string
	part         uint32
}

func (s *spentSources) has(body io.Reader, to destination) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.uses) > 0 && s.uses[use{weak.Make(addressOf(reflect.ValueOf(body))), to}]
}

func (s *spentSources) add(body io.Reader, to destination) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.uses) >= s.pruneAt {
		maps.DeleteFunc(s.uses, func(old use, _ bool) bool { return old.source.Value() == nil })
		s.pruneAt = 2 * len(s.uses)
	}
	if address := addressOf(reflect.ValueOf(body)); address != nil {
		s.uses[use{weak.Make(address), to}] = true
	}
}

// addressOf says where a reader keeps its position. One that is no pointer, such as io.NopCloser's,
// leaves that to the reader inside it.
func addressOf(reader reflect.Value) *byte {
	switch reader.Kind() {
	case reflect.Pointer:
		if reader.Type().Elem().Size() > 0 {
			return (*byte)(reader.UnsafePointer())
		}
	case reflect.Interface:
		return addressOf(reader.Elem())
	case reflect.Struct:
		for i := range reader.NumField() {
			if field := reader.Field(i); field.Type().Implements(reflect.TypeFor[io.Reader]()) {
				return addressOf(field)
			}
		}
	}
	return nil
}
