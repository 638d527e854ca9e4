package client

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

const (
	spoolBufferBytes = 1 << 20
	// maxRequestIDJSONBytes holds a client ID in which every byte is escaped.
	maxRequestIDJSONBytes = 1 << 10
)

// importSpool holds the checked rows between the two phases of an import, so the
// rows that execute are those that were checked and hashed, even from a pipe.
type importSpool struct {
	file   *os.File
	buffer *bufio.ReadWriter
	// digest defines the client ID. Changing what it covers would make a
	// resumed import execute its rows again.
	digest       hash.Hash
	scratch      []byte
	clientID     string
	lastNumber   uint64
	pendingCount int
}

func createImportSpool(name string) (*importSpool, error) {
	file, err := os.CreateTemp("", "ledgerkv-import-")
	if err != nil {
		return nil, fmt.Errorf("create the import's temporary file: %w", err)
	}
	// An unlinked file disappears with a killed process. Where this fails, close removes it.
	_ = os.Remove(file.Name())
	spool := &importSpool{file: file, digest: sha256.New()}
	spool.buffer = bufio.NewReadWriter(bufio.NewReaderSize(file, spoolBufferBytes), bufio.NewWriterSize(file, spoolBufferBytes))
	spool.digest.Write(codec.AppendBytes(nil, name))
	return spool, nil
}

func (s *importSpool) closeFile() error {
	defer func() { _ = os.Remove(s.file.Name()) }()
	return s.file.Close()
}

// appendRow stores a row as its length, line, traits, request ID and JSON content.
func (s *importSpool) appendRow(row *ImportRow) error {
	const lengthBytes = 4
	id := row.Transaction.RequestID
	record := codec.AppendUvarint(append(s.scratch[:0], make([]byte, lengthBytes)...), row.Line)
	record = codec.AppendUvarint(record, getRowTraits(&row.Transaction))
	hashedOffset := len(record)
	record = codec.AppendUvarint(codec.AppendBytes(record, id.ClientID), id.Number)
	contentOffset := len(record)
	record = append(row.Transaction.appendContentJSON(record, appendValue), '\n')
	if jsonBytes, limit := len(record)-contentOffset, transaction.MaxJSONBytes-maxRequestIDJSONBytes; jsonBytes > limit {
		return fmt.Errorf("line %d: the size of the transaction as JSON is %d, the limit is %d", row.Line, jsonBytes, limit)
	}
	binary.LittleEndian.PutUint32(record, uint32(len(record)-lengthBytes))
	s.digest.Write(record[hashedOffset:])
	s.scratch = record
	s.pendingCount++
	_, err := s.buffer.Write(record)
	return wrapSpoolError(err)
}

// finishWriting returns the import's client ID and prepares for readBatch.
func (s *importSpool) finishWriting() (clientID string, err error) {
	const digestBytes = 12
	s.clientID = fmt.Sprintf("import.%x", s.digest.Sum(nil)[:digestBytes])
	err = s.buffer.Flush()
	_, seekErr := s.file.Seek(0, io.SeekStart)
	return s.clientID, wrapSpoolError(errors.Join(err, seekErr))
}

// rowTraits is a set of properties that decide how a row is sent and counted.
type rowTraits uint8

const (
	traitCondition rowTraits = 1 << iota
	traitAddition
	traitOwnRequestID
)

func getRowTraits(row *Transaction) (traits rowTraits) {
	if len(row.Conditions) > 0 {
		traits |= traitCondition
	}
	if row.hasAddition() {
		traits |= traitAddition
	}
	if row.RequestID.Number != 0 {
		traits |= traitOwnRequestID
	}
	return traits
}

// pendingRow describes a row that was read from the spool.
type pendingRow struct {
	line   int
	traits rowTraits
}

// readBatch returns the next rows. A row without a request ID gets the next number, and firstLedger.
func (s *importSpool) readBatch(firstLedger string) (batch []streamEntry, rows []pendingRow, err error) {
	capacity := min(s.pendingCount, maxBatchTransactions)
	batch, rows = make([]streamEntry, 0, capacity), make([]pendingRow, 0, capacity)
	for batchBytes := 0; s.pendingCount > 0 && len(batch) < maxBatchTransactions && batchBytes < maxBatchBytes; s.pendingCount-- {
		var recordBytes uint32
		if err := binary.Read(s.buffer, binary.LittleEndian, &recordBytes); err != nil {
			return nil, nil, wrapSpoolError(err)
		}
		record := s.scratch[:recordBytes] // appendRow grew it to the largest record.
		if _, err := io.ReadFull(s.buffer, record); err != nil {
			return nil, nil, wrapSpoolError(err)
		}
		decoder := codec.NewDecoder(record)
		row := pendingRow{line: int(decoder.ReadUvarint()), traits: rowTraits(decoder.ReadUvarint())}
		entry := streamEntry{requestID: RequestID{ClientID: string(decoder.ReadBytes()), Number: decoder.ReadUvarint()}}
		if entry.requestID.Number == 0 {
			s.lastNumber++
			entry = streamEntry{requestID: RequestID{ClientID: s.clientID, Number: s.lastNumber}, isOrdered: true, firstLedger: firstLedger}
		}
		entry.content = bytes.Clone(decoder.ReadRemainder())
		batch, rows = append(batch, entry), append(rows, row)
		batchBytes += entry.estimateLineBytes()
	}
	return batch, rows, nil
}

func wrapSpoolError(err error) error {
	if err != nil {
		return fmt.Errorf("use the import's temporary file (TMPDIR selects its directory): %w", err)
	}
	return nil
}
