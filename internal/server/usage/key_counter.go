package usage

import (
	"hash/maphash"

	"hubbard.example/ledgerkv/internal/base/unfair"
)

const (
	// pendingKeyCount keys are counted at once. One at a time, each would find the sketches and their code evicted from the processor's caches.
	pendingKeyCount = 64
	// A request waits for the sketches only once maxPendingKeyCount keys are pending.
	maxPendingKeyCount = 4096
)

// keyCounter counts the requests for keys. It is safe for concurrent use.
type keyCounter struct {
	seed maphash.Seed

	// pending holds the requests that the sketches lack. pendingMutex is acquired after sketchMutex.
	pendingMutex unfair.Mutex
	pending      keyList

	sketchMutex unfair.Mutex
	// spare is empty, and replaces pending while that is counted.
	spare keyList
	// sketches is indexed by the parity of an interval, and by the Metric that decides which keys it keeps.
	sketches [2][metricCount]sketch
}

// keyList holds requests, and the concatenation of their keys.
type keyList struct {
	requests []pendingKey
	keys     []byte
}

type pendingKey struct {
	interval int64
	keyBytes int
	counts   Counts
}

func (c *keyCounter) addKey(interval int64, key []byte, counts Counts) {
	key = key[:min(len(key), maxKeyBytes)]
	c.pendingMutex.Lock()
	c.pending.requests, c.pending.keys = append(c.pending.requests, pendingKey{interval, len(key), counts}), append(c.pending.keys, key...)
	pendingCount := len(c.pending.requests)
	c.pendingMutex.Unlock()
	if pendingCount >= maxPendingKeyCount {
		c.sketchMutex.Lock()
	} else if pendingCount < pendingKeyCount || !c.sketchMutex.TryLock() {
		return
	}
	defer c.sketchMutex.Unlock()
	c.countPendingLocked()
}

// countPendingLocked needs sketchMutex.
func (c *keyCounter) countPendingLocked() {
	c.pendingMutex.Lock()
	counted := c.pending
	c.pending = c.spare
	c.pendingMutex.Unlock()
	keys := counted.keys
	for _, next := range counted.requests {
		key := keys[:next.keyBytes]
		hash := maphash.Bytes(c.seed, key)
		for metric, weight := range next.counts {
			if weight > 0 {
				c.sketches[next.interval%2][metric].addKey(next.interval, key, hash, weight, next.counts)
			}
		}
		keys = keys[next.keyBytes:]
	}
	c.spare = keyList{counted.requests[:0], counted.keys[:0]}
}

// computeBounds returns a lower bound of every count of the heaviest keys of interval.
func (c *keyCounter) computeBounds(interval int64) map[string]Counts {
	// The sketches are locked only for the copy.
	bounds, copied := map[string]Counts{}, &sketch{}
	for metric := range metricCount {
		c.sketchMutex.Lock()
		c.countPendingLocked()
		*copied = c.sketches[interval%2][metric]
		c.sketchMutex.Unlock()
		if copied.interval == interval {
			copied.raiseBounds(bounds)
		}
	}
	return bounds
}
