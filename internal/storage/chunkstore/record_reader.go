package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// MaxReaderDescriptors and MaxReaderBytes bound one RecordReader, or one call that reads the Store.
	MaxReaderDescriptors = 2
	MaxReaderBytes       = 2 * ledger.MaxRecordBytes

	// windowBytes holds a whole block of records of up to 2 KiB, so that a lookup reads one range of frames.
	windowBytes = 128 << 10
)

var (
	windowPool      = sync.Pool{New: func() any { return new([windowBytes]byte) }}
	largeWindowPool = sync.Pool{New: func() any { return new([]byte) }}
)

// RecordReader reads authenticated records by version. It keeps the last chunk
// open, and the leaves of the last block. It is not safe for concurrent use.
type RecordReader struct {
	store *Store
	view  *chunkView
	// buffer backs window, and largeBuffer does for a larger frame.
	buffer      *[windowBytes]byte
	largeBuffer *[]byte
	// window holds the bytes of the chunk from windowOffset.
	window       []byte
	windowOffset int64
	// readaheadEnd is the offset after the last byte that the current call needs.
	readaheadEnd int64
	block        authenticBlock
}

// authenticBlock is the part of a block that lies in one chunk.
type authenticBlock struct {
	// first is 0 if there is none.
	first             ledger.Version
	offset, endOffset int64
	leaves            [ledger.BlockVersions]leaf
	// isInWindow is set if the window holds the very bytes that gave the leaves.
	isInWindow bool
	// hasCachedLeaves is set if sizes come from the leaf cache. The block's hash does not cover those.
	hasCachedLeaves bool
}

// NewRecordReader returns a reader, which the caller closes.
func (s *Store) NewRecordReader() *RecordReader {
	return &RecordReader{store: s}
}

// Close releases the file and the buffer, which a later read acquires again. It may follow the Close of the Store.
func (r *RecordReader) Close() {
	r.closeView()
	if r.buffer != nil {
		windowPool.Put(r.buffer)
		r.buffer = nil
	}
	if r.largeBuffer != nil {
		largeWindowPool.Put(r.largeBuffer)
		r.largeBuffer = nil
	}
}

func (r *RecordReader) closeView() {
	if r.view != nil {
		closeReadOnly(r.view.file)
	}
	r.view, r.window, r.block.first = nil, nil, 0
}

// selectChunk makes r.view the chunk that holds version.
func (r *RecordReader) selectChunk(version ledger.Version) error {
	if r.view != nil && r.view.name.FirstVersion <= version && version <= r.view.lastVersion {
		return nil
	}
	r.closeView()
	if last := r.store.GetLastID().Version; version == 0 || version > last {
		return fmt.Errorf("read record: version %d is %w, expected 1 to %d", version, ErrNotFound, last)
	}
	view, err := r.store.openView(version)
	if err == nil {
		r.view = view
	}
	return err
}

// VisitBodies passes the bodies of versions first through last to visit. A body
// is valid until the next one is read.
func (r *RecordReader) VisitBodies(first, last ledger.Version, visit func(body []byte) error) error {
	return r.visitFrames(first, last, func(frame []byte) error { return visit(frame[ledger.FrameHeaderBytes:]) })
}

func (r *RecordReader) visitFrames(first, last ledger.Version, visit func(frame []byte) error) (err error) {
	for first <= last && err == nil {
		if err = r.selectChunk(first); err == nil {
			end := min(last, r.view.lastVersion, getBlockLastVersion(first))
			err = r.visitBlock(first, end, visit)
			first = end + 1
		}
	}
	return err
}

// selectBlock makes r.block the block of r.view that holds version.
func (r *RecordReader) selectBlock(version ledger.Version) error {
	if first := max(r.view.name.FirstVersion, getBlockFirstVersion(version)); first != r.block.first {
		return r.authenticateBlock(first, true)
	}
	return nil
}

// readLeafHash returns the authentic leaf of version. It reads no record whose leaf is cached.
func (r *RecordReader) readLeafHash(version ledger.Version) (hash ledger.Hash, err error) {
	if err = r.selectChunk(version); err == nil {
		err = r.selectBlock(version)
	}
	if err != nil {
		return hash, err
	}
	return r.block.leaves[version-r.block.first].hash, nil
}

// visitBlock is visitFrames within one block of r.view.
func (r *RecordReader) visitBlock(first, last ledger.Version, visit func(frame []byte) error) error {
	block := &r.block
	if err := r.selectBlock(first); err != nil {
		return err
	}
	r.readaheadEnd = block.offset
	for _, known := range block.leaves[:last-block.first+1] {
		r.readaheadEnd += int64(known.frameBytes)
	}
	for version, offset := block.first, block.offset; version <= last; version++ {
		expected := &block.leaves[version-block.first]
		if version >= first {
			frame, err := r.readAuthenticFrame(version, offset, expected)
			if err != nil && block.hasCachedLeaves {
				if err := r.authenticateBlock(block.first, false); err != nil {
					return err
				}
				return r.visitBlock(version, last, visit)
			}
			if err != nil {
				return r.view.reportError(offset, err)
			}
			if err := visit(frame); err != nil {
				return err
			}
		}
		offset += int64(expected.frameBytes)
	}
	return nil
}

