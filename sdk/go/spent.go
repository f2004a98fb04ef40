package keelhaul

import (
	"bufio"
	"io"
	"maps"
	"reflect"
	"sync"
	"weak"
)

// spent has the sources that a failed upload has read from, and could not put back. It is not a
// client's, since a job may make a new one for its repeat.
var spent = spentSources{uses: map[use]*reading{}}

type spentSources struct {
	mu      sync.Mutex
	uses    map[use]*reading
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

func (s *spentSources) find(body io.Reader, to destination) *reading {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.uses) == 0 {
		return nil
	}
	return s.uses[use{weak.Make(addressOf(reflect.ValueOf(body))), to}]
}

func (s *spentSources) set(body io.Reader, to destination, left *reading) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.uses) >= s.pruneAt {
		maps.DeleteFunc(s.uses, func(old use, _ *reading) bool { return old.source.Value() == nil })
		s.pruneAt = 2 * len(s.uses)
	}
	if address := addressOf(reflect.ValueOf(body)); address != nil {
		s.uses[use{weak.Make(address), to}] = left
	}
}

// A reading is what a failed upload has left of its source.
type reading struct {
	hasEnded bool
	beneath  weak.Pointer[byte]
}

// allowsRepeat reports whether body cannot give only the rest of what it gave then.
func (r *reading) allowsRepeat(body io.Reader) bool {
	return r.beneath != beneath(body) || (r.hasEnded && reflect.ValueOf(body).MethodByName("Reset").IsValid())
}

// beneath names what a bufio.Reader reads from, which only its Reset changes. It has no method that tells.
func beneath(body io.Reader) (source weak.Pointer[byte]) {
	if buffered, ok := body.(*bufio.Reader); ok {
		source = weak.Make(addressOf(reflect.ValueOf(buffered).Elem().FieldByName("rd")))
	}
	return source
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
