package keelhaul

import (
	"bytes"
	"fmt"
	"io"
)

// from runs the upload. If that fails, it sees to it that a repeat sends the same bytes, or none.
func (u *upload) from(body io.Reader) (info ObjectInfo, err error) {
	if buffer, ok := body.(*bytes.Buffer); ok {
		if info, err = u.from(bytes.NewReader(buffer.Bytes())); err == nil {
			buffer.Next(buffer.Len())
		}
		return info, err
	}
	to := destination{u.bucket, u.name, u.put.Part.GetNumber()}
	earlier := spent.find(body, to)
	if earlier != nil && !earlier.allowsRepeat(body) {
		return ObjectInfo{}, u.fail(ErrSourceSpent)
	}
	file := newSeekable(body, u.client.memory)
	if file != nil {
		defer file.release()
	}
	if file == nil || earlier != nil {
		var taken tally
		left := reading{beneath: beneath(body)}
		info, err = u.through(func(w *Writer) (err error) {
			_, err = io.Copy(io.MultiWriter(&taken, w), body)
			if left.hasEnded = err == nil; left.hasEnded && taken == 0 && earlier != nil {
				return ErrSourceSpent
			}
			return err
		})
		if err == nil && earlier != nil {
			spent.set(body, to, nil)
		} else if err != nil && taken > 0 {
			spent.set(body, to, &left)
		}
		return info, err
	}
	if u.put.Live == 0 {
		info, err = u.run(file)
	} else { // another attempt must send the very bytes that followers have seen (O-160)
		info, err = u.through(func(w *Writer) error { return file.copyOnce(u.ctx, w) })
	}
	if err != nil && file.seekOrigin() != nil {
		spent.set(body, to, &reading{})
	}
	return info, err
}

// tally counts what has left a source, whether or not the upload could still take it.
type tally int64

func (t *tally) Write(p []byte) (int, error) {
	*t += tally(len(p))
	return len(p), nil
}

// through runs the upload as a Writer, which is committed if fill succeeds.
func (u *upload) through(fill func(*Writer) error) (ObjectInfo, error) {
	w := newWriter(u)
	if err := fill(w); err != nil {
		return ObjectInfo{}, w.abort(fmt.Errorf("reading the source: %w", err))
	}
	err := w.Close()
	return w.Info(), err
}
