package mux

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// peer is the far end of a connection, played frame by frame on a fake clock.
type peer struct {
	*testing.T
	net.Conn
	client *Conn
	memory *budget.Budget
}

func withPeer(t *testing.T, play func(p peer)) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		memory := budget.New(64)
		p := peer{t, far, newConn(near, memory), memory}
		defer far.Close()
		play(p)
	})
}

func (p peer) say(kind frame.Type, stream uint32, a, b uint64, bytes string) {
	p.Write(frame.Frame{Type: kind, Stream: stream, A: a, B: b, Bytes: []byte(bytes)}.Append(nil))
	synctest.Wait()
}

func (p peer) hear() frame.Frame {
	p.Helper()
	f, err := frame.Read(p.Conn, new(budget.Page)[:])
	if err != nil {
		p.Fatal(err)
	}
	return f
}

func (p peer) expect(kind frame.Type, stream uint32, a, b uint64) {
	p.Helper()
	if f := p.hear(); f.Type != kind || f.Stream != stream || f.A != a || f.B != b {
		p.Fatalf("heard %v %d %d %d, not %v %d %d %d", f.Type, f.Stream, f.A, f.B, kind, stream, a, b)
	}
}

func (p peer) open(o Opening) *Stream {
	o.Clock = NewClock(time.Minute)
	return p.client.Open(p.Context(), o)
}

func TestTheSharedConversations(t *testing.T) {
	put := Opening{Request: []byte("put")}
	clients := map[string]func(p peer, beforeClose <-chan struct{}){
		"a small upload": func(p peer, _ <-chan struct{}) {
			p.open(Opening{Request: put.Request, Body: []Block{{[]byte("hi"), 7}}, Trailer: []byte{}})
		},
		"a download that needs more credit": func(p peer, _ <-chan struct{}) {
			s := p.open(Opening{Request: []byte("get"), Window: 1})
			for _, err := s.Recv(); err == nil; _, err = s.Recv() {
			}
		},
		"a take-back": func(p peer, _ <-chan struct{}) {
			s := p.open(put)
			s.Send([]Block{{[]byte("a"), 1}}, 0)
		},
		"a cancel": func(p peer, beforeClose <-chan struct{}) {
			// The caller asks for credit, and gives up before it has used any.
			s := p.open(put)
			p.client.mu.Lock()
			s.outbox = []Block{{[]byte("a"), 1}}
			s.schedule()
			p.client.mu.Unlock()
			<-beforeClose
			s.Close()
		},
	}
	var vectors struct {
		Conversations []struct {
			Name   string
			Frames []struct{ From, Hex, Says string }
		}
	}
	text, err := os.ReadFile("../../../../docs/spec/vectors/frames.json")
	if err := cmp.Or(err, json.Unmarshal(text, &vectors)); err != nil || len(vectors.Conversations) == 0 {
		t.Fatal("no conversations: ", err)
	}
	for _, conversation := range vectors.Conversations {
		withPeer(t, func(p peer) {
			started, beforeClose := false, make(chan struct{})
			for _, step := range conversation.Frames {
				want := strings.ReplaceAll(step.Hex, " ", "")
				if step.From == "server" {
					if conversation.Name == "a cancel" && started { // the grant crosses the cancel
						close(beforeClose)
						synctest.Wait()
					}
					raw, _ := hex.DecodeString(want)
					p.Write(raw)
				} else {
					if !started {
						started = true
						go clients[conversation.Name](p, beforeClose)
					}
					if conversation.Name == "a cancel" && strings.HasPrefix(step.Says, "FORFEIT") {
						p.say(frame.Ping, 0, 1, 0, "") // what is owed may wait for one (T-27)
					}
					if got := hex.EncodeToString(p.hear().Append(nil)); got != want {
						p.Fatalf("%s: %s: got %s", conversation.Name, step.Says, got)
					}
				}
				synctest.Wait()
			}
			if p.client.err != nil || p.client.unsettled != 0 {
				p.Errorf("%s: error %v, %d unsettled", conversation.Name, p.client.err, p.client.unsettled)
			}
		})
	}
}

