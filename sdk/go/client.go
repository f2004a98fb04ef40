// Package keelhaul is a client for Keelhaul object storage.
//
// A [Client] carries any number of operations over a few connections, within a memory budget, and
// a transfer that stalls holds up no other. It retries by itself, moves off a gateway that fails,
// and resumes uploads and downloads where they stopped. Every block is verified before any of its
// bytes are handed over.
//
// A write ends in one of three ways: it succeeds, its error matches [ErrFailed], or its error
// matches [ErrOutcomeUnknown].
//
// Comments cite the requirements of docs/spec/protocol.md (T-n) and docs/spec/requests.md (O-n).
package keelhaul

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

const blockSize = frame.BlockSize

// Client is safe for concurrent use. A program should make one, and keep it.
type Client struct {
	config  Config
	memory  *budget.Budget
	pool    *pool
	retries retryBudget
	// extraParts has an element for each part of a PutParallel that is under way beside its first.
	extraParts chan struct{}
	// keeping has an element for each stand-in that has its turn.
	keeping chan struct{}
}

// Open makes a client from a client.toml, as LoadConfig and New do.
func Open(path string) (*Client, error) {
	config, err := LoadConfig(path)
	if err != nil {
		return nil, err
	}
	return New(config)
}

// New makes a client. It connects when it is first used.
func New(config Config) (*Client, error) {
	roots, err := config.complete()
	if err != nil {
		return nil, fmt.Errorf("keelhaul: config: %w", err)
	}
	// The pool adds a number to this, of a few bytes.
	hello, err := proto.Marshal(&pb.Hello{Token: config.Token, Label: config.Label, ReservedSlots: true})
	if err != nil || len(hello) > frame.MaxMessage-8 || len(config.Label) > 256 {
		return nil, fmt.Errorf("keelhaul: config: the token or the label is too long, or not UTF-8")
	}
	memory := budget.New(int(config.Memory / blockSize))
	extraParts := make(chan struct{}, extraPartsPerConnection*config.Connections)
	return &Client{config: config, memory: memory, pool: newPool(config, roots, memory), extraParts: extraParts, keeping: make(chan struct{}, keepingStreams)}, nil
}

// Close closes the connections. Operations that are under way end with ErrClosed.
// Call it before the program exits, so that followers hear of a live upload that was given up.
func (c *Client) Close() error {
	c.pool.quit()
	return nil
}

// MemoryUsage returns how many bytes of Config.Memory are in use, and the most that ever were.
func (c *Client) MemoryUsage() (used, peak int64) {
	usedPages, peakPages := c.memory.Usage()
	return int64(usedPages) * blockSize, int64(peakPages) * blockSize
}
