package timing

import "time"

// ComputeBackoff returns min(initial * 2^retryCount, limit). A negative retryCount counts as 0.
func ComputeBackoff(initial, limit time.Duration, retryCount int) time.Duration {
	if retryCount = max(retryCount, 0); initial > limit>>retryCount {
		return limit
	}
	return initial << retryCount
}
