package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/codec"
)

const (
	// FrameHeaderBytes is the size of the body length and the CRC-32C that
	// precede a record's body.
	FrameHeaderBytes = 8
	// MaxRecordBytes bounds a record's body: the largest transaction and its
	// per-write metadata fit.
	MaxRecordBytes = 5 << 20
)

var (
	// ErrTruncated reports input that ends inside a frame.
	ErrTruncated = errors.New("truncated ledger data")
	// ErrCorrupt reports ledger bytes that fail a checksum or a format rule.
	ErrCorrupt = errors.New("corrupt ledger data")
)

// RecordKind selects the content of a record.
type RecordKind uint8

// The record kinds.
const (
	// KindGenesis is version 1, and the first record after each restore. Its payload holds the ledger's parameters.
	KindGenesis RecordKind = 1
	// KindTransaction holds a client's writes.
	KindTransaction RecordKind = 2
	// KindSnapshot takes every version that is a multiple of the snapshot
	// interval, and no other. Its payload is the StateDigest at that version.
	KindSnapshot RecordKind = 3
	// KindCheckpoint holds a signed note over an earlier, committed tree root.
	KindCheckpoint RecordKind = 4
	// KindMembership holds a Membership, which takes effect at its Handover.
	KindMembership RecordKind = 5
	// KindUpgrade holds an Upgrade, which raises the ClusterVersion of all later records.
	KindUpgrade RecordKind = 6
)

// Timestamp is a time in microseconds since the Unix epoch. It never
// decreases from one record to the next.
type Timestamp int64

// Record is one leaf of the ledger.
type Record struct {
	Kind RecordKind
	ID   TransactionID
	Time Timestamp
	// TimeBound is how much later than Time the true time can have been. It is a multiple of
	// TimeTolerance, or 0 if the record states none, like every record before cluster version 3.
	TimeBound time.Duration

	// Set for KindTransaction. ClientID is empty if the client gave no request ID.
	Principal     []byte
	ClientID      []byte
	RequestNumber uint64
	Writes        []Write
	// Salt is random, so that the leaf hash, which the proofs of other records
	// disclose, cannot confirm a guess of this record.
	Salt uint64

	// Set for every other kind.
	Payload []byte
}

// Write puts or deletes one key. A record writes a key at most once.
type Write struct {
	Key    []byte
	Value  []byte
	Delete bool
	// Expires is set for a put under a RetentionPolicy. A Cut removes no other put.
	Expires bool
	// PreviousVersion is the last earlier put or delete of Key, or 0. It may also
	// be 0 for a delete at or below an earlier record's DecodeTombstoneHorizon, and for a put that a Cut has dropped.
	PreviousVersion Version
	// Replaces is set if Key had a value; ReplacedHash is then that entry's
	// hash. It lets a replay maintain the StateDigest without holding the state.
	Replaces     bool
	ReplacedHash Hash
}

const (
	writeFlagDelete   = 1 << 0
	writeFlagReplaces = 1 << 1
	writeFlagExpires  = 1 << 2
	minWriteBytes     = 3
)

func (r *Record) appendBody(buffer []byte) []byte {
	buffer = append(buffer, r.getKindByte())
	buffer = codec.AppendUvarint(buffer, r.ID.Term)
	buffer = codec.AppendUvarint(buffer, r.ID.Version)
	buffer = r.appendTimeBound(codec.AppendUvarint(buffer, r.Time))
	if r.Kind != KindTransaction {
		return append(buffer, r.Payload...)
	}
	buffer = codec.AppendBytes(binary.LittleEndian.AppendUint64(buffer, r.Salt), r.Principal)
	buffer = codec.AppendBytes(buffer, r.ClientID)
	buffer = codec.AppendUvarint(buffer, r.RequestNumber)
	buffer = codec.AppendUvarint(buffer, len(r.Writes))
	for index := range r.Writes {
		buffer = r.Writes[index].appendEncoding(buffer)
	}
	return buffer
}

func (w *Write) appendEncoding(buffer []byte) []byte {
	var flags byte
	if w.Delete {
		flags |= writeFlagDelete
	}
	if w.Replaces {
		flags |= writeFlagReplaces
	}
	if w.Expires {
		flags |= writeFlagExpires
	}
	buffer = codec.AppendBytes(append(buffer, flags), w.Key)
	if !w.Delete {
		buffer = codec.AppendBytes(buffer, w.Value)
	}
	buffer = codec.AppendUvarint(buffer, w.PreviousVersion)
	if w.Replaces {
		buffer = append(buffer, w.ReplacedHash[:]...)
	}
	return buffer
}

