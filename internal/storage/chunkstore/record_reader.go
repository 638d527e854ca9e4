package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"hubbard.example/ledgerkv/ledger"
)

// windowBytes holds a whole block of records of up to 2 KiB, so that a lookup reads one range of frames.
const windowBytes = 128 << 10

var windowPool = sync.Pool{New: func() any { return new([windowBytes]byte) }}

// RecordReader reads records by version. It keeps the last chunk open, and
// skips the frames that it does not return by their lengths alone. It is not
// safe for concurrent use.
type RecordReader struct {
	store *Store
	view  *chunkView
	// buffer backs window, unless a frame is larger.
	buffer *[windowBytes]byte
	// window holds the bytes of the chunk from windowOffset.
	window       []byte
	windowOffset int64
	// blocks holds the index entry at blockIndex of view, and the next if there is one.
	blocks     []ledger.BlockEntry
	blockIndex int
}

// NewRecordReader returns a reader, which the caller closes.
func (s *Store) NewRecordReader() *RecordReader {
	return &RecordReader{store: s, buffer: windowPool.Get().(*[windowBytes]byte)}
}

// Close releases the reader. It may follow the Close of the Store.
func (r *RecordReader) Close() {
	r.closeView()
	windowPool.Put(r.buffer)
	r.buffer = nil
}

func (r *RecordReader) closeView() {
	if r.view != nil {
		closeReadOnly(r.view.file)
	}
	r.view, r.window, r.blocks = nil, nil, nil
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

// VisitBodies passes the verified bodies of versions first through last to
// visit. A body is valid until the next one is read.
func (r *RecordReader) VisitBodies(first, last ledger.Version, visit func(body []byte) error) (err error) {
	for first <= last && err == nil {
		if err = r.selectChunk(first); err == nil {
			end := min(last, r.view.lastVersion, getBlockFirstVersion(first)+ledger.BlockVersions-1)
			err = r.visitBlock(first, end, visit)
			first = end + 1
		}
	}
	return err
}

// visitBlock is VisitBodies within one block of r.view.
func (r *RecordReader) visitBlock(first, last ledger.Version, visit func(body []byte) error) error {
	view := r.view
	if index := ledger.GetBlockIndex(view.name.FirstVersion, first); r.blocks == nil || index != r.blockIndex {
		blocks, err := view.readBlocks(index, min(index+2, view.getBlockCount()))
		if err != nil {
			return err
		}
		r.blocks, r.blockIndex = blocks, index
	}
	offset, endOffset := int64(r.blocks[0].Offset), view.framesEnd
	if len(r.blocks) == 2 {
		endOffset = int64(r.blocks[1].Offset)
	}
	for version := max(view.name.FirstVersion, getBlockFirstVersion(first)); version <= last; version++ {
		frameBytes, err := r.readFrameSize(offset, endOffset)
		var body []byte
		if err == nil && version >= first {
			body, err = r.readBody(version, offset, frameBytes, endOffset)
		}
		if err != nil {
			return wrapChunkError(view.name, offset, err)
		}
		if version >= first {
			if err := visit(body); err != nil {
				return err
			}
		}
		offset += int64(frameBytes)
	}
	return nil
}

func (r *RecordReader) readFrameSize(offset, endOffset int64) (int, error) {
	header, err := r.readWindow(offset, ledger.FrameHeaderBytes, endOffset)
	if err != nil {
		return 0, err
	}
	return ledger.GetFrameSize(header)
}

// readBody checks the version too, because the lengths that led to offset were not verified.
func (r *RecordReader) readBody(version ledger.Version, offset int64, frameBytes int, endOffset int64) ([]byte, error) {
	frame, err := r.readWindow(offset, frameBytes, endOffset)
	if err == nil {
		frame, _, err = ledger.CutFrame(frame)
	}
	if err != nil {
		return nil, err
	}
	body := frame[ledger.FrameHeaderBytes:]
	return body, checkRecordVersion(body, version)
}

// readWindow returns sizeBytes from offset. It reads ahead, but not past endOffset.
func (r *RecordReader) readWindow(offset int64, sizeBytes int, endOffset int64) ([]byte, error) {
	if offset+int64(sizeBytes) > endOffset {
		return nil, fmt.Errorf("%w: %d bytes exceed the block, which ends at offset %d", ledger.ErrCorrupt, sizeBytes, endOffset)
	}
	if start := offset - r.windowOffset; start >= 0 && start+int64(sizeBytes) <= int64(len(r.window)) {
		return r.window[start:][:sizeBytes], nil
	}
	window := r.buffer[:min(windowBytes, endOffset-offset)]
	if sizeBytes > len(window) {
		window = make([]byte, sizeBytes)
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
