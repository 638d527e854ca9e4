package session

import (
	"bytes"
	"sync"
)

// cachedFragmentCount covers an append of 1 MiB in the smallest fragments of a link that is not saturated. The cache holds at most 4 MiB.
const cachedFragmentCount = 32

// sharedFragments serves all Senders, since a leader sends each entry to its followers at about the same time.
var sharedFragments fragmentCache

// fragmentCache holds the last fragments that were compressed. It is safe for concurrent use.
//
// Invariant: the key is a copy of the content, so a hit is right whatever became of the buffer that was compressed.
type fragmentCache struct {
	mutex sync.Mutex
	slots [cachedFragmentCount]cachedFragment
	// missCount also selects the next slot.
	missCount int
}

type cachedFragment struct {
	content []byte
	result  *compressionResult
}

// compressionResult is immutable after once.
type compressionResult struct {
	once       sync.Once
	compressed []byte
}

// compressOnce is compressFragment for content that is not empty. maxBytes must be equal for equal content. The caller must not modify the result.
func (c *fragmentCache) compressOnce(content []byte, maxBytes int) []byte {
	result := c.findResult(content)
	result.once.Do(func() { result.compressed = compressFragment(Message{Tail: content}, maxBytes) })
	return result.compressed
}

func (c *fragmentCache) findResult(content []byte) *compressionResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for age := range min(c.missCount, cachedFragmentCount) {
		if slot := &c.slots[(c.missCount-1-age)%cachedFragmentCount]; bytes.Equal(slot.content, content) {
			return slot.result
		}
	}
	slot := &c.slots[c.missCount%cachedFragmentCount]
	c.missCount++
	slot.content, slot.result = append(slot.content[:0], content...), &compressionResult{}
	return slot.result
}
