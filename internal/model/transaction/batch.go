package transaction

import (
	"encoding/binary"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

const (
	batchFormatVersion = 1
	// derivedBatchFormatVersion is that of a batch with DerivesDecisions.
	derivedBatchFormatVersion = 2
)

// Decision is one row for the request table. A refusal exists only in this
// form: it has no record, key, value or version.
type Decision struct {
	// Client is the result of GetDecisionClient.
	Client  []byte
	Number  uint64
	Outcome Outcome
}

func (d *Decision) appendEncoding(buffer []byte) []byte {
	return AppendOutcome(codec.AppendUvarint(codec.AppendBytes(buffer, d.Client), d.Number), d.Outcome)
}

func readDecision(decoder *codec.Decoder) Decision {
	return Decision{Client: decoder.ReadBytes(), Number: decoder.ReadUvarint(), Outcome: ReadOutcome(decoder)}
}

// BatchHeader is the fence that every replica checks before it applies a batch.
type BatchHeader struct {
	// Term is the term in which the leader evaluated the batch.
	Term         ledger.Term
	FirstVersion ledger.Version
	RecordCount  int
	Time         ledger.Timestamp
	// RequestsSignature asks each replica to sign its tree root after this batch.
	RequestsSignature bool
	// RequestsFlush makes the end of this batch a flush point.
	RequestsFlush bool
}

// Batch is the payload of one Raft entry. A snapshot record ends its batch.
type Batch struct {
	BatchHeader
	// Frames holds RecordCount ledger frames, exactly as chunks store them.
	Frames    []byte
	Decisions []Decision
	// DerivesDecisions omits from the encoding what the records state too. It needs cluster version 3.
	DerivesDecisions bool
}

// Encode returns the Raft entry payload.
func (b *Batch) Encode() []byte {
	const estimatedDecisionBytes = 48
	return b.AppendEncoding(make([]byte, 0, len(b.Frames)+(len(b.Decisions)+1)*estimatedDecisionBytes))
}

// AppendEncoding appends the result of Encode.
func (b *Batch) AppendEncoding(buffer []byte) []byte {
	if b.DerivesDecisions {
		buffer = append(buffer, derivedBatchFormatVersion)
	} else {
		buffer = append(buffer, batchFormatVersion)
	}
	buffer = AppendID(buffer, ledger.TransactionID{Term: b.Term, Version: b.FirstVersion})
	buffer = codec.AppendUvarint(buffer, b.RecordCount)
	buffer = codec.AppendUvarint(buffer, b.Time)
	buffer = codec.AppendBool(codec.AppendBool(buffer, b.RequestsSignature), b.RequestsFlush)
	buffer = codec.AppendBytes(buffer, b.Frames)
	buffer = codec.AppendUvarint(buffer, len(b.Decisions))
	if b.DerivesDecisions {
		return b.appendDerivedDecisions(buffer)
	}
	for index := range b.Decisions {
		buffer = b.Decisions[index].appendEncoding(buffer)
	}
	return buffer
}

// Decode replaces b with the batch in payload. The byte slices of b then alias
// payload or new memory, and the array behind b.Decisions is reused.
func (b *Batch) Decode(payload []byte) error {
	const minDecisionBytes = 13
	decoder := codec.NewDecoder(payload)
	formatVersion := decoder.ReadUint8()
	if b.DerivesDecisions = formatVersion == derivedBatchFormatVersion; !b.DerivesDecisions && formatVersion != batchFormatVersion {
		decoder.Fail("batch format version is %d, expected %d or %d", formatVersion, batchFormatVersion, derivedBatchFormatVersion)
	}
	firstID := ReadID(&decoder)
	b.BatchHeader = BatchHeader{
		Term:              firstID.Term,
		FirstVersion:      firstID.Version,
		RecordCount:       decoder.ReadCount(ledger.FrameHeaderBytes),
		Time:              ledger.Timestamp(decoder.ReadUvarint()),
		RequestsSignature: decoder.ReadBool(),
		RequestsFlush:     decoder.ReadBool(),
	}
	b.Frames = decoder.ReadBytes()
	b.Decisions = b.Decisions[:0]
	if b.DerivesDecisions {
		b.readDerivedDecisions(&decoder)
	} else {
		for count := decoder.ReadCount(minDecisionBytes); count > 0; count-- {
			b.Decisions = append(b.Decisions, readDecision(&decoder))
		}
	}
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode batch: %w", err)
	}
	return nil
}

// AppendOutcome appends an outcome.
func AppendOutcome(buffer []byte, outcome Outcome) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(outcome.Fingerprint))
	return codec.AppendUvarint(AppendOutcomeID(buffer, outcome.ID, outcome.RefusedAt), outcome.ConditionIndex)
}

// AppendOutcomeID appends id or, as a version of term 0, refusedAt. At most one of them is set.
func AppendOutcomeID(buffer []byte, id ledger.TransactionID, refusedAt ledger.Version) []byte {
	if refusedAt != 0 {
		id = ledger.TransactionID{Version: refusedAt}
	}
	return AppendID(buffer, id)
}

// ReadOutcomeID reads what AppendOutcomeID wrote.
func ReadOutcomeID(decoder *codec.Decoder) (id ledger.TransactionID, refusedAt ledger.Version) {
	if id = ReadID(decoder); id.Term == 0 {
		return ledger.TransactionID{}, id.Version
	}
	return id, 0
}

// ReadOutcome reads what AppendOutcome wrote.
func ReadOutcome(decoder *codec.Decoder) Outcome {
	outcome := Outcome{Fingerprint: Fingerprint(decoder.ReadUint64())}
	outcome.ID, outcome.RefusedAt = ReadOutcomeID(decoder)
	outcome.ConditionIndex = uint32(decoder.ReadUvarint())
	return outcome
}
