package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
)

const (
	maxIntervalBytes    = 1 << 30
	preloadIntervalKeys = 25_000
)

// workload overwrites a Zipf-distributed container and adds an event per handoff.
type workload struct {
	containerCount                              uint64
	intervalCount, intervalHandoffs, valueBytes int
	// isPreloaded also replaces the Zipf distribution by a uniform one.
	isPreloaded bool
	sizeDivisor int64
}

func (w workload) getPreloadIntervalCount() int {
	if !w.isPreloaded {
		return 0
	}
	return int((w.containerCount + preloadIntervalKeys - 1) / preloadIntervalKeys)
}

func (w workload) getMeasuredIntervalCount() int {
	if !w.isPreloaded {
		return w.intervalCount
	}
	return (w.intervalCount + 1) / 2
}

func (w workload) formatPreloadedKey(index uint64) string {
	return "container/" + strconv.FormatUint(1<<56+index*(1<<56/w.containerCount), 36)
}

type keyWrite struct {
	key   string
	value []byte
}

func (w workload) checkLimits() error {
	if w.containerCount < 2 || w.sizeDivisor < 1 || w.sizeDivisor > 1024 {
		return fmt.Errorf("containers=%d size-divisor=%d, expected at least 2, and 1 to 1024", w.containerCount, w.sizeDivisor)
	}
	if min(w.intervalCount, w.intervalHandoffs, w.valueBytes) < 1 || w.intervalHandoffs > maxIntervalBytes/2/w.valueBytes {
		return fmt.Errorf("intervals=%d interval-handoffs=%d value-bytes=%d, expected positive values and at most %d value bytes per interval",
			w.intervalCount, w.intervalHandoffs, w.valueBytes, maxIntervalBytes)
	}
	return nil
}

// iterateIntervals yields the same writes on every call, and reuses their memory.
func (w workload) iterateIntervals(yield func(interval int, writes []keyWrite) bool) {
	source := rand.NewChaCha8([32]byte{})
	zipf := rand.NewZipf(rand.New(source), 1.001, 10, w.containerCount-1)
	preloadIntervalCount := w.getPreloadIntervalCount()
	for interval := range preloadIntervalCount {
		var writes []keyWrite
		for index := uint64(interval) * preloadIntervalKeys; index < w.containerCount && len(writes) < preloadIntervalKeys; index++ {
			writes = append(writes, keyWrite{key: w.formatPreloadedKey(index), value: make([]byte, w.valueBytes)})
			_, _ = source.Read(writes[len(writes)-1].value)
		}
		if !yield(interval, writes) {
			return
		}
	}
	writes := make([]keyWrite, 2*w.intervalHandoffs)
	values := make([]byte, len(writes)*w.valueBytes)
	for index := range writes {
		writes[index].value = values[index*w.valueBytes:][:w.valueBytes]
	}
	for interval := range w.intervalCount {
		_, _ = source.Read(values) // It cannot fail.
		for index := 0; index < len(writes); index += 2 {
			if w.isPreloaded {
				writes[index].key = w.formatPreloadedKey(source.Uint64() % w.containerCount)
				writes[index+1].key = w.formatPreloadedKey(source.Uint64()%w.containerCount) + "/" + strconv.FormatUint(source.Uint64()>>24, 36)
				continue
			}
			container := strconv.FormatUint(1<<56|zipf.Uint64()*0x9e3779b97f4a7c15>>8, 36)
			writes[index].key = "container/" + container
			writes[index+1].key = "event/" + container + "/" + strconv.FormatUint(source.Uint64()>>24, 36)
		}
		if !yield(preloadIntervalCount+interval, writes) {
			return
		}
	}
}

// verifyState compares the keys and the value checksums in state with a replay of the workload.
func (w workload) verifyState(state *pebble.DB) (err error) {
	expected := map[string]uint32{}
	for _, writes := range w.iterateIntervals {
		for _, write := range writes {
			expected[write.key] = crc32.ChecksumIEEE(write.value)
		}
	}
	iterator, err := state.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	keyCount := 0
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		checksum, exists := expected[string(iterator.Key())]
		if actual := crc32.ChecksumIEEE(iterator.Value()); !exists || actual != checksum {
			return fmt.Errorf("key %q has value checksum %08x, expected %08x (exists=%t)", iterator.Key(), actual, checksum, exists)
		}
		keyCount++
	}
	if keyCount != len(expected) {
		return fmt.Errorf("state has %d keys, expected %d", keyCount, len(expected))
	}
	return nil
}
