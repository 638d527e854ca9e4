package transfer

import (
	"context"
	"fmt"
	"iter"
	"sync"

	"hubbard.example/ledgerkv/ledger"
)

// A node ends a page by size, so the next page's first version is unknown until it arrives. Concurrent requests
// therefore read separate ranges of versions. A range of rangePageCount pages discards less than one, at its end.
const rangePageCount = 8

// recordPage holds at least one frame, each with a verified checksum.
type recordPage struct {
	frames [][]byte
	// fullFrameCount estimates the length of frames before the end of a range cut it.
	fullFrameCount int
}

// readRecordPage returns the frames from version first, through version last at most.
func (s *Cluster) readRecordPage(ctx context.Context, first, last ledger.Version) (page recordPage, _ error) {
	content, err := s.readPageFromAnyNode(ctx, fmt.Sprintf("%s?from=%d&timeout=%v", s.RecordsPath, first, RequestTimeout))
	remainder := content
	for version := first; err == nil && (version == first || len(remainder) > 0 && version <= last); version++ {
		var frame []byte
		frame, remainder, err = ledger.CutFrame(remainder)
		page.frames = append(page.frames, frame)
	}
	if err != nil {
		return recordPage{}, err
	}
	page.fullFrameCount = int(int64(len(page.frames)) * int64(len(content)) / int64(len(content)-len(remainder)))
	return page, nil
}

// rangeReader buffers at most rangePageCount pages, whatever the size of its records.
// Its goroutine owns source and err until it closes pages.
type rangeReader struct {
	source *Cluster
	pages  chan recordPage
	err    error
}

func (r *rangeReader) readRange(ctx context.Context, first, last ledger.Version) {
	defer close(r.pages)
	for first <= last && r.err == nil {
		var page recordPage
		if page, r.err = r.source.readRecordPage(ctx, first, last); r.err != nil {
			return
		}
		select {
		case r.pages <- page:
			first += ledger.Version(len(page.frames))
		case <-ctx.Done():
			r.err = ctx.Err()
		}
	}
}

// IterateRecordPages yields the frames of versions first through last, in order. An error is the last element.
// It reads ahead through version lastPrefetched, and requests each later page only when the caller needs it.
func (s *Cluster) IterateRecordPages(ctx context.Context, first, lastPrefetched, last ledger.Version) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var readers []*rangeReader
		// rangeLength is 0 until a page has shown the size of the records.
		var rangeLength ledger.Version
		for next := first; next <= last || len(readers) > 0; {
			for rangeLength > 0 && next <= min(lastPrefetched, last) && len(readers) < s.Concurrency {
				reader := &rangeReader{source: s.CloneSource(), pages: make(chan recordPage, rangePageCount)}
				rangeFirst, rangeLast := next, min(next+rangeLength-1, lastPrefetched, last)
				goroutines.Go(func() { reader.readRange(ctx, rangeFirst, rangeLast) })
				readers, next = append(readers, reader), rangeLast+1
			}
			if len(readers) == 0 {
				page, err := s.readRecordPage(ctx, next, last)
				if !yield(page.frames, err) || err != nil {
					return
				}
				next, rangeLength = next+ledger.Version(len(page.frames)), computeRangeLength(page.fullFrameCount, 1)
				continue
			}
			oldest, frameCount, pageCount := readers[0], 0, 0
			for page := range oldest.pages {
				if !yield(page.frames, nil) {
					return
				}
				frameCount, pageCount = frameCount+page.fullFrameCount, pageCount+1
			}
			if oldest.err != nil {
				yield(nil, oldest.err)
				return
			}
			// Later requests start at the node that answered last.
			readers, s.Endpoints, rangeLength = readers[1:], oldest.source.Endpoints, computeRangeLength(frameCount, pageCount)
		}
	}
}

// computeRangeLength returns slightly fewer versions than fill rangePageCount pages, since one more version costs a whole page.
func computeRangeLength(frameCount, pageCount int) ledger.Version {
	length := ledger.Version(rangePageCount * frameCount / pageCount)
	return length - length/64
}
