package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

// A run is a sequence of writes in the order of key and version. It consists of blocks, and ends with an empty one.
// docs/operations/audit.md has the layout, since a saved state is a run.
const (
	blockHeaderBytes = 8
	// A block ends with the first write that reaches targetBlockBytes.
	targetBlockBytes = 16 << 10
	maxBlockBytes    = 64 << 20
	runBufferBytes   = 64 << 10

	// These are the offsets of the fields of a sortedWrite, which starts with its size.
	keySizeOffset, versionOffset, termOffset, previousVersionOffset, flagsOffset, keyOffset = 4, 8, 16, 24, 32, 33

	flagDelete, flagReplaces, flagExpires = 1 << 0, 1 << 1, 1 << 2
)

var (
	errRunDamaged    = errors.New("the file is damaged")
	byteOrder        = binary.LittleEndian
	runChecksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// sortedWrite is the encoding of one write with its transaction's ID. The key is followed by any replaced hash, and the value.
type sortedWrite []byte

func appendSortedWrite(buffer []byte, id ledger.TransactionID, write *ledger.Write) []byte {
	var flags byte
	var replacedHash []byte
	if write.Delete {
		flags |= flagDelete
	}
	if write.Expires {
		flags |= flagExpires
	}
	if write.Replaces {
		flags, replacedHash = flags|flagReplaces, write.ReplacedHash[:]
	}
	buffer = byteOrder.AppendUint32(buffer, uint32(keyOffset+len(write.Key)+len(replacedHash)+len(write.Value)))
	buffer = byteOrder.AppendUint32(buffer, uint32(len(write.Key)))
	buffer = byteOrder.AppendUint64(buffer, uint64(id.Version))
	buffer = byteOrder.AppendUint64(buffer, uint64(id.Term))
	buffer = byteOrder.AppendUint64(buffer, uint64(write.PreviousVersion))
	return append(append(append(append(buffer, flags), write.Key...), replacedHash...), write.Value...)
}

func (w sortedWrite) getKeyEnd() int {
	return keyOffset + int(byteOrder.Uint32(w[keySizeOffset:]))
}

func (w sortedWrite) getKey() []byte {
	return w[keyOffset:w.getKeyEnd()]
}

func (w sortedWrite) getVersion() ledger.Version {
	return ledger.Version(byteOrder.Uint64(w[versionOffset:]))
}

func (w sortedWrite) getID() ledger.TransactionID {
	return ledger.TransactionID{Term: ledger.Term(byteOrder.Uint64(w[termOffset:])), Version: w.getVersion()}
}

func (w sortedWrite) getPreviousVersion() ledger.Version {
	return ledger.Version(byteOrder.Uint64(w[previousVersionOffset:]))
}

func (w sortedWrite) hasFlag(flag byte) bool {
	return w[flagsOffset]&flag != 0
}

func (w sortedWrite) getValueOffset() int {
	if w.hasFlag(flagReplaces) {
		return w.getKeyEnd() + len(ledger.Hash{})
	}
	return w.getKeyEnd()
}

func (w sortedWrite) getValue() []byte {
	return w[w.getValueOffset():]
}

func compareWrites(left, right sortedWrite) int {
	if order := bytes.Compare(left.getKey(), right.getKey()); order != 0 {
		return order
	}
	return cmp.Compare(left.getVersion(), right.getVersion())
}

// splitWrites appends the consecutive writes of content. The accessors of each stay within its bounds.
func splitWrites(writes []sortedWrite, content []byte) ([]sortedWrite, error) {
	for len(content) > 0 {
		if len(content) < keyOffset {
			return nil, errRunDamaged
		}
		sizeBytes := int(byteOrder.Uint32(content))
		if sizeBytes > len(content) || sizeBytes < sortedWrite(content).getValueOffset() {
			return nil, errRunDamaged
		}
		writes, content = append(writes, content[:sizeBytes:sizeBytes]), content[sizeBytes:]
	}
	return writes, nil
}

// runWriter writes a run. Its first error is sticky, and finishRun returns it.
type runWriter struct {
	output *bufio.Writer
	block  []byte
}

func newRunWriter(output io.Writer) *runWriter {
	return &runWriter{output: bufio.NewWriterSize(output, runBufferBytes)}
}

func (w *runWriter) addWrite(write sortedWrite) error {
	if w.block = append(w.block, write...); len(w.block) < targetBlockBytes {
		return nil
	}
	return w.flushBlock()
}

func (w *runWriter) flushBlock() error {
	header := byteOrder.AppendUint32(w.output.AvailableBuffer(), uint32(len(w.block)))
	// The checksum also covers the size, so zeros are no valid end of a run.
	_, _ = w.output.Write(byteOrder.AppendUint32(header, crc32.Update(crc32.Checksum(header, runChecksumTable), runChecksumTable, w.block)))
	_, err := w.output.Write(w.block)
	w.block = w.block[:0]
	return err
}

func (w *runWriter) finishRun() error {
	if len(w.block) > 0 {
		_ = w.flushBlock()
	}
	_ = w.flushBlock()
	return w.output.Flush()
}

// readBlock returns the content of the next block, which is empty at the end of the run.
func readBlock(input io.Reader) ([]byte, error) {
	var header [blockHeaderBytes]byte
	_, err := io.ReadFull(input, header[:])
	if sizeBytes := byteOrder.Uint32(header[:]); err == nil && sizeBytes <= maxBlockBytes {
		content := make([]byte, sizeBytes)
		if _, err = io.ReadFull(input, content); err == nil && crc32.Update(crc32.Checksum(header[:4], runChecksumTable), runChecksumTable, content) == byteOrder.Uint32(header[4:]) {
			return content, nil
		}
	}
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errRunDamaged
	}
	return nil, err
}

// runReader holds the current block of a run.
type runReader struct {
	name  string
	input io.Reader
	// writes is empty at the end. It is never modified, so jobs share it.
	writes    []sortedWrite
	sizeBytes int
}

func (r *runReader) readNextBlock() error {
	content, err := readBlock(r.input)
	if r.sizeBytes = len(content); err == nil {
		r.writes, err = splitWrites(make([]sortedWrite, 0, len(r.writes)+len(r.writes)/8), content)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", r.name, err)
	}
	return nil
}

func (r *runReader) getLastWrite() sortedWrite {
	return r.writes[len(r.writes)-1]
}
