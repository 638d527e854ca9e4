package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
)

const maxIntervalBytes = 1 << 30

// workload overwrites a Zipf-distributed container and adds an event per handoff.
type workload struct {
	containerCount                              uint64
	intervalCount, intervalHandoffs, valueBytes int
}

type keyWrite struct {
	key   string
	value []byte
}

func (w workload) checkLimits() error {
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
	writes := make([]keyWrite, 2*w.intervalHandoffs)
	values := make([]byte, len(writes)*w.valueBytes)
	for index := range writes {
		writes[index].value = values[index*w.valueBytes:][:w.valueBytes]
	}
	for interval := range w.intervalCount {
		_, _ = source.Read(values) // It cannot fail.
		for index := 0; index < len(writes); index += 2 {
			container := strconv.FormatUint(1<<56|zipf.Uint64()*0x9e3779b97f4a7c15>>8, 36)
			writes[index].key = "container/" + container
			writes[index+1].key = "event/" + container + "/" + strconv.FormatUint(source.Uint64()>>24, 36)
		}
		if !yield(interval, writes) {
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
