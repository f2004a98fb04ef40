package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
)

// History is every operation on one bucket.
type History struct {
	Bucket string
	// NewBucket says that every key began absent.
	NewBucket  bool
	Attempts   int
	Operations []*Operation
	Readers    []*Reader

	byID      map[string]*Operation
	byKey     map[scopedKey]*Operation
	inSection bool
	clocks    map[string]*Clock
	sections  int
	// clock and readers are those of the section which is being read.
	clock   *Clock
	readers []*Reader
}

// Operation is every call that shares an id, or an identity, a name and an idempotency key.
type Operation struct {
	ID string
	Request
	Calls []*Call
}

// Call is what the application asked for once.
type Call struct {
	ID       string
	Resend   bool
	Attempts []Attempt
	Result   *Result
	// WaitsUntil is 0, or the earliest that a get may give up waiting for its name.
	WaitsUntil int64
}

// Start is the time before which nothing of the call was sent.
func (c *Call) Start() int64 { return c.Attempts[0].Start }

type scopedKey struct {
	client    int
	name, key string
}

// New returns an empty history. Give it each file with Read, and then call Finish.
func New() *History {
	return &History{byID: map[string]*Operation{}, byKey: map[scopedKey]*Operation{}, clocks: map[string]*Clock{}}
}

// Named returns the operation that has this id, or nil.
func (h *History) Named(id string) *Operation { return h.byID[id] }

const (
	batchLines   = 16 << 10
	maxLineBytes = 64 << 20
)

// Read adds whole sections.
func (h *History) Read(from io.Reader) error {
	scanner := bufio.NewScanner(from)
	scanner.Buffer(make([]byte, 1<<20), maxLineBytes)
	for number := 1; ; {
		var texts [][]byte
		for len(texts) < batchLines && scanner.Scan() {
			texts = append(texts, bytes.Clone(scanner.Bytes()))
		}
		if len(texts) == 0 {
			break
		}
		lines, faults := decode(texts)
		for i := range lines {
			if faults[i] == nil {
				faults[i] = h.add(&lines[i])
			}
			if faults[i] != nil {
				return fmt.Errorf("line %d: %w", number+i, faults[i])
			}
		}
		number += len(lines)
	}
	if scanner.Err() == nil && h.inSection {
		return errIncomplete
	}
	return scanner.Err()
}

var errIncomplete = errors.New("a section has no end, so writes may be missing from it")

// decode uses every core, since parsing is most of the checker's work.
func decode(texts [][]byte) ([]Line, []error) {
	lines, faults := make([]Line, len(texts)), make([]error, len(texts))
	share := len(texts)/runtime.GOMAXPROCS(0) + 1
	var workers sync.WaitGroup
	for first := 0; first < len(texts); first += share {
		workers.Go(func() {
			for i := first; i < min(first+share, len(texts)); i++ {
				faults[i] = json.Unmarshal(texts[i], &lines[i])
			}
		})
	}
	workers.Wait()
	return lines, faults
}

func (h *History) add(line *Line) error {
	switch {
	case line.Type == "start" && h.inSection:
		return errIncomplete
	case line.Type == "start" && line.Format != 1:
		return fmt.Errorf("format %d is unknown", line.Format)
	case line.Type == "start" && h.Bucket != "" && h.Bucket != line.Bucket:
		return fmt.Errorf("the buckets %s and %s are mixed", h.Bucket, line.Bucket)
	case line.Type == "start":
		h.Bucket, h.NewBucket, h.inSection = line.Bucket, h.NewBucket || line.NewBucket, true
		h.clock = h.clockNamed(line.Clock)
		h.clock.Part = max(h.clock.Part, line.Part.Index)
		h.beginReaders(max(line.FeedReaders, 0))
		// A process that reads its own history back has one clock for both sections.
		if !slices.Contains(line.Follows, line.Clock) {
			for _, name := range line.Follows {
				h.clock.follows = append(h.clock.follows, h.clockNamed(name))
			}
		}
	case line.Type == "clock" && h.inSection:
		h.clock.Bounds = append(h.clock.Bounds, line.Bounds)
	case line.Type == "feed" && h.inSection:
		return h.addFeedPage(line)
	case line.Type == "end" && h.inSection:
		h.inSection = false
	case line.Type == "attempt" && h.inSection:
		return h.addAttempt(line)
	default:
		return fmt.Errorf("a line of type %q is out of place", line.Type)
	}
	return nil
}

func (h *History) addAttempt(line *Line) error {
	if !slices.Contains([]string{"put", "delete", "get", "range", "head", "list", "follow"}, line.Op) {
		return fmt.Errorf("the operation %q is unknown", line.Op)
	}
	scoped := scopedKey{line.Client, line.Key, line.IdempotencyKey}
	operation := cmp.Or(h.byID[line.ID], h.byKey[scoped])
	if operation == nil {
		operation = &Operation{ID: line.ID, Request: line.Request}
		h.Operations = append(h.Operations, operation)
	}
	if operation.Key != line.Key || operation.Op != line.Op {
		return fmt.Errorf("%s names two different requests", line.ID)
	}
	h.byID[line.ID] = operation
	if line.IdempotencyKey != "" {
		h.byKey[scoped] = operation
	}

	same := func(call *Call) bool { return call.ID == line.ID && call.Resend == line.Resend }
	if !slices.ContainsFunc(operation.Calls, same) {
		call := &Call{ID: line.ID, Resend: line.Resend}
		if line.Wait > 0 {
			call.WaitsUntil = line.Intended + line.Wait
		}
		operation.Calls, h.clock.calls = append(operation.Calls, call), append(h.clock.calls, call)
	}
	call := operation.Calls[slices.IndexFunc(operation.Calls, same)]
	call.Attempts = append(call.Attempts, line.Attempt)
	call.Result = cmp.Or(line.Result, call.Result)
	h.Attempts++
	return nil
}

// Finish puts attempts and calls in order, and makes sure that none is missing or there twice.
// It then puts all times on one clock.
func (h *History) Finish() error {
	if len(h.Operations) == 0 {
		return errors.New("the history has no operations")
	}
	for _, operation := range h.Operations {
		for _, call := range operation.Calls {
			slices.SortFunc(call.Attempts, func(a, b Attempt) int { return a.Number - b.Number })
			for i, attempt := range call.Attempts {
				if attempt.Number != i+1 || call.Result == nil {
					return fmt.Errorf("an attempt of %s is missing, or is there twice", call.ID)
				}
			}
		}
		slices.SortFunc(operation.Calls, func(a, b *Call) int { return cmp.Compare(a.Start(), b.Start()) })
	}
	h.alignClocks()
	h.byKey = nil
	return nil
}