func TestT25MemoryIsFreeWhenTheForfeitArrives(t *testing.T) {
	withPeer(t, func(p peer) {
		p.say(frame.Slots, 0, 2, 0, "")
		honest, dishonest := p.open(Opening{Window: 8}), p.open(Opening{Window: 8})
		p.expect(frame.Open, 1, 0, 8)
		p.expect(frame.Open, 2, 0, 8)
		for id, s := range []*Stream{honest, dishonest} {
			s.Reclaim()
			s.Reclaim()
			p.expect(frame.Reclaim, uint32(id+1), 0, 0)
			p.expect(frame.Ping, 0, uint64(id+1), 0)
		}
		p.say(frame.Data, 1, 0, 0, "sent before the take-back")
		if used, _ := p.memory.Usage(); used != 16 {
			p.Errorf("%d pages before the forfeit", used)
		}
		p.say(frame.Forfeit, 1, 7, 7, "")
		p.say(frame.Pong, 0, 2, 0, "")
		p.expect(frame.Close, 2, codeCreditKept, 0) // T-26
		if used, _ := p.memory.Usage(); used != 1 {
			p.Errorf("%d pages after it", used)
		}
	})
}

func TestT21DataWithoutCreditEndsTheConnection(t *testing.T) {
	withPeer(t, func(p peer) {
		p.say(frame.Slots, 0, 1, 0, "")
		s := p.open(Opening{Window: 1})
		p.expect(frame.Open, 1, 0, 1)
		p.say(frame.Data, 1, 0, 0, "a")
		p.say(frame.Data, 1, 0, 0, "b")
		p.expect(frame.GoAway, 0, 0, uint64(frame.Overrun))
		s.Recv()
		if _, err := s.Recv(); err == nil || errors.Is(err, io.EOF) {
			p.Errorf("the stream ended with %v", err)
		}
	})
}

func TestT41ASmallBodyOvertakesBulk(t *testing.T) {
	withPeer(t, func(p peer) {
		p.say(frame.Slots, 0, 2, 0, "")
		p.say(frame.WindowUpdate, 0, 1, 1, "")
		blocks := make([]Block, 100)
		for i := range blocks {
			blocks[i].Data = make([]byte, frame.BlockSize)
		}
		go p.open(Opening{}).Send(blocks, 0)
		p.expect(frame.Open, 1, 0, 0)
		p.expect(frame.Want, 1, 0, 100)
		p.say(frame.WindowUpdate, 1, 100, 101, "")
		p.open(Opening{Body: blocks[:1], Trailer: []byte{}})
		for range writeSize / frame.BlockSize { // the write that was under way
			p.expect(frame.Data, 1, 0, 0)
		}
		p.expect(frame.Open, 2, 1, 0)
		p.expect(frame.Data, 2, 0, 0)
		p.expect(frame.End, 2, 0, 0)
	})
}

func TestT41ASmallBodyHasEveryOtherTurnAmongUploadsThatHaveJustBegun(t *testing.T) {
	withPeer(t, func(p peer) {
		const uploads = 30
		blocks := make([]Block, SmallBody)
		for i := range blocks {
			blocks[i].Data = make([]byte, frame.BlockSize)
		}
		p.say(frame.Slots, 0, uploads+1, 0, "")
		p.say(frame.WindowUpdate, 0, 3, 3, "")
		for id := range uint32(uploads) {
			go p.open(Opening{IsUpload: true}).Send(blocks, 0)
			synctest.Wait()
			p.expect(frame.Open, id+1, 0, 0)
			p.expect(frame.Want, id+1, 0, SmallBody)
		}
		for id := uint64(1); id <= uploads; id++ {
			p.say(frame.WindowUpdate, uint32(id), SmallBody, 3+id*SmallBody, "")
		}
		p.open(Opening{Body: blocks[:3], Trailer: []byte{}})
		for p.hear().Type != frame.Open {
		}
		others := 0
		for f := p.hear(); f.Type != frame.End; f = p.hear() {
			if f.Stream != uploads+1 {
				others++
			}
		}
		if others > 3 {
			p.Errorf("it waited for %d blocks", others)
		}
	})
}

func TestT41NewStreamsCannotStarveBulk(t *testing.T) {
	withPeer(t, func(p peer) {
		const streams, each = 30, 100
		blocks := make([]Block, each)
		for i := range blocks {
			blocks[i].Data = make([]byte, frame.BlockSize)
		}
		p.say(frame.Slots, 0, streams, 0, "")
		for id := range uint32(streams) {
			go p.open(Opening{}).Send(blocks, 0)
			synctest.Wait()
			p.expect(frame.Open, id+1, 0, 0)
			p.expect(frame.Want, id+1, 0, each)
		}
		p.say(frame.WindowUpdate, 1, each, each, "")
		for range SmallBody {
			p.expect(frame.Data, 1, 0, 0)
		}
		for id := uint64(2); id <= streams; id++ {
			p.say(frame.WindowUpdate, uint32(id), each, id*each, "")
		}
		bulk := 0
		for i := range 200 {
			if p.hear().Stream == 1 && i >= writeSize/frame.BlockSize {
				bulk++
			}
		}
		if bulk < 5 || bulk > 6 { // one in 33
			p.Errorf("the older stream sent %d blocks", bulk)
		}
	})
}

