package usage

import (
	"hash/maphash"

	"hubbard.example/ledgerkv/internal/base/unfair"
)

// pendingKeyCount keys are counted at once. One at a time, each would find the sketches and their code evicted from the processor's caches.
const pendingKeyCount = 64

// keyCounter counts the requests for keys. It is safe for concurrent use.
type keyCounter struct {
	seed maphash.Seed

	mutex unfair.Mutex
	// pending holds the requests that the sketches lack, and pendingBytes their keys.
	pending      []pendingKey
	pendingBytes []byte
	// sketches is indexed by the parity of an interval, and by the Metric that decides which keys it keeps.
	sketches [2][metricCount]sketch
}

type pendingKey struct {
	interval int64
	keyBytes int
	counts   Counts
}

func (c *keyCounter) addKey(interval int64, key []byte, counts Counts) {
	key = key[:min(len(key), maxKeyBytes)]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pendingBytes = append(c.pendingBytes, key...)
	if c.pending = append(c.pending, pendingKey{interval, len(key), counts}); len(c.pending) == pendingKeyCount {
		c.countPendingLocked()
	}
}

func (c *keyCounter) countPendingLocked() {
	keys := c.pendingBytes
	for _, next := range c.pending {
		key := keys[:next.keyBytes]
		hash := maphash.Bytes(c.seed, key)
		for metric, weight := range next.counts {
			if weight > 0 {
				c.sketches[next.interval%2][metric].addKey(next.interval, key, hash, weight, next.counts)
			}
		}
		keys = keys[next.keyBytes:]
	}
	c.pending, c.pendingBytes = c.pending[:0], c.pendingBytes[:0]
}

// computeBounds returns a lower bound of every count of the heaviest keys of interval.
func (c *keyCounter) computeBounds(interval int64) map[string]Counts {
	// Requests wait only for the copy.
	bounds, copied := map[string]Counts{}, &sketch{}
	for metric := range metricCount {
		c.mutex.Lock()
		c.countPendingLocked()
		*copied = c.sketches[interval%2][metric]
		c.mutex.Unlock()
		if copied.interval == interval {
			copied.raiseBounds(bounds)
		}
	}
	return bounds
}
