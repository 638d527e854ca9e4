package chunkstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"

	"hubbard.example/ledgerkv/ledger"
)

// No file is trusted. The unsealed chunks have their trees and block hashes in
// memory. A sealed chunk, local or pruned, is authenticated by the header of a
// later chunk that holds the root of a subtree around the requested version. That
// header is authenticated in the same way, with a subtree at least twice as
// large, so the path reaches memory after a logarithmic number of chunks.
//
// Each comparison has an authenticated hash on one side and bytes of a single
// chunk on the other, so a mismatch identifies the chunk to repair.

const (
	// indexPageEntries index entries share one digest of a chunkSummary.
	indexPageEntries = 64
	// summaryReadEntries index entries are read at a time to compute a chunkSummary.
	summaryReadEntries = 64 * indexPageEntries

	maxSummaryCacheBytes   = 16 << 20
	maxCachedBoundaryCount = 2048
	// maxIndexPageCacheBytes holds the index of 25 million versions.
	maxIndexPageCacheBytes = 16 << 20
	// indexPageOverheadBytes is the memory of a cached page beyond its entries.
	indexPageOverheadBytes = 192
)

// chunkSummary is what the header and the index of a sealed chunk claim. It is immutable.
type chunkSummary struct {
	header ledger.ChunkHeader
	// sizeBytes is the size of the chunk, whose trailer was valid.
	sizeBytes int64
	// end is the tree after the last block that ends in the chunk or, if none does, after the last record.
	// If a prefix of end is authentic and longer than header.Tree, so are that tree and the block hashes in the prefix.
	end ledger.Tree
	// pageDigests ties each later read of the index to the bytes that gave end.
	pageDigests []ledger.Hash
}

// getBoundaryTree returns the authentic tree of size, from later chunks alone. size
// is the last version of a sealed chunk, with some number of its lowest bits cleared.
func (s *Store) getBoundaryTree(size ledger.Version) (ledger.Tree, error) {
	// The tree is a prefix of every tree from size up to, and excluding, mergeSize.
	mergeSize := size + size&-size
	s.mutex.Lock()
	live := &s.unsealed[0].builder.GetHeader().Tree
	s.mutex.Unlock()
	if mergeSize > live.GetSize() {
		return live.GetPrefix(size), nil
	}
	if tree, found := s.boundaryTrees.Get(size); found {
		return tree, nil
	}
	tree, err := s.readBoundaryTree(size, mergeSize)
	if errors.Is(err, ErrArchiveUnavailable) {
		if attested, found := s.findAttestedTree(size, mergeSize); found {
			tree, err = attested, nil
		}
	}
	if err == nil {
		s.boundaryTrees.Put(size, tree, 1)
	}
	return tree, err
}

// readBoundaryTree takes the tree of size from the header of the chunk that holds version mergeSize.
func (s *Store) readBoundaryTree(size, mergeSize ledger.Version) (ledger.Tree, error) {
	view, err := s.openView(mergeSize)
	if err != nil {
		return ledger.Tree{}, err
	}
	// The file is closed before the recursion, which thus holds one descriptor.
	err = view.loadSummary()
	closeReadOnly(view.file)
	if err == nil && view.name.FirstVersion <= size {
		err = view.reportError(0, fmt.Errorf("%w: another chunk that holds version %d overlaps it", ledger.ErrCorrupt, size))
	}
	if err == nil {
		err = view.authenticateIndex(mergeSize)
	}
	if err != nil {
		return ledger.Tree{}, err
	}
	return view.summary.header.Tree.GetPrefix(size), nil
}

// authenticateIndex authenticates the tree in the header, and the hashes of the blocks through that of version.
func (v *chunkView) authenticateIndex(version ledger.Version) error {
	if !v.name.IsSealed() {
		return nil
	}
	if err := v.loadSummary(); err != nil {
		return err
	}
	end := &v.summary.end
	if version = min(version, end.GetSize()); version <= v.authenticatedSize {
		return nil
	}
	// The shortest prefix that covers version depends on the fewest later chunks.
	level := bits.Len64(uint64(end.GetSize()^(version-1))) - 1
	size := end.GetSize() >> level << level
	expected, err := v.store.getBoundaryTree(size)
	if err != nil {
		return err
	}
	if actual := end.GetPrefix(size); actual != expected {
		return v.reportError(v.framesEnd, newHashError(1, size, actual.GetRootHash(), expected.GetRootHash()))
	}
	v.authenticatedSize = size
	return nil
}

func newHashError(first, last ledger.Version, actual, expected ledger.Hash) error {
	return fmt.Errorf("%w: the hash of versions %d to %d is %s, and %s in the ledger's Merkle tree", ledger.ErrCorrupt, first, last, actual, expected)
}

func (v *chunkView) loadSummary() (err error) {
	if v.summary == nil {
		v.summary, _ = v.store.summaries.Get(v.name)
	}
	if v.summary != nil {
		return nil
	}
	summary, err := v.computeSummary()
	if err != nil {
		return err
	}
	v.summary = summary
	v.store.summaries.Put(v.name, summary, int(unsafe.Sizeof(*summary))+cap(summary.pageDigests)*sha256.Size)
	return nil
}

