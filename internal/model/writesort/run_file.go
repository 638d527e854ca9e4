package writesort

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
	BlockHeaderBytes = 8
	// A block ends with the first write that reaches targetBlockBytes.
	targetBlockBytes = 16 << 10
	maxBlockBytes    = 64 << 20
	RunBufferBytes   = 64 << 10

	// These are the offsets of the fields of a Write, which starts with its size.
	keySizeOffset, versionOffset, termOffset, previousVersionOffset, flagsOffset, keyOffset = 4, 8, 16, 24, 32, 33

	FlagDelete, FlagReplaces, FlagExpires = 1 << 0, 1 << 1, 1 << 2
)

var (
	ErrRunDamaged    = errors.New("the file is damaged")
	byteOrder        = binary.LittleEndian
	runChecksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// Write is the encoding of one write with its transaction's ID. The key is followed by any replaced hash, and the value.
type Write []byte

func AppendWrite(buffer []byte, id ledger.TransactionID, write *ledger.Write) []byte {
	var flags byte
	var replacedHash []byte
	if write.Delete {
		flags |= FlagDelete
	}
	if write.Expires {
		flags |= FlagExpires
	}
	if write.Replaces {
		flags, replacedHash = flags|FlagReplaces, write.ReplacedHash[:]
	}
	buffer = byteOrder.AppendUint32(buffer, uint32(keyOffset+len(write.Key)+len(replacedHash)+len(write.Value)))
	buffer = byteOrder.AppendUint32(buffer, uint32(len(write.Key)))
	buffer = byteOrder.AppendUint64(buffer, uint64(id.Version))
	buffer = byteOrder.AppendUint64(buffer, uint64(id.Term))
	buffer = byteOrder.AppendUint64(buffer, uint64(write.PreviousVersion))
	return append(append(append(append(buffer, flags), write.Key...), replacedHash...), write.Value...)
}

func (w Write) GetKeyEnd() int {
	return keyOffset + int(byteOrder.Uint32(w[keySizeOffset:]))
}

func (w Write) GetKey() []byte {
	return w[keyOffset:w.GetKeyEnd()]
}

func (w Write) GetVersion() ledger.Version {
	return ledger.Version(byteOrder.Uint64(w[versionOffset:]))
}

func (w Write) GetID() ledger.TransactionID {
	return ledger.TransactionID{Term: ledger.Term(byteOrder.Uint64(w[termOffset:])), Version: w.GetVersion()}
}

func (w Write) GetPreviousVersion() ledger.Version {
	return ledger.Version(byteOrder.Uint64(w[previousVersionOffset:]))
}

func (w Write) HasFlag(flag byte) bool {
	return w[flagsOffset]&flag != 0
}

func (w Write) getValueOffset() int {
	if w.HasFlag(FlagReplaces) {
		return w.GetKeyEnd() + len(ledger.Hash{})
	}
	return w.GetKeyEnd()
}

func (w Write) GetValue() []byte {
	return w[w.getValueOffset():]
}

func compareWrites(left, right Write) int {
	if order := bytes.Compare(left.GetKey(), right.GetKey()); order != 0 {
		return order
	}
	return cmp.Compare(left.GetVersion(), right.GetVersion())
}

// splitWrites appends the consecutive writes of content. The accessors of each stay within its bounds.
func splitWrites(writes []Write, content []byte) ([]Write, error) {
	for len(content) > 0 {
		if len(content) < keyOffset {
			return nil, ErrRunDamaged
		}
		sizeBytes := int(byteOrder.Uint32(content))
		if sizeBytes > len(content) || sizeBytes < Write(content).getValueOffset() {
			return nil, ErrRunDamaged
		}
		writes, content = append(writes, content[:sizeBytes:sizeBytes]), content[sizeBytes:]
	}
	return writes, nil
}

// RunWriter writes a run. Its first error is sticky, and FinishRun returns it.
type RunWriter struct {
	Output *bufio.Writer
	Block  []byte
}

func NewRunWriter(output io.Writer) *RunWriter {
	return &RunWriter{Output: bufio.NewWriterSize(output, RunBufferBytes)}
}

func (w *RunWriter) AddWrite(write Write) error {
	if w.Block = append(w.Block, write...); len(w.Block) < targetBlockBytes {
		return nil
	}
	return w.FlushBlock()
}

func (w *RunWriter) FlushBlock() error {
	header := byteOrder.AppendUint32(w.Output.AvailableBuffer(), uint32(len(w.Block)))
	// The checksum also covers the size, so zeros are no valid end of a run.
	_, _ = w.Output.Write(byteOrder.AppendUint32(header, crc32.Update(crc32.Checksum(header, runChecksumTable), runChecksumTable, w.Block)))
	_, err := w.Output.Write(w.Block)
	w.Block = w.Block[:0]
	return err
}

func (w *RunWriter) FinishRun() error {
	if len(w.Block) > 0 {
		_ = w.FlushBlock()
	}
	_ = w.FlushBlock()
	return w.Output.Flush()
}

// ReadBlock returns the content of the next block, which is empty at the end of the run.
func ReadBlock(input io.Reader) ([]byte, error) {
	var header [BlockHeaderBytes]byte
	_, err := io.ReadFull(input, header[:])
	if sizeBytes := byteOrder.Uint32(header[:]); err == nil && sizeBytes <= maxBlockBytes {
		content := make([]byte, sizeBytes)
		if _, err = io.ReadFull(input, content); err == nil && crc32.Update(crc32.Checksum(header[:4], runChecksumTable), runChecksumTable, content) == byteOrder.Uint32(header[4:]) {
			return content, nil
		}
	}
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = ErrRunDamaged
	}
	return nil, err
}

// RunReader holds the current block of a run.
type RunReader struct {
	Name  string
	Input io.Reader
	// Writes is empty at the end. It is never modified, so jobs share it.
	Writes    []Write
	sizeBytes int
}

func (r *RunReader) ReadNextBlock() error {
	content, err := ReadBlock(r.Input)
	if r.sizeBytes = len(content); err == nil {
		r.Writes, err = splitWrites(make([]Write, 0, len(r.Writes)+len(r.Writes)/8), content)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", r.Name, err)
	}
	return nil
}

func (r *RunReader) getLastWrite() Write {
	return r.Writes[len(r.Writes)-1]
}
