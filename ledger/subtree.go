package ledger

// GetSubtreeHash returns the root of the compact range's subtree of 2^level
// leaves. That bit of the size must be set.
func (t *Tree) GetSubtreeHash(level int) Hash {
	return t.subtrees[level]
}

// HashWithLeaf returns the root of the subtree of 2^level leaves that the next
// record, which has the given body, completes.
func (t *Tree) HashWithLeaf(level int, body []byte) Hash {
	return t.foldSubtrees(0, level, HashLeaf(body))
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
