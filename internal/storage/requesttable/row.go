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

	// A row with more than an expired number and one outcome continues with these flags, and then with their fields.
	rowFlagRetired      = 1 << 0
	rowFlagLowerEntries = 1 << 1
	rowFlagForgetAfter  = 1 << 2
	knownRowFlags       = rowFlagRetired | rowFlagLowerEntries | rowFlagForgetAfter
)

// InactiveClient is all that is retained of a client that is not in memory.
type InactiveClient struct {
	// lowerEntries precede highest. They and forgetAfter need cluster version 3.
	lowerEntries   []entry
	highest        entry
	expiredThrough uint64
	isRetired      bool
	// forgetAfter, unless 0, is the last ForgottenDates.End at which the row of an idempotency key exists.
	forgetAfter ledger.Timestamp
}

func (c InactiveClient) getWindow() window {
	return window{buffer: c.appendEntries(make([]entry, 0, len(c.lowerEntries)+2)), expiredThrough: c.expiredThrough}
}

func (c InactiveClient) appendEntries(entries []entry) []entry {
	entries = append(entries, c.lowerEntries...)
	if c.highest.number != 0 {
		entries = append(entries, c.highest)
	}
	if c.isRetired {
		entries = append(entries, retirement)
	}
	return entries
}

// GetOutcome looks up one request of the client.
func (c InactiveClient) GetOutcome(number uint64) (transaction.RequestState, transaction.Outcome) {
	outcomes := c.getWindow()
	return outcomes.getOutcome(number)
}

// GetLastNumber returns the client's highest decided number.
func (c InactiveClient) GetLastNumber() uint64 {
	return max(c.highest.number, c.expiredThrough)
}

// Encode returns the value of the client's row.
func (c InactiveClient) Encode() []byte {
	const typicalEntryBytes = 24
	value := make([]byte, 0, (len(c.lowerEntries)+1)*typicalEntryBytes+binary.MaxVarintLen64)
	value = appendEntry(codec.AppendUvarint(value, c.expiredThrough), c.highest)
	flagsOffset := len(value)
	if value = append(value, 0); c.isRetired {
		value[flagsOffset] |= rowFlagRetired
	}
	if len(c.lowerEntries) > 0 {
		value[flagsOffset] |= rowFlagLowerEntries
		value = codec.AppendUvarint(value, len(c.lowerEntries))
		for _, lower := range c.lowerEntries {
			value = appendEntry(value, lower)
		}
	}
	if c.forgetAfter != 0 {
		value[flagsOffset] |= rowFlagForgetAfter
		value = codec.AppendUvarint(value, c.forgetAfter)
	}
	if value[flagsOffset] == 0 {
		return value[:flagsOffset]
	}
	return value
}

// DecodeInactiveClient reads what Encode wrote.
func DecodeInactiveClient(value []byte) (InactiveClient, error) {
	decoder := codec.NewDecoder(value)
	row := InactiveClient{expiredThrough: decoder.ReadUvarint(), highest: readEntry(&decoder)}
	suffix := decoder.ReadRemainder()
	err := decoder.Finish()
	if err == nil && len(suffix) > 0 {
		err = row.decodeSuffix(suffix)
	}
	if err != nil {
		return InactiveClient{}, fmt.Errorf("decode inactive client row: %w", err)
	}
	return row, nil
}

func (c *InactiveClient) decodeSuffix(suffix []byte) error {
	decoder := codec.NewDecoder(suffix)
	flags := decoder.ReadUint8()
	if flags == 0 || flags&^knownRowFlags != 0 {
		decoder.Fail("unknown flags %#x", flags)
	}
	c.isRetired = flags&rowFlagRetired != 0
	if flags&rowFlagLowerEntries != 0 {
		for count := decoder.ReadCount(minEntryBytes); count > 0; count-- {
			c.lowerEntries = append(c.lowerEntries, readEntry(&decoder))
		}
	}
	if flags&rowFlagForgetAfter != 0 {
		c.forgetAfter = ledger.Timestamp(decoder.ReadUvarint())
	}
	return decoder.Finish()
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