func (v *chunkView) computeSummary() (*chunkSummary, error) {
	header, err := v.readHeader()
	if err != nil {
		return nil, err
	}
	summary := &chunkSummary{header: header, sizeBytes: v.sizeBytes, end: header.Tree}
	completeCount := ledger.GetBlockIndex(v.name.FirstVersion, v.lastVersion+1)
	for start := 0; start < v.getBlockCount(); start += summaryReadEntries {
		end := min(start+summaryReadEntries, v.getBlockCount())
		entries, err := v.readSection(v.getEntryOffset(start), (end-start)*ledger.BlockEntryBytes)
		if err != nil {
			return nil, err
		}
		for page := range slices.Chunk(entries, indexPageEntries*ledger.BlockEntryBytes) {
			digest := sha256.Sum256(page)
			summary.pageDigests = append(summary.pageDigests, digest)
			v.store.cacheIndexPage(digest, page)
		}
		for index := start; index < min(end, completeCount); index++ {
			block, err := ledger.ParseBlockEntry(entries[(index-start)*ledger.BlockEntryBytes:])
			if err != nil {
				return nil, v.reportError(v.getEntryOffset(index), err)
			}
			summary.end.CompleteBlock(block.Hash)
		}
	}
	if completeCount == 0 {
		err = v.appendAllLeaves(&summary.end)
	}
	return summary, err
}

// getStartTree returns the authentic tree before the chunk. The caller must not modify it.
func (v *chunkView) getStartTree() (*ledger.Tree, error) {
	if err := v.authenticateIndex(v.name.FirstVersion); err != nil {
		return nil, err
	}
	return &v.summary.header.Tree, nil
}

// readBlock returns the index entry of the block that holds version. Its hash is
// authentic, and covers the block through the end of the view at most.
func (v *chunkView) readBlock(version ledger.Version) (ledger.BlockEntry, error) {
	if err := v.authenticateIndex(version); err != nil {
		return ledger.BlockEntry{}, err
	}
	block, err := v.readEntry(ledger.GetBlockIndex(v.name.FirstVersion, version))
	if err != nil || getBlockLastVersion(version) <= v.lastVersion {
		return block, err
	}
	end := v.summary.end
	if v.name.IsSealed() {
		end, err = v.store.getBoundaryTree(v.lastVersion)
	}
	partial := end.GetPartialBlock()
	block.Hash = partial.GetRootHash()
	return block, err
}

// readEntry returns an index entry as it was when the summary was computed.
func (v *chunkView) readEntry(index int) (ledger.BlockEntry, error) {
	if !v.name.IsSealed() {
		if index == ledger.GetBlockIndex(v.name.FirstVersion, v.lastVersion+1) {
			return ledger.BlockEntry{Offset: v.blocks[index].Offset}, nil // The writer may be setting the hash.
		}
		return v.blocks[index], nil
	}
	if start := index - index%indexPageEntries; v.page == nil || start != v.pageStart {
		page, err := v.readIndexPage(start)
		if err != nil {
			return ledger.BlockEntry{}, err
		}
		v.page, v.pageStart = page, start
	}
	block, err := ledger.ParseBlockEntry(v.page[(index-v.pageStart)*ledger.BlockEntryBytes:])
	if err != nil {
		return block, v.reportError(v.getEntryOffset(index), err)
	}
	return block, nil
}

// readIndexPage returns the entries from index start, which the caller must not modify. A page of an archived
// chunk comes from the cache if possible, since the Archive transfers a whole segment for it. A local chunk is
// always read, so that its damage is found and repaired.
func (v *chunkView) readIndexPage(start int) ([]byte, error) {
	digest := v.summary.pageDigests[start/indexPageEntries]
	_, isArchived := v.file.(archivedFile)
	if isArchived {
		if page, found := v.store.indexPages.Get(digest); found {
			return page, nil
		}
	}
	page, err := v.readSection(v.getEntryOffset(start), min(indexPageEntries, v.getBlockCount()-start)*ledger.BlockEntryBytes)
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(page) != digest {
		return nil, v.reportError(v.getEntryOffset(start), fmt.Errorf("%w: the index has changed since an earlier read", ledger.ErrCorrupt))
	}
	if isArchived {
		v.store.cacheIndexPage(digest, page)
	}
	return page, nil
}

// cacheIndexPage stores a copy of page under its SHA-256, so no cached page can become stale. Without an Archive nothing would read it.
func (s *Store) cacheIndexPage(digest ledger.Hash, page []byte) {
	if s.archive.Load() != nil {
		s.indexPages.Put(digest, slices.Clone(page), len(page)+indexPageOverheadBytes)
	}
}

func (v *chunkView) getEntryOffset(index int) int64 {
	return v.framesEnd + int64(len(ledger.FooterMagic)+index*ledger.BlockEntryBytes)
}
