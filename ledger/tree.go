package ledger

import (
	"crypto/sha256"
	"math/bits"
)

const (
	leafHashPrefix = 0
	nodeHashPrefix = 1
)

// HashLeaf returns the RFC 6962 leaf hash of a record's body.
func HashLeaf(body []byte) (hash Hash) {
	hasher := sha256.New()
	hasher.Write([]byte{leafHashPrefix})
	hasher.Write(body)
	hasher.Sum(hash[:0])
	return hash
}

func hashChildren(left, right *Hash) Hash {
	input := [1 + 2*sha256.Size]byte{nodeHashPrefix}
	copy(input[1:], left[:])
	copy(input[1+sha256.Size:], right[:])
	return sha256.Sum256(input[:])
}

// Tree is the compact range of an RFC 6962 Merkle tree: the roots of its
// maximal complete subtrees, which suffice to append and to compute the root.
// The zero value is the empty tree. A Tree can be copied and compared with ==.
//
// It replaces compact.Range of transparency-dev/merkle, which allocates for
// every hash, because each replica appends each record on the apply path.
type Tree struct {
	size Version
	// subtrees[level] covers 2^level leaves if that bit of size is set, and is zero otherwise.
	subtrees [64]Hash
}

// GetSize returns the number of leaves, which is the last version.
func (t *Tree) GetSize() Version {
	return t.size
}

// AppendLeaf appends the record with the given body.
func (t *Tree) AppendLeaf(body []byte) {
	t.appendSubtree(0, HashLeaf(body))
}

// appendSubtree appends a complete subtree of 2^level leaves; size must be a
// multiple of that. If this completes a block, it returns the block's hash.
func (t *Tree) appendSubtree(level int, hash Hash) (blockHash Hash) {
	previousSize := t.size
	t.size += 1 << level
	for ; previousSize&(1<<level) != 0; level++ {
		hash = hashChildren(&t.subtrees[level], &hash)
		t.subtrees[level] = Hash{}
		if level+1 == blockLevel {
			blockHash = hash
		}
	}
	t.subtrees[level] = hash
	return blockHash
}

// CompleteBlock advances the tree to the next multiple of BlockVersions, given
// the hash of the whole block that ends there.
func (t *Tree) CompleteBlock(blockHash Hash) {
	t.size -= t.size % BlockVersions
	clear(t.subtrees[:blockLevel])
	t.appendSubtree(blockLevel, blockHash)
}

// GetRootHash returns the Merkle tree hash.
func (t *Tree) GetRootHash() Hash {
	if t.size == 0 {
		return sha256.Sum256(nil)
	}
	root := t.subtrees[bits.TrailingZeros64(uint64(t.size))]
	for levels := uint64(t.size & (t.size - 1)); levels != 0; levels &= levels - 1 {
		root = hashChildren(&t.subtrees[bits.TrailingZeros64(levels)], &root)
	}
	return root
}

// appendEncoding appends the subtree roots from left to right.
func (t *Tree) appendEncoding(buffer []byte) []byte {
	for level := len(t.subtrees) - 1; level >= 0; level-- {
		if t.size&(1<<level) != 0 {
			buffer = append(buffer, t.subtrees[level][:]...)
		}
	}
	return buffer
}

func getTreeEncodingSize(size Version) int {
	return bits.OnesCount64(uint64(size)) * sha256.Size
}

// decodeTree reads getTreeEncodingSize(size) bytes.
func decodeTree(size Version, encoding []byte) Tree {
	tree := Tree{size: size}
	for level := len(tree.subtrees) - 1; level >= 0; level-- {
		if size&(1<<level) != 0 {
			tree.subtrees[level], encoding = Hash(encoding), encoding[sha256.Size:]
		}
	}
	return tree
}

// GetSubtreeHash returns the root of the compact range's subtree of 2^level
// leaves. That bit of the size must be set.
func (t *Tree) GetSubtreeHash(level int) Hash {
	return t.subtrees[level]
}

// HashWithLeaf returns the root of the subtree of 2^level leaves that the next
// record, which has the given body, completes.
func (t *Tree) HashWithLeaf(level int, body []byte) Hash {
	return t.HashWithLeafHash(level, HashLeaf(body))
}

// HashWithLeafHash is HashWithLeaf, given the result of HashLeaf.
func (t *Tree) HashWithLeafHash(level int, hash Hash) Hash {
	return t.foldSubtrees(0, level, hash)
}

// HashWithBlock returns the root of the subtree of 2^level leaves that the
// current block, which has blockHash, completes.
func (t *Tree) HashWithBlock(level int, blockHash Hash) Hash {
	return t.foldSubtrees(blockLevel, level, blockHash)
}

func (t *Tree) foldSubtrees(startLevel, endLevel int, hash Hash) Hash {
	for level := startLevel; level < endLevel; level++ {
		hash = hashChildren(&t.subtrees[level], &hash)
	}
	return hash
}

// GetPrefix returns the tree of size, which must equal the size of t with some
// number of its lowest bits cleared.
func (t *Tree) GetPrefix(size Version) Tree {
	prefix := Tree{size: size}
	level := bits.TrailingZeros64(uint64(size))
	copy(prefix.subtrees[level:], t.subtrees[level:])
	return prefix
}

// GetPartialBlock returns the tree of only the leaves after the last complete block.
func (t *Tree) GetPartialBlock() Tree {
	partial := Tree{size: t.size % BlockVersions}
	copy(partial.subtrees[:], t.subtrees[:blockLevel])
	return partial
}

// AppendLeafHash is AppendLeaf, given the result of HashLeaf.
func (t *Tree) AppendLeafHash(hash Hash) {
	t.appendSubtree(0, hash)
}
