package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/keyedhash"
	"hubbard.example/ledgerkv/internal/storage/fingerprint"
)

const (
	// compressedBlockBytes of rows give zstd enough context, and take about one page.
	compressedBlockBytes = 16 << 10
	// Rows that did not compress are tried again after this many blocks.
	compressionRetryBlocks = 64
	// maxPaddingBytes bounds the space that aligning a block may waste.
	maxPaddingBytes = pageBytes / 8
	// Fingerprint blocks are written in groups of this size.
	fingerprintGroupBytes = 256 << 10
)

// pagedWriter implements TableWriter.
type pagedWriter struct {
	file   vfs.File
	id     tableID
	offset int64
	err    error

	data, index blockBuilder
	indexBlocks []blockBuilder
	filter      filterWriter
	footer      pagedFooter
	hashTree    hashTreeBuilder
	// isCompressing is set if the last block was worth compressing.
	isCompressing bool
	// skippedBlockCount counts down to the next attempt to compress.
	skippedBlockCount int
	// paddingCreditBytes is the padding that earlier blocks did not use.
	paddingCreditBytes int64
	buffer             []byte
	tag                [blockTagBytes]byte
	// unclaimedHints is nil unless an Engine will open the table. It receives blockHashes and residentFingerprints.
	unclaimedHints       *unclaimedHints
	blockHashes          []keyedhash.Hash
	residentFingerprints fingerprint.Builder

	storesFingerprints bool
	// unindexed lists the data blocks whose fingerprint blocks are still in fingerprints, at relative offsets.
	unindexed    []unindexedBlock
	fingerprints []byte
	// fingerprintBlockBytes is the size that the fingerprints of the rows in data would have.
	fingerprintBlockBytes int
}

type unindexedBlock struct {
	lastKey []byte
	blockLocations
}

// CreateTable starts a paged table at path, for Ingest, with the bytes of a delta of cluster version 2.
func CreateTable(fs vfs.FS, path string) (TableWriter, error) {
	return createPagedTable(fs, path, &pagedWriter{id: deriveTableID(fs.PathBase(path)), storesFingerprints: true}, ingestedExtraBitsPerKey)
}

// CreateTable starts a paged table at path. Its bytes do not depend on e, but Ingest
// gets the writer's tableHints. Cluster version 2 needs storesFingerprints.
func (e *Engine) CreateTable(fs vfs.FS, path string, storesFingerprints bool) (TableWriter, error) {
	return createPagedTable(fs, path, e.newPagedWriter(deriveTableID(fs.PathBase(path)), storesFingerprints), ingestedExtraBitsPerKey)
}

func (e *Engine) newPagedWriter(id tableID, storesFingerprints bool) *pagedWriter {
	return &pagedWriter{
		id: id, storesFingerprints: storesFingerprints,
		unclaimedHints: &e.unclaimedHints, residentFingerprints: fingerprint.NewBuilder(e.fingerprints.key, e.fingerprints.getPrefixes()),
	}
}

// createPagedTable gives w its file and its filter.
func createPagedTable(fs vfs.FS, path string, w *pagedWriter, extraBitsPerKey int) (_ TableWriter, err error) {
	if w.file, err = createBufferedFile(fs, path, host.TableCategory); err != nil {
		return nil, err
	}
	w.filter = filterWriter{extraBitsPerKey: extraBitsPerKey}
	return w, nil
}

func (w *pagedWriter) AddRow(key, value []byte) error {
	if w.footer.RowCount > 0 && bytes.Compare(key, w.data.lastKey) <= 0 {
		return fmt.Errorf("%w: key %.64q does not follow %.64q", errRowOrder, key, w.data.lastKey)
	}
	limitBytes := pageBytes - blockTagBytes
	if w.isCompressing {
		limitBytes = compressedBlockBytes
	}
	if w.data.estimateBytes(key, value) > limitBytes {
		w.finishDataBlock()
	}
	w.data.addRow(key, value)
	w.filter.AddKey(key)
	w.residentFingerprints.AddRow(key, value)
	if w.storesFingerprints {
		if header, _ := fingerprint.SplitValue(value); header != nil {
			w.fingerprintBlockBytes += fingerprintBytes + len(header)
		}
	}
	w.footer.RowCount++
	if w.footer.RowBytes += (&Row{key, value}).getSizeBytes(); value == nil {
		w.footer.DeleteCount++
	}
	return w.err
}

// encodeDataBlock compresses only if that saves a third, since each lookup then decompresses the block.
func (w *pagedWriter) encodeDataBlock() []byte {
	content := w.data.content
	if w.skippedBlockCount--; w.skippedBlockCount < 0 && len(content) <= maxCompressedRowBytes {
		w.buffer = appendCompressed(w.buffer[:0], content)
		if w.isCompressing = 3*len(w.buffer) < 2*len(content); w.isCompressing {
			w.buffer = appendBlockTrailer(w.buffer, encodingZstd)
			return w.buffer
		}
		w.skippedBlockCount = compressionRetryBlocks
	}
	block := appendBlockTrailer(content, encodingPlain)
	w.data.content = block[:len(content)]
	return block
}

