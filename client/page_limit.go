package client

const (
	// defaultPageLimit is that of a node.
	defaultPageLimit = 100
	pageGrowthFactor = 4
	// targetPageBytes keeps a grown page well within AttemptTimeout on a slow link.
	targetPageBytes = 1 << 20
	// itemOverheadBytes is about the JSON of an item besides its key and value.
	// It also keeps a limit below 10,000, the maximum of a node.
	itemOverheadBytes = 128
)

// computeNextPageLimit returns the limit that follows a page of itemCount items,
// at least one, with contentBytes of keys and values. Pages grow, so that a caller
// that stops early reads little, and one that continues needs few round trips.
func computeNextPageLimit(itemCount, contentBytes int) int {
	fittingCount := targetPageBytes / (contentBytes/itemCount + itemOverheadBytes)
	return max(defaultPageLimit, min(itemCount*pageGrowthFactor, fittingCount))
}