func TestT56OnlyStreamsAfterLastAreKnownToBeUnprocessed(t *testing.T) {
	withPeer(t, func(p peer) {
		p.say(frame.Slots, 0, 2, 0, "")
		streams := []*Stream{p.open(Opening{}), p.open(Opening{}), p.open(Opening{})}
		p.expect(frame.Open, 1, 0, 0)
		p.expect(frame.Open, 2, 0, 0)
		p.expect(frame.WantSlots, 0, 3, 0)
		p.say(frame.GoAway, 0, 1, codeDraining, "")
		_, first := streams[0].Answer()
		_, second := streams[1].Answer()
		_, lost := first.(*Lost)
		_, refused := second.(*Closed)
		if opened, _ := streams[2].Sent(); !lost || !refused || opened {
			p.Errorf("got %v, %v and %v", first, second, opened)
		}
	})
}

func TestAStreamThatWaitsForItsHeadAnswersAWant(t *testing.T) {
	withPeer(t, func(p peer) {
		p.say(frame.Slots, 0, 1, 0, "")
		s := p.open(Opening{Window: 1})
		go s.Head()
		p.expect(frame.Open, 1, 0, 1)
		p.say(frame.Forfeit, 1, 1, 1, "")
		p.say(frame.Want, 1, 1, 1, "")
		p.expect(frame.WindowUpdate, 1, 2, 2)
	})
}

func TestO167AClientThatQuitsCancelsItsStreams(t *testing.T) {
	withPeer(t, func(p peer) {
		p.say(frame.Slots, 0, 1, 0, "")
		p.open(Opening{})
		p.expect(frame.Open, 1, 0, 0)
		go p.client.Quit()
		p.expect(frame.Close, 1, codeCancelled, 0)
		p.expect(frame.GoAway, 0, 0, codeOK)
	})
}

func TestO82AnUploadEndsAtItsTimeoutWhateverItsGatewaySaysOfItsNetwork(t *testing.T) {
	for _, wait := range []string{"", "\x00\x00\x00\x01"} {
		withPeer(t, func(p peer) {
			go io.Copy(io.Discard, p.Conn)
			p.say(frame.Slots, 0, 1, 0, "")
			s, began := p.client.Open(p.Context(), Opening{IsUpload: true, Clock: NewClock(2 * time.Second)}), time.Now()
			go s.Head()
			for waits := true; waits; {
				p.say(frame.Times, 0, 1, 0, wait)
				select {
				case <-s.Done():
					waits = false
				case <-time.After(time.Second):
				}
			}
			if took := time.Since(began); took != 2*time.Second {
				t.Errorf("it waited %v beside %q", took, wait)
			}
		})
	}
}

// Its blocks wait at the pacer, which pongs pass (T-71).
func TestT41ADownloadWaitsWhileItsNeighboursBlocksComeSeldom(t *testing.T) {
	t.Run("small, after its head", func(t *testing.T) { waitBesideSeldomBlocks(t, true) })
	t.Run("large, for its head", func(t *testing.T) { waitBesideSeldomBlocks(t, false) })
}

func waitBesideSeldomBlocks(t *testing.T, isSmall bool) {
	withPeer(t, func(p peer) {
		go func() {
			for f, err := frame.Read(p.Conn, new(budget.Page)[:]); err == nil; f, err = frame.Read(p.Conn, new(budget.Page)[:]) {
				if f.Type == frame.Ping {
					go p.Write(frame.Frame{Type: frame.Pong, A: f.A}.Append(nil))
				}
			}
		}()
		p.say(frame.Slots, 0, 2, 0, "")
		p.open(Opening{Window: 16})
		s := p.client.Open(p.Context(), Opening{Window: 16, Small: isSmall, Clock: NewClock(3 * time.Second)})
		if synctest.Wait(); isSmall {
			p.say(frame.Head, 2, 0, 0, "head")
		}
		go s.Recv()
		for range 10 {
			time.Sleep(2 * time.Second)
			p.say(frame.Data, 1, 0, 0, string(make([]byte, frame.BlockSize)))
		}
		lastMoved := time.Now()
		if <-s.Done(); time.Since(lastMoved) != 3*time.Second {
			t.Errorf("it ended %v after the last block", time.Since(lastMoved))
		}
	})
}
