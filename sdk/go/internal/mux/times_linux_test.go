package mux

import (
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

func TestT70ATransitEndsWhenTheKernelHasTheBytesAndNotWhenTheyAreRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()

	clock := times{socket: timeReads(near)}
	written := func() (out batch) {
		clock.reserve(&out)
		out.add(frame.Pong, 0, 1, 0, nil)
		clock.complete(&out)
		return out
	}
	if first := written(); frame.Type(first[0]) != frame.Pong {
		t.Fatal("it sends times unasked")
	}
	// The kernel takes a moment to begin noting, and on busy cores may deliver late.
	for end := time.Now().Add(time.Minute); time.Now().Before(end); {
		sent := time.Now().UnixMicro()
		_, _ = far.Write([]byte{0})
		time.Sleep(5 * time.Millisecond)
		read := time.Now().UnixMicro()
		if _, err := clock.socket.Read(make([]byte, 2)); err != nil {
			t.Fatal(err)
		}
		clock.onFrame(frame.Frame{Type: frame.Times, A: uint64(sent)})
		out := written()
		header, _ := frame.ParseHeader([frame.HeaderSize]byte(out))
		f, _ := header.Parse(out[frame.HeaderSize:][:header.Length])
		if transit := int64(f.B); f.Type == frame.Times && transit > 0 && transit < read-sent {
			return
		}
	}
	t.Fatal("no transit was reported that had ended before its read")
}
