package requesttable

import (
	"encoding/binary"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// The rows have no format version of their own: the store's metadata row carries it.

const (
	minEntryBytes = 11
	ordinalBytes  = 8
	// retiredSuffix ends the row of a retired client.
	retiredSuffix = "\x01"
)

// InactiveClient is all that is retained of a client that is not in memory.
type InactiveClient struct {
	highest        entry
	expiredThrough uint64
	isRetired      bool
}

// GetOutcome looks up one request of the client.
func (c InactiveClient) GetOutcome(number uint64) (transaction.RequestState, transaction.Outcome) {
	single := window{buffer: []entry{c.highest}, expiredThrough: c.expiredThrough}
	if c.isRetired {
		single.buffer = append(single.buffer, retirement)
	}
	return single.getOutcome(number)
}

// Encode returns the value of the client's row.
func (c InactiveClient) Encode() []byte {
	value := appendEntry(codec.AppendUvarint(nil, c.expiredThrough), c.highest)
	if c.isRetired {
		return append(value, retiredSuffix...)
	}
	return value
}

// DecodeInactiveClient reads what Encode wrote.
func DecodeInactiveClient(value []byte) (InactiveClient, error) {
	decoder := codec.NewDecoder(value)
	row := InactiveClient{expiredThrough: decoder.ReadUvarint(), highest: readEntry(&decoder)}
	suffix := string(decoder.ReadRemainder())
	if err := decoder.Finish(); err != nil {
		return InactiveClient{}, fmt.Errorf("decode inactive client row: %w", err)
	}
	if row.isRetired = suffix == retiredSuffix; suffix != "" && !row.isRetired {
		return InactiveClient{}, fmt.Errorf("decode inactive client row: it ends with %.16q, expected %q or nothing", suffix, retiredSuffix)
	}
	return row, nil
}

func appendEntry(buffer []byte, appended entry) []byte {
	buffer = binary.LittleEndian.AppendUint64(codec.AppendUvarint(buffer, appended.number), uint64(appended.fingerprint))
	return codec.AppendUvarint(codec.AppendUvarint(buffer, appended.term), appended.detail)
}

func readEntry(decoder *codec.Decoder) entry {
	return entry{
		number:      decoder.ReadUvarint(),
		fingerprint: transaction.Fingerprint(decoder.ReadUint64()),
		term:        ledger.Term(decoder.ReadUvarint()),
		detail:      decoder.ReadUvarint(),
	}
}
