package mux

import (
	"encoding/binary"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// A timedReader is a socket whose kernel can tell when bytes arrived.
type timedReader interface {
	Read(p []byte) (int, error)
	// noteArrivals says whether the kernel will.
	noteArrivals() bool
	// arrived is for the last byte of the last Read, in Unix microseconds. It is 0 if that is not known.
	arrived() int64
}

// times lets the gateway measure the network's queues, and hold bulk back while they are long (T-70).
type times struct {
	socket      timedReader // nil if the kernel cannot tell
	isAsked, on bool
	transit     int64 // the least of the gateway's writes since our last, or 0
}

// onFrame must be called by the goroutine that reads.
func (t *times) onFrame(f frame.Frame) {
	if t.socket == nil {
		return
	}
	if !t.isAsked {
		t.isAsked, t.on = true, t.socket.noteArrivals()
	}
	if arrived := t.socket.arrived(); arrived != 0 {
		transit := arrived - int64(f.A)
		if transit == 0 {
			transit = 1
		}
		if t.transit == 0 || transit < t.transit {
			t.transit = transit
		}
	}
}

// reserve begins a write with room for its TIMES.
func (t *times) reserve(out *batch) {
	if t.on {
		out.add(frame.Times, 0, 0, 0, nil)
	}
}

// complete fills in that room, or empties a write that has nothing else.
func (t *times) complete(out *batch) {
	if !t.on {
		return
	}
	if fields := (*out)[frame.HeaderSize:]; len(fields) > 16 {
		binary.BigEndian.PutUint64(fields, uint64(time.Now().UnixMicro()))
		binary.BigEndian.PutUint64(fields[8:], uint64(t.transit))
		t.transit = 0
	} else {
		*out = (*out)[:0]
	}
}
