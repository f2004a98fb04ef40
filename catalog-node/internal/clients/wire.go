package clients

import (
	"encoding/binary"
	"errors"
	"math"

	"keelhaul/catalog-node/internal/engine"
)

// Protocol is the ALPN name of the batch protocol. README.md describes it.
const Protocol = "keelhaul-catalog/1"

// Kinds of request.
const (
	askStanding byte = iota
	askRead
	askConfirmedRead
	askCommit
)

// Outcomes.
const (
	done byte = iota
	needsWitness
	refused
	unknown
)

const (
	maxRequestBytes = 8 << 20
	// absent stands in place of a length.
	absent = math.MaxUint32
)

var errMalformed = errors.New("the request is malformed")

// decoder yields zeros once it has met an error. Its results share its input.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) fail() { d.rest, d.err = nil, errMalformed }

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

func (d *decoder) entries() []engine.Entry {
	count := d.number()
	if count > engine.MaxOperations {
		d.fail()
		return nil
	}
	entries := make([]engine.Entry, count)
	for i := range entries {
		entries[i] = engine.Entry{Key: d.key(), Value: d.value()}
	}
	return entries
}

func decodeQueries(body []byte) (queries []engine.Query, err error) {
	d := decoder{rest: body}
	for len(d.rest) > 0 {
		query := engine.Query{Key: d.key(), End: d.value()}
		if query.End != nil {
			query.Limit = int(d.number())
		}
		if query.End != nil && (len(query.End) == 0 || query.Limit == 0) || len(queries) == engine.MaxOperations {
			d.fail()
		}
		queries = append(queries, query)
	}
	return queries, d.err
}

func decodeCommits(body []byte) (commits []engine.Commit, err error) {
	d := decoder{rest: body}
	for operations := 0; len(d.rest) > 0; {
		commit := engine.Commit{Checks: d.entries(), Writes: d.entries()}
		operations += len(commit.Checks) + len(commit.Writes)
		// etcd would judge a commit that writes nothing on local state, however stale.
		if len(commit.Writes) == 0 || operations > engine.MaxOperations {
			d.fail()
		}
		commits = append(commits, commit)
	}
	if len(commits) == 0 {
		d.fail()
	}
	return commits, d.err
}

func appendValue(out, value []byte) []byte {
	return append(binary.BigEndian.AppendUint32(out, uint32(len(value))), value...)
}

func appendRows(out []byte, query engine.Query, rows []engine.Row) []byte {
	switch {
	case query.End != nil:
		out = binary.BigEndian.AppendUint32(out, uint32(len(rows)))
		for _, row := range rows {
			out = appendValue(appendValue(out, row.Key), row.Value)
		}
		return out
	case len(rows) == 0:
		return binary.BigEndian.AppendUint32(out, absent)
	default:
		return appendValue(out, rows[0].Value)
	}
}

// headBytes covers a response's length, outcome, role, term and three runs.
const headBytes = 4 + 1 + 1 + 8 + 3*8

// fillHead writes the first headBytes of a response.
func fillHead(response []byte, outcome byte, standing engine.Standing, runs [3]uint64) {
	head := binary.BigEndian.AppendUint32(response[:0], uint32(len(response)-4))
	head = binary.BigEndian.AppendUint64(append(head, outcome, byte(standing.Role)), standing.Term)
	for _, run := range runs {
		head = binary.BigEndian.AppendUint64(head, run)
	}
}