const maxPreallocatedWrites = 1000

// DecodeBody replaces r with the record in body. The byte slices of r then
// alias body, and the array behind r.Writes is reused.
func (r *Record) DecodeBody(body []byte) error {
	decoder := codec.NewDecoder(body)
	*r = Record{Writes: r.Writes[:0]}
	r.readPrefix(&decoder)
	switch r.Kind {
	case KindTransaction:
		r.readRequestID(&decoder)
		count := decoder.ReadCount(minWriteBytes)
		for r.Writes = slices.Grow(r.Writes, min(count, maxPreallocatedWrites)); count > 0; count-- {
			r.Writes = append(r.Writes, readWrite(&decoder))
		}
	case KindGenesis, KindSnapshot, KindCheckpoint, KindMembership, KindUpgrade:
		r.Payload = decoder.ReadRemainder()
	default:
		decoder.Fail("unknown record kind %d", r.Kind)
	}
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("%w: decode record: %w", ErrCorrupt, err)
	}
	return nil
}

// DecodeRecordPrefix returns the ID and the time of the record in body, without
// decoding the rest.
func DecodeRecordPrefix(body []byte) (TransactionID, Timestamp, error) {
	var record Record
	if err := record.DecodePrefix(body); err != nil {
		return TransactionID{}, 0, err
	}
	return record.ID, record.Time, nil
}

// DecodePrefix sets only the kind, the ID, the time and the time bound of r from body.
func (r *Record) DecodePrefix(body []byte) error {
	decoder := codec.NewDecoder(body)
	r.readPrefix(&decoder)
	decoder.ReadRemainder()
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("%w: decode record: %w", ErrCorrupt, err)
	}
	return nil
}

// DecodeRequestID is DecodePrefix that also sets the salt, the principal and the request ID of a transaction. They alias body.
func (r *Record) DecodeRequestID(body []byte) error {
	decoder := codec.NewDecoder(body)
	if r.readPrefix(&decoder); r.Kind == KindTransaction {
		r.readRequestID(&decoder)
	}
	decoder.ReadRemainder()
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("%w: decode record: %w", ErrCorrupt, err)
	}
	return nil
}

func (r *Record) readRequestID(decoder *codec.Decoder) {
	r.Salt = decoder.ReadUint64()
	r.Principal = decoder.ReadBytes()
	r.ClientID = decoder.ReadBytes()
	r.RequestNumber = decoder.ReadUvarint()
}

func (r *Record) readPrefix(decoder *codec.Decoder) {
	kindByte := decoder.ReadUint8()
	r.ID = TransactionID{Term: Term(decoder.ReadUvarint()), Version: Version(decoder.ReadUvarint())}
	microseconds := decoder.ReadUvarint()
	if microseconds > math.MaxInt64 {
		decoder.Fail("time %d is out of range", microseconds)
	}
	r.Kind, r.Time, r.TimeBound = GetRecordKind(kindByte), Timestamp(microseconds), 0
	if kindByte&timeBoundFlag != 0 {
		r.TimeBound = readTimeBound(decoder)
	}
}

func readWrite(decoder *codec.Decoder) Write {
	flags := decoder.ReadUint8()
	if flags > writeFlagExpires|writeFlagReplaces || flags == writeFlagExpires|writeFlagDelete {
		decoder.Fail("unknown write flags %#x", flags)
	}
	write := Write{Key: decoder.ReadBytes(), Delete: flags&writeFlagDelete != 0, Replaces: flags&writeFlagReplaces != 0, Expires: flags&writeFlagExpires != 0}
	if !write.Delete {
		write.Value = decoder.ReadBytes()
	}
	write.PreviousVersion = Version(decoder.ReadUvarint())
	if write.Replaces {
		copy(write.ReplacedHash[:], decoder.ReadFixed(len(write.ReplacedHash)))
	}
	return write
}

// SystemKeyPrefix begins the keys that hold the cluster's own records, such as
// its principals. The byte never occurs in UTF-8, so no client can name such a key.
const SystemKeyPrefix = "\xff"
