// Package batch is how reads and commits are written down, on the client port
// and in the log. README.md gives the format.
package batch

import (
	"encoding/binary"
	"errors"
	"math"
)

// MaxOperations bounds the checks and writes, or the queries, of one batch.
const MaxOperations = 4096

// absent stands in place of a length.
const absent = math.MaxUint32

// ErrMalformed is the only way in which decoding fails.
var ErrMalformed = errors.New("the request is malformed")

// Entry is a key and its value. A nil value stands for an absent key.
type Entry struct{ Key, Value []byte }

// Commit makes its writes if all its checks hold.
type Commit struct{ Checks, Writes []Entry }

// Query is one key, or with an End, the first Limit keys from Key up to End.
type Query struct {
	Key, End []byte
	Limit    int
}

// decoder yields zeros once it has met an error. Its results share its input.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) fail() { d.rest, d.err = nil, ErrMalformed }

func (d *decoder) number() uint32 {
	if len(d.rest) < 4 {
		d.fail()
		return 0
	}
	number := binary.BigEndian.Uint32(d.rest)
	d.rest = d.rest[4:]
	return number
}

func (d *decoder) value() []byte {
	length := d.number()
	if length == absent {
		return nil
	}
	if uint64(length) > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	value := d.rest[:length:length]
	d.rest = d.rest[length:]
	return value
}

func (d *decoder) key() []byte {
	key := d.value()
	if len(key) == 0 {
		d.fail()
	}
	return key
}

func (d *decoder) entries() []Entry {
	count := d.number()
	if count > MaxOperations {
		d.fail()
		return nil
	}
	entries := make([]Entry, count)
	for i := range entries {
		entries[i] = Entry{Key: d.key(), Value: d.value()}
	}
	return entries
}

// DecodeQueries reads the body of a read.
func DecodeQueries(body []byte) (queries []Query, err error) {
	d := decoder{rest: body}
	for len(d.rest) > 0 {
		query := Query{Key: d.key(), End: d.value()}
		if query.End != nil {
			query.Limit = int(d.number())
		}
		if query.End != nil && (len(query.End) == 0 || query.Limit == 0) || len(queries) == MaxOperations {
			d.fail()
		}
		queries = append(queries, query)
	}
	return queries, d.err
}

// DecodeCommits reads the body of a commit.
func DecodeCommits(body []byte) (commits []Commit, err error) {
	d := decoder{rest: body}
	for operations := 0; len(d.rest) > 0; {
		commit := Commit{Checks: d.entries(), Writes: d.entries()}
		operations += len(commit.Checks) + len(commit.Writes)
		// etcd would judge a commit that writes nothing on local state, however stale.
		if len(commit.Writes) == 0 || operations > MaxOperations {
			d.fail()
		}
		commits = append(commits, commit)
	}
	if len(commits) == 0 {
		d.fail()
	}
	return commits, d.err
}

// AppendNumber adds a count or a limit.
func AppendNumber(out []byte, number int) []byte {
	return binary.BigEndian.AppendUint32(out, uint32(number))
}

// AppendValue adds a key or a value, or with nil, that there is none.
func AppendValue(out, value []byte) []byte {
	if value == nil {
		return binary.BigEndian.AppendUint32(out, absent)
	}
	return append(AppendNumber(out, len(value)), value...)
}

// AppendCommits is the reverse of DecodeCommits.
func AppendCommits(out []byte, commits []Commit) []byte {
	for _, commit := range commits {
		for _, entries := range [][]Entry{commit.Checks, commit.Writes} {
			out = AppendNumber(out, len(entries))
			for _, entry := range entries {
				out = AppendValue(AppendValue(out, entry.Key), entry.Value)
			}
		}
	}
	return out
}