// authenticateBlock sets r.block to the block of r.view that starts at first.
func (r *RecordReader) authenticateBlock(first ledger.Version, mayUseCache bool) error {
	view, block := r.view, &r.block
	last := min(getBlockLastVersion(first), view.lastVersion)
	entry, err := view.readBlock(first)
	if err != nil {
		return err
	}
	block.first, block.offset, block.endOffset = 0, int64(entry.Offset), view.framesEnd
	if last < view.lastVersion {
		next, err := view.readEntry(ledger.GetBlockIndex(view.name.FirstVersion, last+1))
		if err != nil {
			return err
		}
		block.endOffset = int64(next.Offset)
	}
	// The first read then fills the window with the whole block, and no later one replaces it.
	r.window, r.readaheadEnd, block.isInWindow = nil, block.endOffset, block.endOffset-block.offset <= windowBytes
	var known blockLeaves
	if block.hasCachedLeaves = mayUseCache && !block.isInWindow; block.hasCachedLeaves {
		known, block.hasCachedLeaves = r.store.readCachedLeaves(first)
	}
	cached := known
	if err := r.completeLeaves(&known, first, last, entry); err != nil && block.hasCachedLeaves {
		return r.authenticateBlock(first, false)
	} else if err != nil {
		return err
	}
	if !block.isInWindow && known != cached {
		r.store.writeLeafSlot(encodeLeafSlot(first, &known))
	}
	copy(block.leaves[:], known[getLeafIndex(first):])
	block.first = first
	return nil
}

// completeLeaves reads the leaves of r.block that are not known, and compares the hash of all with that of entry.
func (r *RecordReader) completeLeaves(known *blockLeaves, first, last ledger.Version, entry ledger.BlockEntry) (err error) {
	var tree ledger.Tree
	if first == r.view.name.FirstVersion {
		tree = r.view.summary.header.Tree.GetPartialBlock()
	}
	offset := r.block.offset
	for index := getLeafIndex(first); index <= getLeafIndex(last); index++ {
		if known[index].frameBytes == 0 {
			if known[index], err = r.readLeaf(offset); err != nil {
				return r.view.reportError(offset, err)
			}
		}
		tree.AppendLeafHash(known[index].hash)
		offset += int64(known[index].frameBytes)
	}
	if actual := tree.GetRootHash(); actual != entry.Hash {
		return r.view.reportError(r.block.offset, newHashError(getBlockFirstVersion(first), last, actual, entry.Hash))
	}
	return nil
}

func (r *RecordReader) readLeaf(offset int64) (leaf, error) {
	header, err := r.readWindow(offset, ledger.FrameHeaderBytes)
	if err != nil {
		return leaf{}, err
	}
	frameBytes, err := ledger.GetFrameSize(header)
	if err != nil {
		return leaf{}, err
	}
	frame, err := r.readWindow(offset, frameBytes)
	if err != nil {
		return leaf{}, err
	}
	return leaf{hash: ledger.HashLeaf(frame[ledger.FrameHeaderBytes:]), frameBytes: frameBytes}, nil
}

func (r *RecordReader) readAuthenticFrame(version ledger.Version, offset int64, expected *leaf) ([]byte, error) {
	frame, err := r.readWindow(offset, expected.frameBytes)
	if err == nil {
		frame, _, err = ledger.CutFrame(frame)
	}
	if err == nil && len(frame) != expected.frameBytes {
		err = fmt.Errorf("%w: frame has %d bytes, expected %d", ledger.ErrCorrupt, len(frame), expected.frameBytes)
	}
	if err == nil && !r.block.isInWindow {
		if actual := ledger.HashLeaf(frame[ledger.FrameHeaderBytes:]); actual != expected.hash {
			err = newHashError(version, version, actual, expected.hash)
		}
	}
	return frame, err
}

// readWindow returns sizeBytes from offset. It reads ahead, but not past r.readaheadEnd or the end of r.block.
func (r *RecordReader) readWindow(offset int64, sizeBytes int) ([]byte, error) {
	endOffset := r.block.endOffset
	if offset+int64(sizeBytes) > endOffset {
		return nil, fmt.Errorf("%w: %d bytes exceed the block, which ends at offset %d", ledger.ErrCorrupt, sizeBytes, endOffset)
	}
	if start := offset - r.windowOffset; start >= 0 && start+int64(sizeBytes) <= int64(len(r.window)) {
		return r.window[start:][:sizeBytes], nil
	}
	if r.buffer == nil {
		r.buffer = windowPool.Get().(*[windowBytes]byte)
	}
	window := r.buffer[:min(windowBytes, min(endOffset, r.readaheadEnd)-offset)]
	if sizeBytes > len(window) {
		if r.largeBuffer == nil {
			r.largeBuffer = largeWindowPool.Get().(*[]byte)
		}
		*r.largeBuffer = slices.Grow(*r.largeBuffer, sizeBytes)
		window = (*r.largeBuffer)[:sizeBytes]
	}
	r.window = nil
	if count, err := r.view.file.ReadAt(window, offset); count < len(window) {
		if errors.Is(err, io.EOF) {
			err = fmt.Errorf("%w: block has %d of %d bytes", ledger.ErrTruncated, count, len(window))
		}
		return nil, err
	}
	r.window, r.windowOffset = window, offset
	return window[:sizeBytes], nil
}
