package frame

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"os"
	"strings"
	"testing"
)

type vector struct {
	Hex, Type  string
	Zeros      int
	Code       Violation
	DecodeOnly bool `json:"decode_only"`
	Frame      struct {
		Type, Bytes                                                     string
		Stream                                                          uint32
		Last, Count, Number, Limit, Drawn, Checksum, Granted, Forfeited uint64
		Transit                                                         int64
		Code, Credit, Blocks, Sent, Wait                                uint64
		ConnectionGranted                                               uint64 `json:"connection_granted"`
		ConnectionForfeited                                             uint64 `json:"connection_forfeited"`
	}
}

func (v vector) raw() []byte {
	raw, _ := hex.DecodeString(strings.ReplaceAll(v.Hex, " ", ""))
	return append(raw, make([]byte, v.Zeros)...)
}

func parse(raw []byte) (Frame, error) {
	header, err := ParseHeader([HeaderSize]byte(raw))
	if err != nil {
		return Frame{}, err
	}
	return header.Parse(raw[HeaderSize:][:header.Length])
}

func TestTheSharedVectors(t *testing.T) {
	var vectors struct{ Valid, Longest, Invalid []vector }
	text, err := os.ReadFile("../../../../docs/spec/vectors/frames.json")
	if err := cmp.Or(err, json.Unmarshal(text, &vectors)); err != nil {
		t.Fatal(err)
	}
	if len(vectors.Valid) == 0 || len(vectors.Longest) == 0 || len(vectors.Invalid) == 0 {
		t.Fatal("a kind of vector is missing")
	}
	for _, v := range vectors.Valid {
		want := v.Frame
		a := want.Last + want.Count + want.Number + want.Limit + want.Drawn + want.Checksum + want.Granted + want.Forfeited + want.Sent
		b := want.Credit + want.Blocks + want.ConnectionGranted + want.ConnectionForfeited + uint64(want.Transit)
		if want.Type == "CLOSE" {
			a = want.Code
		} else {
			b += want.Code
		}
		if want.Wait > 0 {
			want.Bytes = hex.EncodeToString(appendUint(nil, want.Wait, 4))
		}
		f, err := parse(v.raw())
		if err != nil || f.Type.String() != want.Type || f.Stream != want.Stream || f.A != a || f.B != b {
			t.Errorf("%s: got %+v, %v", v.Hex, f, err)
		}
		if !v.DecodeOnly && (hex.EncodeToString(f.Bytes) != want.Bytes || !bytes.Equal(f.Append(nil), v.raw())) {
			t.Errorf("%s: encodes to %x", v.Hex, f.Append(nil))
		}
	}
	for _, v := range vectors.Longest {
		raw := v.raw()
		if f, err := parse(raw); err != nil || f.Type.String() != v.Type {
			t.Errorf("the longest %s: %v", v.Type, err)
		}
		raw[3]++
		if _, err := parse(append(raw, 0)); err != BadLength {
			t.Errorf("a longer %s: %v", v.Type, err)
		}
	}
	for _, v := range vectors.Invalid {
		if _, err := parse(v.raw()); err != v.Code {
			t.Errorf("%s: got %v, want %v", v.Hex, err, v.Code)
		}
	}
}

// FuzzFrames checks that a frame is accepted only as exactly what it says.
func FuzzFrames(f *testing.F) {
	f.Add(Frame{Type: Want, Stream: 1, A: 2, B: 3}.Append(nil))
	f.Add(Frame{Type: Data, Stream: 1, Bytes: []byte("a")}.Append(nil))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if len(raw) < HeaderSize {
			return
		}
		header, err := ParseHeader([HeaderSize]byte(raw))
		if err != nil || header.Length > len(raw)-HeaderSize {
			return
		}
		raw = raw[:HeaderSize+header.Length]
		// The second byte is reserved, and is not kept.
		if frame, err := parse(raw); err == nil && !bytes.Equal(frame.Append(nil)[2:], raw[2:]) {
			t.Errorf("%x was read as %+v", raw, frame)
		}
	})
}
