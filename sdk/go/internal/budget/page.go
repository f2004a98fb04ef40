package budget

import (
	"sync"

	"github.com/keelhaul/keelhaul/sdk/go/internal/frame"
)

// Page has room for a block, even with the checksum that precedes it in a frame.
type Page [frame.MaxPayload]byte

var pages = sync.Pool{New: func() any { return new(Page) }}

// NewPage returns a page with any contents.
func NewPage() *Page { return pages.Get().(*Page) }

// Recycle offers the page for reuse. Nothing may refer to it afterwards.
func (p *Page) Recycle() { pages.Put(p) }
