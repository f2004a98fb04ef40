// Package frame encodes and decodes the frames of docs/spec/protocol.md.
package frame

import (
	"encoding/binary"
	"fmt"
	"io"
)

const (
	HeaderSize = 8
	BlockSize  = 16384 // the most that one DATA carries
	MaxMessage = 8192  // the most that a request, a head or an answer takes
	MaxPayload = 4 + BlockSize

	maxNote    = 256
	maxCounter = 1<<62 - 1
)

// Type is a frame's first byte.
type Type uint8

const (
	Hello         Type = 0x01
	Welcome       Type = 0x02
	GoAway        Type = 0x03
	Ping          Type = 0x04
	Pong          Type = 0x05
	Slots         Type = 0x06
	WantSlots     Type = 0x07
	ReservedSlots Type = 0x08
	ReturnSlots   Type = 0x09
	Open          Type = 0x10
	Head          Type = 0x11
	Data          Type = 0x12
	End           Type = 0x13
	Note          Type = 0x14
	Close         Type = 0x15
	OpenReserved  Type = 0x16
	WindowUpdate  Type = 0x20
	Want          Type = 0x21
	Reclaim       Type = 0x22
	Forfeit       Type = 0x23
	Optional      Type = 0x80 // and all above it
	CutOff        Type = 0x90
	InTouch       Type = 0x91
	ReclaimSlots  Type = 0x92
	Times         Type = 0x98
)

// Frame is any frame. A and B are its numeric fields, in the order of T-6's table.
type Frame struct {
	Type   Type
	Stream uint32
	A, B   uint64
	Bytes  []byte
}

type scope uint8

const (
	anyStream scope = iota
	streamZero
	notStreamZero
)

// A layout is a row of T-6's table.
type layout struct {
	name               string
	scope              scope
	a, b               int // the fields' widths in bytes
	minBytes, maxBytes int
}

var layouts = [Optional + 1]layout{
	Hello:         {"HELLO", streamZero, 0, 0, 0, MaxMessage},
	Welcome:       {"WELCOME", streamZero, 0, 0, 0, MaxMessage},
	GoAway:        {"GOAWAY", streamZero, 4, 2, 0, MaxMessage},
	Ping:          {"PING", streamZero, 8, 0, 0, 0},
	Pong:          {"PONG", streamZero, 8, 0, 0, 0},
	Slots:         {"SLOTS", streamZero, 4, 0, 0, 0},
	WantSlots:     {"WANT_SLOTS", streamZero, 4, 0, 0, 0},
	ReservedSlots: {"RESERVED_SLOTS", streamZero, 4, 0, 0, 0},
	ReturnSlots:   {"RETURN_SLOTS", streamZero, 4, 0, 0, 0},
	Open:          {"OPEN", notStreamZero, 2, 2, 0, MaxMessage},
	Head:          {"HEAD", notStreamZero, 0, 0, 0, MaxMessage},
	Data:          {"DATA", notStreamZero, 4, 0, 1, BlockSize},
	End:           {"END", notStreamZero, 0, 0, 0, maxNote},
	Note:          {"NOTE", notStreamZero, 0, 0, 0, maxNote},
	Close:         {"CLOSE", notStreamZero, 2, 0, 0, MaxMessage},
	OpenReserved:  {"OPEN_RESERVED", notStreamZero, 2, 2, 0, MaxMessage},
	WindowUpdate:  {"WINDOW_UPDATE", anyStream, 8, 8, 0, 0},
	Want:          {"WANT", anyStream, 8, 4, 0, 0},
	Reclaim:       {"RECLAIM", anyStream, 0, 0, 0, 0},
	Forfeit:       {"FORFEIT", anyStream, 8, 8, 0, 0},
	Optional:      {"optional", anyStream, 0, 0, 0, MaxMessage},
}

var timesLayout = layout{"TIMES", anyStream, 8, 8, 0, MaxMessage - 16}

func (t Type) layout() *layout {
	if t == Times {
		return &timesLayout
	}
	return &layouts[min(t, Optional)]
}

func (t Type) String() string {
	switch t {
	case CutOff:
		return "CUT_OFF"
	case InTouch:
		return "IN_TOUCH"
	case ReclaimSlots:
		return "RECLAIM_SLOTS"
	}
	return t.layout().name
}

// Append encodes f at the end of out.
func (f Frame) Append(out []byte) []byte {
	l := f.Type.layout()
	out = append(out, byte(f.Type), 0)
	out = binary.BigEndian.AppendUint16(out, uint16(l.a+l.b+len(f.Bytes)))
	out = binary.BigEndian.AppendUint32(out, f.Stream)
	return append(appendUint(appendUint(out, f.A, l.a), f.B, l.b), f.Bytes...)
}

// Header is a checked frame header, whose payload is Length bytes.
type Header struct {
	Type   Type
	Stream uint32
	Length int
}

// ParseHeader checks all that can be checked before the payload is read.
func ParseHeader(raw [HeaderSize]byte) (Header, error) {
	h := Header{Type(raw[0]), binary.BigEndian.Uint32(raw[4:]), int(binary.BigEndian.Uint16(raw[2:]))}
	if h.Type == Times && (h.Length < 16 || h.Stream != 0) {
		h.Type = Optional // T-70
	}
	l := h.Type.layout()
	switch rest := h.Length - l.a - l.b; {
	case l.name == "":
		return h, UnknownFrame
	case rest < l.minBytes || rest > l.maxBytes:
		return h, BadLength
	case l.scope == streamZero && h.Stream != 0, l.scope == notStreamZero && h.Stream == 0:
		return h, BadStream
	}
	return h, nil
}

// Parse decodes the h.Length bytes that follow the header. The frame's Bytes are part of them.
func (h Header) Parse(payload []byte) (Frame, error) {
	l := h.Type.layout()
	f := Frame{h.Type, h.Stream, parseUint(payload[:l.a]), parseUint(payload[l.a:][:l.b]), payload[l.a+l.b:]}
	if counts := h.Type >= WindowUpdate && h.Type < Optional; counts && max(f.A, f.B) > maxCounter {
		return f, BadCounter
	}
	return f, nil
}

// Read reads one frame, whose Bytes are then in buffer. That must have room for MaxPayload.
func Read(from io.Reader, buffer []byte) (Frame, error) {
	if _, err := io.ReadFull(from, buffer[:HeaderSize]); err != nil {
		return Frame{}, err
	}
	header, err := ParseHeader([HeaderSize]byte(buffer))
	if err != nil {
		return Frame{}, err
	}
	if _, err := io.ReadFull(from, buffer[:header.Length]); err != nil {
		return Frame{}, err
	}
	return header.Parse(buffer[:header.Length])
}

func appendUint(out []byte, value uint64, width int) []byte {
	for i := width - 1; i >= 0; i-- {
		out = append(out, byte(value>>(8*i)))
	}
	return out
}

func parseUint(raw []byte) (value uint64) {
	for _, b := range raw {
		value = value<<8 | uint64(b)
	}
	return value
}

// Violation is a way to break the protocol. Its value is the code for GOAWAY (T-61).
type Violation uint16

const (
	UnknownFrame    Violation = 0x0401
	BadLength       Violation = 0x0402
	BadStream       Violation = 0x0403
	UnexpectedFrame Violation = 0x0404
	Overrun         Violation = 0x0406
	BadCounter      Violation = 0x0407
	BadPong         Violation = 0x0409
)

func (v Violation) Error() string {
	return fmt.Sprintf("the gateway broke the protocol (violation %#04x)", uint16(v))
}
