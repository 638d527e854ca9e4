package chunkstore

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/ledger"
)

// The leaf cache saves a read from hashing the large records that share its block, also after
// a restart. It is a sparse, unsynced file beside the ledger directory, with one page per slot:
// the block's first version, and each frame's size and leaf hash. Nothing in it is trusted, since a
// reader checks the leaves against the block's hash, so no failure to read or write it is an error.
const (
	leafCacheSuffix    = ".leaves-v1"
	leafCacheSlotBytes = 4 << 10
	leafCacheSlotCount = 16 << 10

	leafCacheHeaderBytes = 8
	encodedLeafBytes     = 4 + len(ledger.Hash{})
)

// leaf describes one frame of a chunk. The zero value is an unknown leaf.
type leaf struct {
	hash       ledger.Hash
	frameBytes int
}

// blockLeaves is indexed by getLeafIndex.
type blockLeaves [ledger.BlockVersions]leaf

func getLeafIndex(version ledger.Version) int {
	return int((version - 1) % ledger.BlockVersions)
}

func getLeafCacheOffset(version ledger.Version) int64 {
	return int64((version-1)/ledger.BlockVersions%leafCacheSlotCount) * leafCacheSlotBytes
}

// addAppendedLeafLocked caches the leaves of a large block at its last version.
func (s *Store) addAppendedLeafLocked(version ledger.Version, appended leaf) {
	if s.appendedLeaves[getLeafIndex(version)] = appended; version != getBlockLastVersion(version) {
		return
	}
	blockBytes := 0
	for _, known := range s.appendedLeaves {
		blockBytes += known.frameBytes
	}
	if blockBytes > windowBytes {
		s.unwrittenLeaves = append(s.unwrittenLeaves, encodeLeafSlot(version, &s.appendedLeaves))
	}
	s.appendedLeaves = blockLeaves{}
}

// encodeLeafSlot returns the slot of the block that holds version.
func encodeLeafSlot(version ledger.Version, leaves *blockLeaves) []byte {
	slot := binary.LittleEndian.AppendUint64(make([]byte, 0, leafCacheSlotBytes), uint64(getBlockFirstVersion(version)))
	for _, known := range leaves {
		slot = append(binary.LittleEndian.AppendUint32(slot, uint32(known.frameBytes)), known.hash[:]...)
	}
	return slot[:leafCacheSlotBytes]
}

func (s *Store) writeLeafSlot(slot []byte) {
	if file, err := s.fs.OpenReadWrite(s.directory+leafCacheSuffix, writeCategory); err == nil {
		_, _ = file.WriteAt(slot, getLeafCacheOffset(ledger.Version(binary.LittleEndian.Uint64(slot))))
		_ = file.Close()
	}
}

// readCachedLeaves returns the known leaves of the block that holds version.
func (s *Store) readCachedLeaves(version ledger.Version) (leaves blockLeaves, found bool) {
	file, err := s.fs.Open(s.directory+leafCacheSuffix, vfs.RandomReadsOption)
	if err != nil {
		return leaves, false
	}
	defer closeReadOnly(file)
	slot := make([]byte, leafCacheHeaderBytes+len(leaves)*encodedLeafBytes)
	if count, _ := file.ReadAt(slot, getLeafCacheOffset(version)); count < len(slot) || binary.LittleEndian.Uint64(slot) != uint64(getBlockFirstVersion(version)) {
		return leaves, false
	}
	for index := range leaves {
		encoded := slot[leafCacheHeaderBytes+index*encodedLeafBytes:]
		leaves[index] = leaf{hash: ledger.Hash(encoded[4:]), frameBytes: int(binary.LittleEndian.Uint32(encoded))}
	}
	return leaves, true
}
