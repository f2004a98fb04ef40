package keelhaul

import (
	"bytes"
	"io"
	"math"
)

const markSize = 4 << 10

// A reading is how far an upload has read a source that it cannot put back.
type reading struct {
	mark     []byte // the body's first bytes
	taken    int64
	hasEnded bool
}

// unknownPlace is the reading of a source that could be anywhere, so that no repeat is believed.
var unknownPlace = reading{taken: math.MaxInt64}

// A witness passes a body on, and notes how far it gets. After an earlier reading that stopped part-way, it
// needs the same first bytes, and others where that stopped. Or else this could be the rest of a body that
// repeats itself, as silence does.
type witness struct {
	reading
	to      io.Writer
	earlier *reading // nil for a first attempt
	resumed []byte   // the bytes from where that stopped
}

func (w *witness) mayBeRest() bool { return w.earlier != nil && !w.earlier.hasEnded }

func (w *witness) Write(p []byte) (int, error) {
	w.mark = appendUpToMark(w.mark, p)
	if w.mayBeRest() {
		w.resumed = appendUpToMark(w.resumed, p[min(max(w.earlier.taken-w.taken, 0), int64(len(p))):])
		if !agree(w.mark, w.earlier.mark) {
			w.reading = unknownPlace
			return 0, ErrSourceSpent
		}
	}
	w.taken += int64(len(p))
	_, err := w.to.Write(p)
	return len(p), err // so that a source which keeps what was not written is at taken too
}

// end fails unless what has been written is a whole body.
func (w *witness) end() error {
	if w.hasEnded = true; w.earlier != nil && (w.taken == 0 || (w.mayBeRest() && agree(w.mark, w.resumed))) {
		return ErrSourceSpent
	}
	return nil
}

// left is what a repeat has to go by.
func (w *witness) left() *reading {
	left := w.reading
	if w.mayBeRest() {
		left.taken = max(left.taken, w.earlier.taken)
	}
	return &left
}

func appendUpToMark(mark, p []byte) []byte {
	return append(mark, p[:min(len(p), markSize-len(mark))]...)
}

func agree(a, b []byte) bool { return bytes.HasPrefix(a, b) || bytes.HasPrefix(b, a) }
