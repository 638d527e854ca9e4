package chunkstore

import (
	"fmt"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"hubbard.example/ledgerkv/ledger"
)

// ProveInclusion returns the RFC 6962 inclusion proof of version in the tree of treeSize.
func (s *Store) ProveInclusion(version, treeSize ledger.Version) ([][]byte, error) {
	nodes, err := proof.Inclusion(uint64(version-1), uint64(treeSize))
	if err != nil {
		return nil, fmt.Errorf("prove inclusion of version %d: %w", version, err)
	}
	return s.buildProof(nodes, version-1, treeSize)
}

// ProveConsistency returns the RFC 6962 proof that the tree of treeSize extends that of oldSize.
func (s *Store) ProveConsistency(oldSize, treeSize ledger.Version) ([][]byte, error) {
	nodes, err := proof.Consistency(uint64(oldSize), uint64(treeSize))
	if err != nil {
		return nil, fmt.Errorf("prove consistency with version %d: %w", oldSize, err)
	}
	return s.buildProof(nodes, oldSize, treeSize)
}

// buildProof makes one forward pass from startSize to treeSize. Each node is in
// the compact range of one of these sizes, or is a right sibling, and those
// ascend. It reads no chunk before startSize.
func (s *Store) buildProof(nodes proof.Nodes, startSize, treeSize ledger.Version) ([][]byte, error) {
	cursor := treeCursor{reader: s.NewRecordReader()}
	defer cursor.reader.Close()
	hashes := make([][]byte, len(nodes.IDs))
	collectCompactRange := func(size ledger.Version) error {
		err := cursor.advanceTo(size)
		for index, node := range nodes.IDs {
			if isInCompactRange(node, size) {
				hash := cursor.tree.GetSubtreeHash(int(node.Level))
				hashes[index] = hash[:]
			}
		}
		return err
	}
	if err := collectCompactRange(startSize); err != nil {
		return nil, err
	}
	for index, node := range nodes.IDs {
		if hashes[index] == nil && !isInCompactRange(node, treeSize) {
			hash, err := cursor.getSubtreeHash(node)
			if err != nil {
				return nil, err
			}
			hashes[index] = hash[:]
		}
	}
	if err := collectCompactRange(treeSize); err != nil {
		return nil, err
	}
	cursor.cacheTree()
	return nodes.Rehash(hashes, rfc6962.DefaultHasher.HashChildren)
}

func isInCompactRange(node compact.NodeID, size ledger.Version) bool {
	return node.Index%2 == 0 && uint64(size)>>node.Level == node.Index+1
}

// treeCursor computes the authentic tree at ascending sizes from chunk headers, block
// hashes and at most one block of records per size.
type treeCursor struct {
	reader *RecordReader
	tree   ledger.Tree
}

const (
	// A cursor starts from a cached tree at a multiple of these sizes, since a chunk can have thousands of blocks.
	anchorVersions       = 16 * ledger.BlockVersions
	coarseAnchorVersions = 16 * anchorVersions
	maxCachedProofTrees  = 2048

	// A subtree from this level on usually ends in a later chunk than the proven version, and many proofs share it.
	minCachedSubtreeLevel = 14
	// maxCachedSubtreeCount hashes take about 2.5 MiB, and are all that the proofs in 268 million versions need.
	maxCachedSubtreeCount = 16 << 10
)

func (c *treeCursor) loadCachedTree(size ledger.Version) bool {
	tree, found := c.reader.store.proofTrees.Get(size)
	if found {
		c.tree = tree
	}
	return found
}

// cacheTree skips a tree with records that the replay of the WAL has yet to confirm.
func (c *treeCursor) cacheTree() {
	if store := c.reader.store; c.tree.GetSize() <= store.GetConfirmedID().Version {
		store.proofTrees.Put(c.tree.GetSize(), c.tree, 1)
	}
}

// advanceToBlock completes every block before that of version.
func (c *treeCursor) advanceToBlock(version ledger.Version) error {
	if err := c.reader.selectChunk(version); err != nil {
		return err
	}
	view, anchor := c.reader.view, (version-1)/anchorVersions*anchorVersions
	if c.tree.GetSize() < anchor && !c.loadCachedTree(anchor) && c.tree.GetSize() < anchor-anchor%coarseAnchorVersions {
		c.loadCachedTree(anchor - anchor%coarseAnchorVersions)
	}
	if c.tree.GetSize()+1 < view.name.FirstVersion {
		start, err := view.getStartTree()
		if err != nil {
			return err
		}
		c.tree = *start
	}
	for c.tree.GetSize()+1 < getBlockFirstVersion(version) {
		block, err := view.readBlock(c.tree.GetSize() + 1)
		if err != nil {
			return err
		}
		if c.tree.CompleteBlock(block.Hash); c.tree.GetSize() == anchor || c.tree.GetSize()%coarseAnchorVersions == 0 {
			c.cacheTree()
		}
	}
	return nil
}

// advanceTo makes c.tree the tree of size.
func (c *treeCursor) advanceTo(size ledger.Version) error {
	if size == c.tree.GetSize() || c.loadCachedTree(size) {
		return nil
	}
	if err := c.advanceToBlock(size); err != nil {
		return err
	}
	for c.tree.GetSize() < size {
		hash, err := c.reader.readLeafHash(c.tree.GetSize() + 1)
		if err != nil {
			return err
		}
		c.tree.AppendLeafHash(hash)
	}
	return nil
}

// getSubtreeHash is computeSubtreeHash, but need not move c.tree. Like cacheTree, it caches no hash of unconfirmed records.
func (c *treeCursor) getSubtreeHash(node compact.NodeID) (ledger.Hash, error) {
	store := c.reader.store
	if _, end := node.Coverage(); node.Level < minCachedSubtreeLevel || ledger.Version(end) > store.GetConfirmedID().Version {
		return c.computeSubtreeHash(node)
	}
	if hash, found := store.subtreeHashes.Get(node); found {
		return hash, nil
	}
	hash, err := c.computeSubtreeHash(node)
	if err == nil {
		store.subtreeHashes.Put(node, hash, 1)
	}
	return hash, err
}

// computeSubtreeHash returns the hash of a node that ends after c.tree.
func (c *treeCursor) computeSubtreeHash(node compact.NodeID) (hash ledger.Hash, err error) {
	_, end := node.Coverage()
	last := ledger.Version(end)
	if 1<<node.Level >= ledger.BlockVersions {
		if err := c.advanceToBlock(last); err != nil {
			return hash, err
		}
		block, err := c.reader.view.readBlock(last)
		return c.tree.HashWithBlock(int(node.Level), block.Hash), err
	}
	if err := c.advanceTo(last - 1); err != nil {
		return hash, err
	}
	hash, err = c.reader.readLeafHash(last)
	return c.tree.HashWithLeafHash(int(node.Level), hash), err
}
