package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"hubbard.example/ledgerkv/internal/base/cacheline"
)

const (
	// filterName is stored in each table and versions the format. A table with
	// another name is read without its filter.
	filterName = "ledgerkv.SplitBlockBloom.1"
	// filterBitsPerKey is high because a lookup probes dozens of filters.
	filterBitsPerKey = 16
	// The tiers have most of those filters and few of the keys, so they get more than the bottom run.
	ingestedExtraBitsPerKey, upperExtraBitsPerKey = 12, 8
	filterBlockBytes                              = 32
)

// bloomFilter is a split block Bloom filter: a key sets two bits in each
// little-endian word of one block. Unlike Pebble's filter, it is probed with
// one hash for all tables and with no unpredictable branch, so the cache misses
// of consecutive probes overlap.
type bloomFilter []byte

// filterProbe selects a block and the bits to test in it.
type filterProbe struct {
	blockHash uint64 // 32 bits
	masks     [filterBlockBytes / 8]uint64
}

func newFilterProbe(keyHash uint64) filterProbe {
	probe := filterProbe{blockHash: keyHash >> 32}
	// The high bits of the product depend on every bit of keyHash.
	bitIndexes := keyHash * 0x9e3779b97f4a7c15
	for index := range probe.masks {
		probe.masks[index] = 1<<(bitIndexes>>58) | 1<<(bitIndexes>>52&63)
		bitIndexes <<= 12
	}
	return probe
}

type filterBlock [filterBlockBytes]byte

// fullFilterBlock admits every key.
var fullFilterBlock = filterBlock(bytes.Repeat([]byte{0xff}, filterBlockBytes))

// getBlock returns fullFilterBlock if f is empty, which stands for no filter.
func (f bloomFilter) getBlock(probe *filterProbe) *filterBlock {
	if len(f) < filterBlockBytes {
		return &fullFilterBlock
	}
	blockIndex := probe.blockHash * uint64(len(f)/filterBlockBytes) >> 32
	return (*filterBlock)(f[blockIndex*filterBlockBytes:])
}

// findMissingBits returns 0 if the block admits the key of probe.
func (b *filterBlock) findMissingBits(probe *filterProbe) uint64 {
	return probe.masks[0]&^binary.LittleEndian.Uint64(b[0:]) | probe.masks[1]&^binary.LittleEndian.Uint64(b[8:]) |
		probe.masks[2]&^binary.LittleEndian.Uint64(b[16:]) | probe.masks[3]&^binary.LittleEndian.Uint64(b[24:])
}

func (f bloomFilter) mayContain(key []byte) bool {
	probe := newFilterProbe(xxhash.Sum64(key))
	return f.getBlock(&probe).findMissingBits(&probe) == 0
}

// loadBlocks starts to load the blocks of at most probeGroupSize keys, so that the cache misses of their probes overlap.
func (f bloomFilter) loadBlocks(keyHashes []uint64) {
	var loader cacheline.Loader
	for _, keyHash := range keyHashes {
		cacheline.AddPointer(&loader, f.getBlock(&filterProbe{blockHash: keyHash >> 32}))
	}
	loader.StartLoads()
}

// filterChecker confirms that a filter admits every key of its table. It probes probeGroupSize keys at a time.
type filterChecker struct {
	filter bloomFilter
	// pendingHashes are those of the keys after the first checkedCount.
	pendingHashes []uint64
	checkedCount  int64
}

// addKey may report an earlier key. checkPendingKeys follows its last call.
func (c *filterChecker) addKey(key []byte) error {
	if c.pendingHashes = append(c.pendingHashes, xxhash.Sum64(key)); len(c.pendingHashes) < probeGroupSize {
		return nil
	}
	return c.checkPendingKeys()
}

func (c *filterChecker) checkPendingKeys() error {
	c.filter.loadBlocks(c.pendingHashes)
	for _, keyHash := range c.pendingHashes {
		if probe := newFilterProbe(keyHash); c.filter.getBlock(&probe).findMissingBits(&probe) != 0 {
			return fmt.Errorf("the table's filter excludes the key of the row with index %d", c.checkedCount)
		}
		c.checkedCount++
	}
	c.pendingHashes = c.pendingHashes[:0]
	return nil
}

// filterPolicy implements pebble.FilterPolicy with bloomFilter.
type filterPolicy struct{}

func (filterPolicy) Name() string { return filterName }

func (filterPolicy) MayContain(_ pebble.FilterType, filter, key []byte) bool {
	return bloomFilter(filter).mayContain(key)
}

func (filterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter { return &filterWriter{} }

// keyHashesPerPage is a multiple of probeGroupSize.
const keyHashesPerPage = 8 << 10

// keyHashPages holds no more than the tables in progress have needed. One growing list per table
// would keep several times that, and its copies cannot be preempted.
var keyHashPages = sync.Pool{New: func() any { return new([keyHashesPerPage]uint64) }}

// filterWriter implements pebble.FilterWriter.
type filterWriter struct {
	// pages holds the hashes of keyCount keys.
	pages           []*[keyHashesPerPage]uint64
	keyCount        int
	extraBitsPerKey int
}

func (w *filterWriter) AddKey(key []byte) {
	index := w.keyCount % keyHashesPerPage
	if index == 0 {
		w.pages = append(w.pages, keyHashPages.Get().(*[keyHashesPerPage]uint64))
	}
	w.pages[len(w.pages)-1][index] = xxhash.Sum64(key)
	w.keyCount++
}

func (w *filterWriter) Finish(buffer []byte) []byte {
	start, blockCount := len(buffer), 1+w.keyCount*(filterBitsPerKey+w.extraBitsPerKey)/(8*filterBlockBytes)
	buffer = append(buffer, make([]byte, blockCount*filterBlockBytes)...)
	for index, page := range w.pages {
		bloomFilter(buffer[start:]).addKeyHashes(page[:min(w.keyCount-index*keyHashesPerPage, keyHashesPerPage)])
		keyHashPages.Put(page)
	}
	w.pages, w.keyCount = nil, 0
	return buffer
}

func (f bloomFilter) addKeyHashes(keyHashes []uint64) {
	for group := range slices.Chunk(keyHashes, probeGroupSize) {
		f.loadBlocks(group)
		for _, keyHash := range group {
			probe := newFilterProbe(keyHash)
			block := f.getBlock(&probe)
			for index, mask := range probe.masks {
				word := block[8*index:]
				binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
			}
		}
	}
}
