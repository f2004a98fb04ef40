package batch

import (
	"bytes"
	"testing"
)

// FuzzRequests checks that a body is accepted only as exactly what it says.
func FuzzRequests(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01a\x00\x00\x00\x01b\x00\x00\x00\x09"))
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x01a\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if queries, err := DecodeQueries(body); err == nil {
			var again []byte
			for _, query := range queries {
				again = AppendValue(AppendValue(again, query.Key), query.End)
				if query.End != nil {
					again = AppendNumber(again, query.Limit)
				}
			}
			if !bytes.Equal(again, body) {
				t.Errorf("the queries were read as %q", again)
			}
		}
		if commits, err := DecodeCommits(body); err == nil {
			if again := AppendCommits(nil, commits); !bytes.Equal(again, body) {
				t.Errorf("the commits were read as %q", again)
			}
		}
	})
}