func (w *pagedWriter) finishDataBlock() {
	if len(w.data.content) == 0 {
		return
	}
	block := w.encodeDataBlock()
	w.paddingCreditBytes = min(w.paddingCreditBytes+maxPaddingBytes, pageBytes)
	if paddingBytes := -w.offset & (pageBytes - 1); !w.isCompressing && paddingBytes < int64(len(block)+blockTagBytes) && paddingBytes <= w.paddingCreditBytes {
		w.paddingCreditBytes -= paddingBytes
		w.writeBytes(make([]byte, paddingBytes))
	}
	written := unindexedBlock{lastKey: bytes.Clone(w.data.lastKey)}
	written.location = w.writeBlock(block)
	if w.fingerprintBlockBytes > 0 && minFingerprintGain*w.fingerprintBlockBytes <= len(block) && len(w.data.content) <= maxFingerprintedBlockBytes {
		written.fingerprints = w.addFingerprints()
	}
	w.data.content, w.fingerprintBlockBytes = w.data.content[:0], 0
	if w.unindexed = append(w.unindexed, written); len(w.fingerprints) == 0 || len(w.fingerprints) >= fingerprintGroupBytes {
		w.finishFingerprintGroup()
	}
}

func (w *pagedWriter) addFingerprints() location {
	content, err := appendFingerprints(w.buffer[:0], w.data.content)
	w.buffer, w.err = appendBlockTrailer(content, encodingPlain), cmp.Or(w.err, err)
	w.fingerprints = append(w.fingerprints, w.buffer...)
	return location{int64(len(w.fingerprints) - len(w.buffer)), int64(len(w.buffer))}
}

func (w *pagedWriter) finishFingerprintGroup() {
	if len(w.fingerprints) > 0 {
		w.paddingCreditBytes = pageBytes
	}
	for _, block := range w.unindexed {
		w.buffer = block.appendEncoding(w.buffer[:0])
		if buffered := block.fingerprints; buffered.SizeBytes > 0 {
			w.buffer = w.writeBlock(w.fingerprints[buffered.Offset:][:buffered.SizeBytes]).appendEncoding(w.buffer)
		}
		// The minimum of a few rows keeps the top index small when keys are long.
		if w.index.addRow(block.lastKey, w.buffer); len(w.index.content) >= max(indexBlockBytes, 16*len(block.lastKey)) {
			w.finishIndexBlock()
		}
	}
	w.unindexed, w.fingerprints = w.unindexed[:0], w.fingerprints[:0]
}

func (w *pagedWriter) finishIndexBlock() {
	if len(w.index.content) > 0 {
		w.indexBlocks, w.index = append(w.indexBlocks, w.index), blockBuilder{}
	}
}

func (w *pagedWriter) writeBytes(content []byte) location {
	written := location{w.offset, int64(len(content))}
	if w.offset += written.SizeBytes; w.err == nil {
		_, w.err = w.file.Write(content)
	}
	return written
}

// writeBlock returns a location that excludes the tag.
func (w *pagedWriter) writeBlock(block []byte) location {
	// A vfs.File may modify the buffer of a write.
	tag := w.id.appendTag(w.tag[:0], block, w.offset)
	w.hashTree.addBlock(block, w.offset)
	if w.unclaimedHints != nil {
		w.blockHashes = append(w.blockHashes, hashBlock(block, w.offset))
	}
	written := w.writeBytes(block)
	w.writeBytes(tag)
	return written
}

func (w *pagedWriter) writePlainBlock(content []byte) location {
	return w.writeBlock(appendBlockTrailer(content, encodingPlain))
}

func (w *pagedWriter) EstimateBytes() int64 {
	return w.offset + int64(len(w.data.content))
}

func (w *pagedWriter) Close() error {
	w.finishDataBlock()
	w.finishFingerprintGroup()
	w.finishIndexBlock()
	w.footer.TailOffset = w.offset
	var top blockBuilder
	for _, block := range w.indexBlocks {
		top.addRow(block.lastKey, w.writePlainBlock(block.content).appendEncoding(nil))
	}
	w.footer.Filter = w.writePlainBlock(w.filter.Finish(nil))
	w.footer.TopIndex = w.writePlainBlock(top.content)
	tree, root := w.hashTree.encodeTree()
	w.writeBytes(tree)
	if w.unclaimedHints != nil {
		w.unclaimedHints.addHints(tableHints{root, w.blockHashes, w.residentFingerprints.BuildSet()})
	}
	footer, err := binary.Append(nil, binary.LittleEndian, w.footer)
	w.writeBytes(appendBlockTrailer(binary.LittleEndian.AppendUint64(nil, uint64(w.id)), encodingPlain))
	w.writeBytes(appendBlockTrailer(footer, encodingPlain))
	w.writeBytes([]byte(pagedMagic))
	if err = cmp.Or(err, w.err); err == nil {
		err = w.file.Sync()
	}
	return errors.Join(err, w.file.Close())
}
