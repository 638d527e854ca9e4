package transaction

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

// MaxPartitionCount bounds the partitions that a node tests for each write of a watched prefix.
const MaxPartitionCount = 256

// Partition is the keys whose HashKey modulo Count is Index. The zero value is every key.
type Partition struct {
	Index, Count int
}

// HashKey is the CRC-32 of zlib. Consumers store their position by partition, so no release may change it.
func HashKey(key []byte) uint32 {
	return crc32.ChecksumIEEE(key)
}

// ContainsHash reports whether the partition has the keys with this result of HashKey.
func (p Partition) ContainsHash(hash uint32) bool {
	return p.Count <= 1 || int(hash%uint32(p.Count)) == p.Index
}

// ParsePartition parses INDEX/COUNT.
func ParsePartition(text string) (Partition, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 16)
	count, countErr := strconv.ParseUint(countText, 10, 16)
	if indexErr != nil || countErr != nil || index >= count || count > MaxPartitionCount {
		return Partition{}, fmt.Errorf("is %.40q, expected INDEX/COUNT with a count from 1 to %d and an index from 0 to COUNT-1", text, MaxPartitionCount)
	}
	return Partition{Index: int(index), Count: int(count)}, nil
}
