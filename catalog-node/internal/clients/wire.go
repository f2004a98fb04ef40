package clients

import (
	"encoding/binary"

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

const maxRequestBytes = 8 << 20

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
