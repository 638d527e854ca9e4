package client

import (
	"bufio"
	"bytes"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// The format of an outbox's log, which docs/reference/writing-a-client.md specifies.
const (
	outboxFormatVersion = 3
	// minOutboxFormatVersion has entries without a session.
	minOutboxFormatVersion = 2
	maxRecordBytes         = 16 << 20
	checksumPrefixBytes    = len("00000000 ")
)

type recordType string

const (
	recordHeader recordType = "header"
	// recordFormat precedes the first entry with a session in a log of format 2. A client that would ignore the session rejects it.
	recordFormat          recordType = "format"
	recordEntry           recordType = "entry"
	recordBatch           recordType = "batch"
	recordAbandonment     recordType = "abandonment"
	recordAcknowledgement recordType = "acknowledgement"
	recordSync            recordType = "sync"
)

// outboxRecord is one line of the log.
type outboxRecord struct {
	Type     recordType `json:"type"`
	Sequence uint64     `json:"sequence"`
	// UnsyncedBytes of the file precede the record and may be lost although the record is not.
	UnsyncedBytes int64 `json:"unsynced_bytes"`

	FormatVersion int            `json:"format_version,omitzero"`
	Reference     string         `json:"reference,omitzero"`
	Transaction   jsontext.Value `json:"transaction,omitzero"`
	// Identity is that of an entry. A header has that of the newest entry.
	Identity entryIdentity `json:"identity,omitzero"`

	// A batch has the entries from Sequence through LastSequence.
	LastSequence uint64 `json:"last_sequence,omitzero"`
	LedgerTag    string `json:"ledger_tag,omitzero"`
	// IsUndisclosed is set until the handler gets a result of the batch. A synced copy of the record without it precedes that.
	IsUndisclosed bool `json:"undisclosed,omitzero"`

	SyncedBytes int64 `json:"synced_bytes,omitzero"`
	// TracksDisclosure, in the sync marker, makes IsUndisclosed valid. A client of release 0.3.0 clears no
	// IsUndisclosed before a result, but replaces the marker by one without this field when it opens the log.
	TracksDisclosure bool `json:"tracks_disclosure,omitzero"`
}

// setsReference is false for a lost entry whose reference is unknown, and for a record that only repeats one.
func (r *outboxRecord) setsReference() bool {
	return r.Type == recordHeader || r.Type == recordEntry && (r.Transaction != nil || r.Reference != "")
}

func appendChecksum(buffer, body []byte) []byte {
	return fmt.Appendf(buffer, "%08x ", crc32.ChecksumIEEE(body))
}

func (r *outboxRecord) appendLine(buffer []byte) ([]byte, error) {
	body, err := json.Marshal(r)
	return append(append(appendChecksum(buffer, body), body...), '\n'), err
}

// decodeRecord reports false for a line that is incomplete or fails its checksum.
func decodeRecord(line []byte) (record outboxRecord, isIntact bool, err error) {
	line, isComplete := bytes.CutSuffix(line, []byte{'\n'})
	if !isComplete || len(line) < checksumPrefixBytes || !bytes.HasPrefix(line, appendChecksum(nil, line[checksumPrefixBytes:])) {
		return record, false, nil
	}
	err = json.Unmarshal(line[checksumPrefixBytes:], &record)
	return record, true, err
}

// newLineScanner returns every byte of input: lines keep their ends, and one beyond maxRecordBytes is split.
func newLineScanner(input io.Reader) *bufio.Scanner {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, 2*maxRecordBytes)
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		if index := bytes.IndexByte(data, '\n'); index >= 0 {
			return index + 1, data[:index+1], nil
		}
		if len(data) >= maxRecordBytes || atEOF && len(data) > 0 {
			return len(data), data, nil
		}
		return 0, nil, nil
	})
	return scanner
}

func (r *outboxRecord) decodeTransaction() (Transaction, error) {
	var body transactionBody
	if err := json.Unmarshal(r.Transaction, &body, json.RejectUnknownMembers(true)); err != nil {
		return Transaction{}, err
	}
	return body.convertToTransaction()
}
