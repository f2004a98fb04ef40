package clients

import (
	"bytes"
	"encoding/binary"
	"testing"

	"keelhaul/catalog-node/internal/engine"
)

func appendOptional(out, value []byte) []byte {
	if value == nil {
		return binary.BigEndian.AppendUint32(out, absent)
	}
	return appendValue(out, value)
}

// FuzzRequests checks that a body is accepted only as exactly what it says.
func FuzzRequests(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01a\x00\x00\x00\x01b\x00\x00\x00\x09"))
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x01a\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if queries, err := decodeQueries(body); err == nil {
			var again []byte
			for _, query := range queries {
				again = appendOptional(appendValue(again, query.Key), query.End)
				if query.End != nil {
					again = binary.BigEndian.AppendUint32(again, uint32(query.Limit))
				}
			}
			if !bytes.Equal(again, body) {
				t.Errorf("the queries were read as %q", again)
			}
		}
		if commits, err := decodeCommits(body); err == nil {
			var again []byte
			for _, commit := range commits {
				for _, entries := range [][]engine.Entry{commit.Checks, commit.Writes} {
					again = binary.BigEndian.AppendUint32(again, uint32(len(entries)))
					for _, entry := range entries {
						again = appendOptional(appendValue(again, entry.Key), entry.Value)
					}
				}
			}
			if !bytes.Equal(again, body) {
				t.Errorf("the commits were read as %q", again)
			}
		}
	})
}
