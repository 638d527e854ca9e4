package engine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/codec"
)

// A paged table is what flushes and compactions write. Unlike an sstable's, its blocks do not straddle the
// disk's pages, which halves the bytes that a lookup reads. The file holds, in this order:
//
//	data blocks, with zero bytes and groups of fingerprint blocks between them
//	index blocks, whose rows map the last key of each data block to its location, and that of its fingerprints if it has some
//	the filter, as the content of one block
//	the top index, whose rows map the last key of each index block to its location
//	the hash tree of all those blocks
//	the table's ID, as the content of one block
//	the footer, as the content of one block, and pagedMagic
const (
	pagedMagic = "LKVTABL2"
	pageBytes  = 4 << 10
	// A lookup scans one index block row by row.
	indexBlockBytes = 512
	// A top index of minEstimatingEntryCount entries estimates sizes without a read.
	minEstimatingEntryCount = 32
)

// location is a block's offset and its size, trailer included.
type location struct {
	Offset, SizeBytes int64
}

func (l location) appendEncoding(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, l.Offset), l.SizeBytes)
}

// blockLocations is the value of an index's row. fingerprints is zero if the block has none.
type blockLocations struct {
	location
	fingerprints location
}

func decodeLocations(value []byte) (decoded blockLocations, err error) {
	decoder := codec.NewDecoder(value)
	decoded.location = location{int64(decoder.ReadUvarint()), int64(decoder.ReadUvarint())}
	if remainder := decoder.ReadRemainder(); len(remainder) > 0 {
		decoder = codec.NewDecoder(remainder)
		decoded.fingerprints = location{int64(decoder.ReadUvarint()), int64(decoder.ReadUvarint())}
	}
	return decoded, decoder.Finish()
}

// pagedFooter is stored as little-endian integers.
type pagedFooter struct {
	Filter, TopIndex                            location
	TailOffset, RowBytes, RowCount, DeleteCount int64
}

// pagedReader implements tableReader.
type pagedReader struct {
	file   *tableFile
	footer pagedFooter
	// fixedBlocksDigest covers the footer, the root of the hash tree and the ID.
	fixedBlocksDigest digest
	// topIndex is nil until its first use, so that opening a table takes the same time at any size.
	topIndex atomic.Pointer[topIndex]
}

func openPagedReader(file *tableFile) (*pagedReader, error) {
	r := &pagedReader{file: file}
	footerBytes := int64(binary.Size(r.footer) + blockTrailerBytes)
	footerOffset := file.fileBytes - int64(len(pagedMagic)) - footerBytes
	err := r.readFixedBlock(location{footerOffset, footerBytes}, &r.footer)
	if top := r.footer.TopIndex; err == nil && top.Offset+top.SizeBytes != footerOffset {
		// The fixed blocks have no tag or digest, so they are read before the file expects either.
		idOffset := footerOffset - tableIDBlockBytes
		root, treeOffset, rootErr := r.readDigestRoot(idOffset)
		err = cmp.Or(rootErr, r.readFixedBlock(location{idOffset, tableIDBlockBytes}, &file.id))
		file.hashTree.root, file.hashTree.offset = root, treeOffset
	}
	return r, err
}

func (r *pagedReader) readFixedBlock(block location, target any) error {
	content, err := r.readBlock(block)
	if err == nil {
		r.fixedBlocksDigest = computeDigest(slices.Concat(r.fixedBlocksDigest[:], content))
		_, err = binary.Decode(content, binary.LittleEndian, target)
	}
	return err
}

func (r *pagedReader) loadTopIndex(ctx context.Context) (*topIndex, error) {
	if loaded := r.topIndex.Load(); loaded != nil {
		return loaded, nil
	}
	var loaded topIndex
	top := pagedLevel{handle: readaheadHandle{file: r.file}}
	err := errors.Join(top.loadBlock(ctx, r.footer.TopIndex), top.closeHandles())
	for err == nil && len(top.remainder) > 0 {
		if err = top.advanceRow(); err == nil {
			var block blockLocations
			block, err = decodeLocations(top.Value)
			loaded.appendEntry(top.Key, block.location)
		}
		if len(loaded.keys) > maxBlockBytes {
			err = fmt.Errorf("keys of the top index exceed %d bytes", maxBlockBytes)
		}
	}
	if err != nil {
		return nil, err
	}
	r.topIndex.Store(&loaded)
	return &loaded, nil
}

func (r *pagedReader) readBlock(block location) ([]byte, error) {
	level := pagedLevel{handle: readaheadHandle{file: r.file}}
	err := level.loadBlock(context.Background(), block)
	return level.remainder, errors.Join(err, level.closeHandles())
}

func (r *pagedReader) getProperties() (size, int64) {
	return size{r.footer.RowBytes, r.footer.RowCount, r.footer.DeleteCount}, r.footer.TailOffset
}

func (r *pagedReader) findFilter(tail fileRegion) (bloomFilter, error) {
	if _, err := r.loadTopIndex(context.Background()); err != nil {
		return nil, err
	}
	filter, id := r.footer.Filter, r.file.id
	content, err := id.decodeTaggedBlock(tail.getSlice(location{filter.Offset, filter.SizeBytes + id.getTagBytes()}), filter.Offset, new([]byte))
	if err != nil {
		return nil, err
	}
	return content, r.file.verifyBlockDigest(context.Background(), tail.getSlice(filter), filter.Offset, new(digestGroup))
}

