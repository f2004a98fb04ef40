package testgateway

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

const (
	// Slots is how many streams a connection may have open.
	Slots        = 128
	uploadWindow = 64
	codeNotFound = 0x0220
	// lookEvery is how soon a stream that waits for an object notices it.
	lookEvery = 50 * time.Millisecond
)

type connection struct {
	*Gateways
	address    string
	pipe, link net.Conn

	mu             sync.Mutex
	control        []frame.Frame // these leave before any block (T-41)
	slots, granted uint64
	uploads        map[uint32]*upload
	downloads      []*download // in the order of their turns
}

type upload struct {
	name    string
	data    []byte
	granted uint64
}

type download struct {
	id             uint32
	name           string
	get            *pb.Get // nil for a follow
	waitsUntil     time.Time
	info           *pb.ObjectInfo // nil until the object exists
	data           []byte
	offset         uint64
	granted, spent uint64
}

func (c *connection) serve() {
	life, end := context.WithCancel(context.Background())
	defer end()
	context.AfterFunc(life, func() { c.pipe.Close() })
	// Frames queue before a slow tap, as they would in a socket.
	queue, changed := make(chan frame.Frame, 1024), make(chan struct{}, 1)
	go c.receive(life, queue)
	go func() {
		defer end()
		c.transmit(life, changed)
	}()
	for f := range queue {
		if life.Err() != nil || !c.tap(c.address, true, &f) {
			return
		}
		c.handle(f)
		select {
		case changed <- struct{}{}:
		default:
		}
	}
}

func (c *connection) receive(life context.Context, queue chan<- frame.Frame) {
	defer close(queue)
	for {
		f, err := frame.Read(c.link, make([]byte, frame.MaxPayload))
		if err != nil {
			return
		}
		select {
		case queue <- f:
		case <-life.Done():
		}
	}
}

func (c *connection) transmit(life context.Context, changed <-chan struct{}) {
	for life.Err() == nil {
		if f, ok := c.next(); !ok {
			select {
			case <-changed:
			case <-time.After(lookEvery):
			}
		} else if !c.tap(c.address, false, &f) {
			return
		} else if _, err := c.link.Write(f.Append(nil)); err != nil {
			return
		}
	}
}

func (c *connection) handle(f frame.Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch up := c.uploads[f.Stream]; f.Type {
	case frame.Hello:
		c.say(frame.Welcome, 0, 0, &pb.Welcome{TimeMs: uint64(time.Now().UnixMilli())})
		c.addSlots(Slots)
	case frame.Ping:
		c.say(frame.Pong, 0, f.A, nil)
	case frame.Open:
		c.open(f)
	case frame.Data:
		up.data = append(up.data, f.Bytes...)
		c.grant(f.Stream, 1)
	case frame.End:
		c.Put(up.name, up.data)
		info := describe(up.data)
		c.answer(f.Stream, 0, &pb.Written{Version: info.Version, Size: info.Size, Checksum: info.Checksum})
	case frame.Close:
		c.release(f.Stream)
	case frame.WindowUpdate:
		for _, down := range c.downloads {
			if down.id == f.Stream {
				down.granted = f.A
			}
		}
	}
}

func (c *connection) open(f frame.Frame) {
	var request pb.Request
	if err := proto.Unmarshal(f.Bytes, &request); err != nil {
		panic(err)
	}
	switch asked := request.Operation.(type) {
	case *pb.Request_Put:
		if c.uploads[f.Stream] = (&upload{name: asked.Put.Name}); asked.Put.Resume {
			c.say(frame.Head, f.Stream, 0, &pb.PutStart{Salt: 1})
		}
		c.grant(f.Stream, uploadWindow)
	case *pb.Request_Head:
		if data, exists := c.object(asked.Head.Name); exists {
			c.answer(f.Stream, 0, describe(data))
		} else {
			c.answer(f.Stream, codeNotFound, nil)
		}
	case *pb.Request_Trial, *pb.Request_Probe:
		c.answer(f.Stream, 0, nil)
	case *pb.Request_Get:
		until := time.Now().Add(time.Duration(asked.Get.WaitMs) * time.Millisecond)
		c.downloads = append(c.downloads, &download{id: f.Stream, name: asked.Get.Name, get: asked.Get, waitsUntil: until, granted: f.B})
	case *pb.Request_Follow:
		c.say(frame.Head, f.Stream, 0, &pb.FollowStart{Upload: []byte(asked.Follow.Name)})
		c.downloads = append(c.downloads, &download{id: f.Stream, name: asked.Follow.Name, offset: asked.Follow.Offset, granted: f.B})
	default:
		panic("only a real cluster serves " + request.String())
	}
}

// next returns the frame that is to leave, if there is one.
func (c *connection) next() (f frame.Frame, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, down := range slices.Clone(c.downloads) {
		if down.info == nil {
			c.lookFor(down)
		}
		if down.info != nil && down.offset == down.info.Size {
			c.answer(down.id, 0, down.info)
		}
	}
	if len(c.control) > 0 {
		f, c.control = c.control[0], c.control[1:]
		return f, true
	}
	for i, down := range c.downloads {
		if down.info != nil && down.spent < down.granted {
			block := down.data[down.offset:min(down.offset+frame.BlockSize, down.info.Size)]
			f = frame.Frame{Type: frame.Data, Stream: down.id, A: uint64(checksum.Block(block, 0, down.offset)), Bytes: slices.Clone(block)}
			down.offset += uint64(len(block))
			if down.spent++; down.spent == down.granted {
				c.say(frame.Want, down.id, down.granted, nil)
			}
			c.downloads = append(slices.Delete(c.downloads, i, i+1), down)
			return f, true
		}
	}
	return f, false
}

func (c *connection) lookFor(down *download) {
	data, exists := c.object(down.name)
	if exists {
		down.data, down.info = data, describe(data)
	}
	switch start := down.get.GetRange().GetFrom() + down.get.GetRange().GetBounded().GetStart(); {
	case down.get == nil:
	case exists:
		down.offset = start / frame.BlockSize * frame.BlockSize
		c.say(frame.Head, down.id, 0, &pb.GetStart{Object: down.info, Start: start, End: down.info.Size, FirstBlockOffset: down.offset})
	case !time.Now().Before(down.waitsUntil):
		c.answer(down.id, codeNotFound, nil)
	}
}

func (c *connection) say(kind frame.Type, id uint32, number uint64, message proto.Message) {
	payload, _ := proto.Marshal(message)
	c.control = append(c.control, frame.Frame{Type: kind, Stream: id, A: number, Bytes: payload})
}

func (c *connection) grant(id uint32, blocks uint64) {
	c.uploads[id].granted += blocks
	c.granted += blocks
	c.control = append(c.control, frame.Frame{Type: frame.WindowUpdate, Stream: id, A: c.uploads[id].granted, B: c.granted})
}

func (c *connection) answer(id uint32, code uint64, message proto.Message) {
	c.say(frame.Close, id, code, message)
	c.release(id)
}

func (c *connection) release(id uint32) {
	delete(c.uploads, id)
	c.downloads = slices.DeleteFunc(c.downloads, func(down *download) bool { return down.id == id })
	c.addSlots(1)
}

func (c *connection) addSlots(count uint64) {
	c.slots += count
	c.say(frame.Slots, 0, c.slots, nil)
}

func describe(data []byte) *pb.ObjectInfo {
	return &pb.ObjectInfo{Version: 1, Size: uint64(len(data)), Checksum: checksum.Prefix{}.Add(data).Sum}
}
