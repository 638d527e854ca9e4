package client

import (
	"errors"
	"time"
)

const (
	// defaultPageLimit is that of a node.
	defaultPageLimit = 100
	pageGrowthFactor = 4
	targetPageBytes  = 1 << 20
	// pageTimeoutDivisor keeps a grown page well within the time of an attempt, at the speed of the last page.
	pageTimeoutDivisor = 3
	// itemOverheadBytes is about the JSON of an item besides its key and value.
	// It also keeps a limit below 10,000, the maximum of a node.
	itemOverheadBytes = 128
)

// computeNextPageLimit returns the limit that follows a page of itemCount items,
// at least one, with contentBytes of keys and values, which took duration. Pages grow, so that
// a caller that stops early reads little, and one that continues needs few round trips.
func (o *Options) computeNextPageLimit(itemCount, contentBytes int, duration time.Duration) int {
	fittingCount := targetPageBytes / (contentBytes/itemCount + itemOverheadBytes)
	targetDuration := min(o.AttemptTimeout, o.Timeout) / pageTimeoutDivisor
	growthFactor := min(pageGrowthFactor, float64(targetDuration)/float64(max(duration, 1)))
	return max(defaultPageLimit, min(int(float64(itemCount)*growthFactor), fittingCount))
}

// isGrownPageTimeout reports whether a page with a limit that the client chose has timed out, so that one of the default size may not.
func isGrownPageTimeout(err error, callerLimit, limit int) bool {
	failure, isFailure := errors.AsType[*Error](err)
	return isFailure && failure.Code == ErrTimeout && callerLimit == 0 && limit > defaultPageLimit
}
