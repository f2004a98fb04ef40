package datadir

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANewerFormatIsRefused(t *testing.T) {
	path := t.TempDir()
	text, _ := (&label{Format: labelFormat + 1, State: Kept}).encode()
	if err := os.WriteFile(filepath.Join(path, labelFile), text, 0o600); err != nil {
		t.Fatal(err)
	}
	want := fmt.Sprintf("has format %d", labelFormat+1)
	if _, err := Open(path, Owner{}); err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("got %v, want %q", err, want)
	}
}

// FuzzLabel reads any bytes as a label, with and without a good checksum.
func FuzzLabel(f *testing.F) {
	f.Add([]byte(`{"format":2,"owner":{"members":["a"]},"state":"kept"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var found label
		_ = found.decode(text)
		line := fmt.Appendf(nil, "%s %08x\n", text, crc32.ChecksumIEEE(text))
		if found.decode(bytes.Repeat(line, 2)) != nil {
			return
		}
		if again, err := found.encode(); err != nil || new(label).decode(again) != nil {
			t.Errorf("%+v cannot be written and read again", found)
		}
	})
}
