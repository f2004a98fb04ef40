package keelhaul_test

import (
	"bytes"
	"io"
	"testing"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func TestP5jUploadsPassTheDownloadsThatWaitForThem(t *testing.T) {
	const slots = 128
	s := newStore(t, oneConnection)
	master := bytes.Repeat([]byte("master.."), 4*mib)
	must(s.Put(t.Context(), s.bucket, "master", bytes.NewReader(master), nil))
	var last *keelhaul.Reader
	for range slots {
		last = must(s.Get(t.Context(), s.bucket, "master", nil))
		defer last.Close()
	}
	if _, err := s.Put(t.Context(), s.bucket, "copy", struct{ io.Reader }{last}, nil); err != nil {
		t.Fatal(err)
	}
	if saved, _, err := s.GetBytes(t.Context(), s.bucket, "copy", nil); !bytes.Equal(saved, master) {
		t.Errorf("the copy differs: %v", err)
	}
}
