package history

import "fmt"

// Reader is all that one reader was given of the bucket's feed, from its start.
type Reader struct {
	Name   string
	Prefix string
	// Pages are in the order in which they were read.
	Pages []FeedPage
	// Failures counts its requests that got no answer.
	Failures int
}

// FeedPage is one answer. It was asked for at Start, and had come by End.
type FeedPage struct {
	Start, End int64
	Changes    []Change
	// More is false if the page reached the end of the feed.
	More bool
	// Error is set if the reader was refused for good.
	Error string
}

// Change is one entry of a feed.
type Change struct {
	Name    string `json:"name"`
	Kind    string `json:"kind"`
	Version uint64 `json:"version"`
	Size    uint64 `json:"size"`
}

// beginReaders makes the readers that a section declares, so that one with no page is noticed too.
func (h *History) beginReaders(count int) {
	h.sections++
	h.readers = make([]*Reader, count)
	for number := range h.readers {
		h.readers[number] = &Reader{Name: fmt.Sprintf("reader %d of section %d", number, h.sections)}
	}
	h.Readers = append(h.Readers, h.readers...)
	h.clock.readers = append(h.clock.readers, h.readers...)
}

func (h *History) addFeedPage(line *Line) error {
	if line.Reader < 0 || line.Reader >= len(h.readers) {
		return fmt.Errorf("the section has no reader %d", line.Reader)
	}
	reader := h.readers[line.Reader]
	reader.Prefix = line.Prefix
	reader.Failures += line.Failures
	reader.Pages = append(reader.Pages, FeedPage{line.Start, line.End, line.Changes, line.More, line.Error})
	return nil
}
