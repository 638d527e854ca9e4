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

// appendRow stores a row as its length, line, first key, request ID and JSON content.
func (s *importSpool) appendRow(row *ImportRow) error {
	const lengthBytes = 4
	id := row.Transaction.RequestID
	record := codec.AppendUvarint(append(s.scratch[:0], make([]byte, lengthBytes)...), row.Line)
	record = codec.AppendBytes(record, row.Transaction.Writes[0].Key)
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

// pendingRow is a row that was read from the spool.
type pendingRow struct {
	line int
	// key is that of the first write.
	key string
	// entry is ordered unless the row has a request ID of its own.
	entry streamEntry
	// committedID is zero unless the row was found in the ledger.
	committedID TransactionID
}

// readBatch returns the next rows. A row without a request ID gets the next number.
func (s *importSpool) readBatch() ([]pendingRow, error) {
	rows := make([]pendingRow, 0, min(s.pendingCount, maxBatchTransactions))
	for batchBytes := 0; s.pendingCount > 0 && len(rows) < maxBatchTransactions && batchBytes < maxBatchBytes; s.pendingCount-- {
		var recordBytes uint32
		if err := binary.Read(s.buffer, binary.LittleEndian, &recordBytes); err != nil {
			return nil, wrapSpoolError(err)
		}
		record := s.scratch[:recordBytes] // appendRow grew it to the largest record.
		if _, err := io.ReadFull(s.buffer, record); err != nil {
			return nil, wrapSpoolError(err)
		}
		decoder := codec.NewDecoder(record)
		row := pendingRow{line: int(decoder.ReadUvarint()), key: string(decoder.ReadBytes())}
		if row.entry.requestID = (RequestID{ClientID: string(decoder.ReadBytes()), Number: decoder.ReadUvarint()}); row.entry.requestID.Number == 0 {
			s.lastNumber++
			row.entry = streamEntry{requestID: RequestID{ClientID: s.clientID, Number: s.lastNumber}, isOrdered: true}
		}
		row.entry.content = bytes.Clone(decoder.ReadRemainder())
		rows = append(rows, row)
		batchBytes += row.entry.estimateLineBytes()
	}
	return rows, nil
}

func wrapSpoolError(err error) error {
	if err != nil {
		return fmt.Errorf("use the import's temporary file (TMPDIR selects its directory): %w", err)
	}
	return nil
}
