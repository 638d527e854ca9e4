package engine

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/keyedhash"
)

// Whoever edits a block can recompute its checksum and its tag. A paged table therefore has a hash tree over all
// tagged blocks. An open table keeps the root in memory, and the manifest binds it, so no edit of the table alone
// gives a block that passes. The tree lies between the top index and the ID, where earlier releases read nothing:
//
//	the digest of each block, in the order of the file and in groups of digestsPerGroup
//	the directory: for each group, the offset of its first block and the group's digest
//	the digestRoot, as the content of one block
const (
	// A forgery needs a second preimage of one of the digests of a group.
	digestBytes         = 12
	digestsPerGroup     = 32
	digestGroupBytes    = digestsPerGroup * digestBytes
	directoryEntryBytes = 8 + digestBytes
	rootBlockBytes      = 8 + digestBytes + blockTrailerBytes
)

var errAlteredBlock error = &RejectedBlockError{errors.New("block contradicts the table's hash tree")}

type digest [digestBytes]byte

func computeDigest(content []byte) digest {
	hash := sha256.Sum256(content)
	return digest(hash[:])
}

// computeBlockDigest takes a block with its trailer and without its tag.
func computeBlockDigest(block []byte, offset int64) digest {
	var input [sha256.Size + 8]byte
	*(*[sha256.Size]byte)(input[:]) = sha256.Sum256(block)
	binary.LittleEndian.PutUint64(input[sha256.Size:], uint64(offset))
	return computeDigest(input[:])
}

// digestRoot is zero for a table without a hash tree.
type digestRoot struct {
	BlockCount      int64
	DirectoryDigest digest
}

func (r digestRoot) getDirectoryBytes() int64 {
	return (r.BlockCount + digestsPerGroup - 1) / digestsPerGroup * directoryEntryBytes
}

type hashTreeBuilder struct {
	digests      []byte
	groupOffsets []int64
}

func (b *hashTreeBuilder) addBlock(block []byte, offset int64) {
	if len(b.digests)%digestGroupBytes == 0 {
		b.groupOffsets = append(b.groupOffsets, offset)
	}
	blockDigest := computeBlockDigest(block, offset)
	b.digests = append(b.digests, blockDigest[:]...)
}

func (b *hashTreeBuilder) encodeTree() ([]byte, digestRoot) {
	var directory []byte
	for index, group := range slices.Collect(slices.Chunk(b.digests, digestGroupBytes)) {
		groupDigest := computeDigest(group)
		directory = append(binary.LittleEndian.AppendUint64(directory, uint64(b.groupOffsets[index])), groupDigest[:]...)
	}
	directoryDigest := computeDigest(directory)
	root := append(binary.LittleEndian.AppendUint64(nil, uint64(len(b.digests)/digestBytes)), directoryDigest[:]...)
	return slices.Concat(b.digests, directory, appendBlockTrailer(root, encodingPlain)), digestRoot{int64(len(b.digests) / digestBytes), directoryDigest}
}

// hashTree verifies the blocks of an open table.
type hashTree struct {
	root   digestRoot
	offset int64
	// directory is nil until its first use, and verified.
	directory atomic.Pointer[[]byte]
}

// readDigestRoot reads the root of the hash tree, if the table has one before idOffset.
func (r *pagedReader) readDigestRoot(idOffset int64) (root digestRoot, treeOffset int64, err error) {
	if treeOffset = r.footer.TopIndex.Offset + r.footer.TopIndex.SizeBytes + blockTagBytes; treeOffset == idOffset {
		return root, 0, nil
	}
	rootOffset := idOffset - rootBlockBytes
	err = r.readFixedBlock(location{rootOffset, rootBlockBytes}, &root)
	if err == nil && (treeOffset < 0 || root.BlockCount <= 0 || root.BlockCount > rootOffset || root.BlockCount*digestBytes+root.getDirectoryBytes() != rootOffset-treeOffset) {
		err = fmt.Errorf("hash tree of %d blocks does not fill offsets %d to %d", root.BlockCount, treeOffset, rootOffset)
	}
	return root, treeOffset, err
}

func (f *tableFile) loadDigestDirectory(ctx context.Context) ([]byte, error) {
	tree := &f.hashTree
	if loaded := tree.directory.Load(); loaded != nil {
		return *loaded, nil
	}
	directory := make([]byte, tree.root.getDirectoryBytes())
	if err := f.ReadAt(ctx, directory, tree.offset+tree.root.BlockCount*digestBytes); err != nil {
		return nil, err
	}
	if computeDigest(directory) != tree.root.DirectoryDigest {
		return nil, errAlteredBlock
	}
	tree.directory.Store(&directory)
	return directory, nil
}

// digestGroup is the group that a cursor has verified last.
type digestGroup struct {
	handle readaheadHandle
	buffer [digestGroupBytes]byte
	// sizeBytes is 0 unless buffer holds the group at index.
	index, sizeBytes int64
}

// verifyBlockDigest takes a block with its trailer and without its tag. group must be empty or from this file.
func (f *tableFile) verifyBlockDigest(ctx context.Context, block []byte, offset int64, group *digestGroup) error {
	tree := &f.hashTree
	if tree.root.BlockCount == 0 {
		return nil
	}
	tail := f.tail.Load()
	if tail == nil {
		return f.searchHashTree(ctx, block, offset, group)
	}
	hash := hashBlock(block, offset)
	if tail.verifiedBlocks.ContainsHash(hash) {
		return nil
	}
	err := f.searchHashTree(ctx, block, offset, group)
	if err == nil {
		tail.verifiedBlocks.AddHash(hash)
	}
	return err
}

// hashBlock takes the arguments of computeBlockDigest.
func hashBlock(block []byte, offset int64) keyedhash.Hash {
	return keyedhash.HashBytes(uint64(offset), block)
}

func (f *tableFile) searchHashTree(ctx context.Context, block []byte, offset int64, group *digestGroup) error {
	tree := &f.hashTree
	directory, err := f.loadDigestDirectory(ctx)
	if err != nil {
		return err
	}
	index := int64(max(sort.Search(len(directory)/directoryEntryBytes, func(index int) bool {
		return int64(binary.LittleEndian.Uint64(directory[index*directoryEntryBytes:])) > offset
	})-1, 0))
	if group.sizeBytes == 0 || group.index != index {
		groupOffset := tree.offset + index*digestGroupBytes
		if group.sizeBytes > 0 || offset == 0 {
			// A cursor that starts at the first block or needs a second group is a scan, so it reads ahead in full.
			group.handle.nextOffset, group.handle.consecutiveBytes = groupOffset, maxReadaheadBytes
		}
		group.sizeBytes, group.handle.file = 0, f
		content := group.buffer[:min(tree.root.BlockCount*digestBytes-index*digestGroupBytes, digestGroupBytes)]
		if err := group.handle.ReadAt(ctx, content, groupOffset); err != nil {
			return err
		}
		if computeDigest(content) != digest(directory[index*directoryEntryBytes+8:]) {
			return errAlteredBlock
		}
		group.index, group.sizeBytes = index, int64(len(content))
	}
	actual := computeBlockDigest(block, offset)
	for expected := range slices.Chunk(group.buffer[:group.sizeBytes], digestBytes) {
		if digest(expected) == actual {
			return nil
		}
	}
	return errAlteredBlock
}
