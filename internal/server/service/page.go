package service

import "hubbard.example/ledgerkv/internal/model/transaction"

const (
	// initialPageBytes is the size limit of the first attempt to read a page.
	initialPageBytes = 32 << 10
	pageGrowthFactor = 8
	// pageMemoryFactor covers the keys and values of a page, and their encoding.
	pageMemoryFactor  = 3
	itemOverheadBytes = 48
)

// pageRead is a read whose size is unknown in advance.
type pageRead struct {
	consistency Consistency
	// itemLimit completes a page, whatever follows it.
	itemLimit int
	// mayEndEarly prefers a short page to a wait for memory.
	mayEndEarly bool
	// readsLedger is set if the backend acquires its own workers.
	readsLedger bool
}

// readPage repeats read with a growing size limit until the page is complete or has
// reached MaxPageBytes. Memory is thus reserved before the backend allocates it, apart
// from one item, without reserving the maximum for every read.
func (s *Service) readPage(call *Call, options pageRead, read func(maxBytes int, consistency Consistency) (transaction.Page, error)) (transaction.Page, *Error) {
	for maxBytes := initialPageBytes; ; {
		page, err := read(maxBytes, options.consistency)
		if err != nil {
			return page, s.ConvertError(err)
		}
		pageBytes := measurePage(page)
		isReserved := call.tryReserveMemory(pageMemoryFactor * pageBytes)
		isFinal := isReserved
		if page.HasMore && len(page.Items) < options.itemLimit && maxBytes < MaxPageBytes && (isReserved || !options.mayEndEarly) {
			maxBytes = min(maxBytes*pageGrowthFactor, MaxPageBytes)
			// Each attempt repeats the work of the last, so the next is sized for the whole page if memory is free.
			expectedBytes := min(pageBytes/max(len(page.Items), 1)*options.itemLimit, MaxPageBytes)
			if expectedBytes > maxBytes && call.tryReserveMemory(pageMemoryFactor*expectedBytes) {
				maxBytes = expectedBytes
			}
			pageBytes = max(pageBytes, maxBytes)
			isReserved = call.tryReserveMemory(pageMemoryFactor * pageBytes)
			isFinal = !isReserved && options.mayEndEarly
		}
		if isFinal {
			return page, call.AcquireWorker(pageBytes - initialPageBytes)
		}
		// Every later committed version satisfies the requested consistency too,
		// so the next attempt needs no round trip to the leader.
		options.consistency = Consistency{Session: true, MinID: page.ReadAt}
		var failure *Error
		if !isReserved {
			failure = call.waitForMemory(pageMemoryFactor * pageBytes)
		}
		if failure == nil && !options.readsLedger {
			failure = call.AcquireWorker(pageBytes)
		}
		if failure != nil {
			return transaction.Page{}, failure
		}
	}
}

func measurePage(page transaction.Page) (sizeBytes int) {
	for _, item := range page.Items {
		sizeBytes += len(item.Key) + len(item.Value) + itemOverheadBytes
	}
	return sizeBytes
}