func (r *pagedReader) readLastKey() ([]byte, error) {
	top, err := r.loadTopIndex(context.Background())
	if err != nil {
		return nil, err
	}
	return top.getLastKey(len(top.entries) - 1), nil
}

func (r *pagedReader) skipIndexBefore(ctx context.Context, key []byte) (topIndex, error) {
	top, err := r.loadTopIndex(ctx)
	if err != nil {
		return topIndex{}, err
	}
	return top.skipBefore(key), nil
}

func (r *pagedReader) estimateBytes(keys KeyRange) (uint64, error) {
	top, err := r.loadTopIndex(context.Background())
	if err != nil {
		return 0, err
	}
	if len(top.entries) >= minEstimatingEntryCount {
		entryCount := max(len(top.skipBefore(keys.Start).entries)-len(top.skipBefore(keys.End).entries), 0)
		return uint64(r.footer.TailOffset) * uint64(entryCount) / uint64(len(top.entries)), nil
	}
	var offsets [2]int64
	for index, key := range [][]byte{keys.Start, keys.End} {
		cursor := r.newCursor(context.Background(), KeyRange{Start: key})
		block, found, err := cursor.findNextBlock()
		if err = errors.Join(err, cursor.closeCursor()); err != nil {
			return 0, err
		}
		if offsets[index] = block.Offset; !found {
			offsets[index] = r.footer.TailOffset
		}
	}
	return uint64(max(offsets[1]-offsets[0], 0)), nil
}

// verifyBlocks also checks that a lookup would find each row, and confirm no other.
func (r *pagedReader) verifyBlocks() error {
	filter, err := r.readBlock(r.footer.Filter)
	cursor := r.newCursor(context.Background(), KeyRange{})
	var row Row
	var previousKey []byte
	checker := filterChecker{filter: filter}
	fingerprints := pagedLevel{handle: readaheadHandle{file: r.file}}
	cursor.checkBlock = func(block blockLocations) error {
		if block.fingerprints.SizeBytes == 0 {
			return nil
		}
		if err := fingerprints.loadBlock(cursor.ctx, block.fingerprints); err != nil {
			return err
		}
		return verifyFingerprints(fingerprints.remainder, cursor.data.remainder)
	}
	for rowCount, found := int64(0), true; err == nil && found; rowCount++ {
		if found, err = cursor.readRow(&row); err == nil && !found && rowCount != r.footer.RowCount {
			err = fmt.Errorf("table has %d rows, expected %d", rowCount, r.footer.RowCount)
		} else if found {
			if err = checker.addKey(row.Key); rowCount > 0 && bytes.Compare(previousKey, row.Key) >= 0 || !cursor.matchesIndexes() {
				err = fmt.Errorf("row %.64q contradicts the table's order or index", row.Key)
			}
			previousKey = append(previousKey[:0], row.Key...)
		}
	}
	if err == nil {
		err = checker.checkPendingKeys()
	}
	return errors.Join(err, cursor.closeCursor(), fingerprints.closeHandles())
}

// pagedLevel is a cursor's position among the index blocks or the data blocks.
type pagedLevel struct {
	blockCursor
	handle               readaheadHandle
	stored, decompressed []byte
	// largeBuffer replaces stored for a large block, so that few cursors hold one.
	largeBuffer *[]byte
	digests     digestGroup
}

var largeBlockBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (l *pagedLevel) loadBlock(ctx context.Context, block location) (err error) {
	id := l.handle.file.id
	if block.SizeBytes += id.getTagBytes(); block.Offset < 0 || block.SizeBytes < 0 || block.SizeBytes > min(maxBlockBytes, l.handle.file.fileBytes-block.Offset) {
		return fmt.Errorf("block of %d bytes at offset %d is outside the file", block.SizeBytes, block.Offset)
	}
	buffer := &l.stored
	if block.SizeBytes > maxReadaheadBytes {
		if l.largeBuffer == nil {
			l.largeBuffer = largeBlockBuffers.Get().(*[]byte)
		}
		buffer = l.largeBuffer
	}
	*buffer = slices.Grow((*buffer)[:0], int(block.SizeBytes))[:block.SizeBytes]
	if err := l.handle.ReadAt(ctx, *buffer, block.Offset); err != nil {
		return err
	}
	l.Key = l.Key[:0]
	if l.remainder, err = id.decodeTaggedBlock(*buffer, block.Offset, &l.decompressed); err == nil {
		err = l.handle.file.verifyBlockDigest(ctx, (*buffer)[:block.SizeBytes-id.getTagBytes()], block.Offset, &l.digests)
	}
	if err != nil {
		l.remainder = nil
		return fmt.Errorf("offset %d: %w", block.Offset, err)
	}
	return nil
}

func (l *pagedLevel) closeHandles() error {
	err := errors.Join(l.handle.Close(), l.digests.handle.Close())
	l.digests.handle, l.digests.sizeBytes = readaheadHandle{}, 0
	return err
}

// loadRows is loadBlock for a block that an index lists under lastKey.
func (l *pagedLevel) loadRows(ctx context.Context, block location, lastKey []byte) error {
	if err := l.loadBlock(ctx, block); err != nil || l.handle.file.id != 0 {
		return err
	}
	if err := checkLastKey(l.remainder, lastKey); err != nil {
		return fmt.Errorf("offset %d: %w", block.Offset, err)
	}
	return nil
}
