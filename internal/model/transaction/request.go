// Package transaction defines what flows along the write path: a client's
// Request, the Batch that the leader replicates, and the Result.
package transaction

import (
	"bytes"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

// ConditionKind selects what a Condition compares.
type ConditionKind uint8

// The condition kinds. Of those on one key, all but KeyAbsent fail if it has no value.
const (
	ValueEquals ConditionKind = iota + 1
	IDEquals
	KeyExists
	KeyAbsent
	// PrefixExists holds if some key begins with Condition.Key, and PrefixAbsent if none does. They need cluster version 3.
	PrefixExists
	PrefixAbsent
)

// Condition is a predicate on the current entry of one key, or on the keys with a prefix.
type Condition struct {
	Kind  ConditionKind
	Key   []byte
	Value []byte               // for ValueEquals
	ID    ledger.TransactionID // for IDEquals
}

// IsOnPrefix reports whether Key is a prefix.
func (c *Condition) IsOnPrefix() bool {
	return c.Kind == PrefixExists || c.Kind == PrefixAbsent
}

// HasPrefixCondition reports whether any condition is on a prefix.
func (r *Request) HasPrefixCondition() bool {
	return slices.ContainsFunc(r.Conditions, func(condition Condition) bool { return condition.IsOnPrefix() })
}

// IsSatisfiedBy evaluates the condition on the key's entry or, for a prefix, on that of any key that exists under it.
func (c *Condition) IsSatisfiedBy(entry Entry) bool {
	switch c.Kind {
	case ValueEquals:
		return entry.HasValue() && bytes.Equal(entry.Value, c.Value)
	case IDEquals:
		return entry.HasValue() && entry.ID == c.ID
	case KeyExists, PrefixExists:
		return entry.HasValue()
	default:
		return !entry.HasValue()
	}
}

// Write puts, deletes or adds to one key.
type Write struct {
	Key    []byte
	Value  []byte
	Delete bool
	// Add, unless nil, excludes Value and Delete.
	Add *Addition
}

// The first byte of an encoded write.
const (
	writeKindPut byte = iota
	writeKindDelete
	writeKindAdd
)

// Request is a transaction as a client states it. If every condition holds,
// every write applies; otherwise none does.
type Request struct {
	Principal []byte
	// AuthorizedAt is a version at which Principal had the rights for this request.
	// If its record has changed since, the result is PrincipalChanged. Zero skips the check.
	AuthorizedAt ledger.Version
	// Credential extends that check to a later pin of the request's certificate.
	Credential Credential
	// ClientID and Number form the request ID. Both are zero if the client gave none.
	ClientID []byte
	Number   uint64
	Order    Order
	// FirstLedger starts the ID of the ledger to which the client first sent the request, or is empty.
	// The entry node derives Origin from it.
	FirstLedger []byte
	Origin      Origin
	// IsLegacyOutboxEntry states that an outbox of release 0.2.0 appended the request. Only the entry node reads it.
	IsLegacyOutboxEntry bool
	Conditions          []Condition
	Writes              []Write
	// CreateOnly holds the puts that must not replace a value, because Principal has only the right create on their keys.
	// It is no part of the content, so a retry after a change of rights is the same request. It needs cluster version 3.
	CreateOnly WriteSet
}

// Order relates a request to the others of its client ID. It needs cluster version 3.
type Order struct {
	// IsOrdered keeps the request from executing once a higher number is decided.
	IsOrdered bool
	// After keeps an ordered request undecided until that number, or a higher one, is decided.
	After uint64
}

// Origin tells the leader whether a ledger before a restore may have answered a request.
// Only OriginUnstated exists below cluster version 3.
type Origin uint8

// The origins.
const (
	// OriginUnstated leaves the decision to ledger.Genesis.AcceptsClient.
	OriginUnstated Origin = iota
	// OriginCurrent lets a request without an outcome execute.
	OriginCurrent
	// OriginEarlier makes a request without an outcome void.
	OriginEarlier
)

// EstimateSizeBytes returns a capacity that holds the principal, the client ID and the content.
func (r *Request) EstimateSizeBytes() int {
	const overheadBytes = 8
	sizeBytes := overheadBytes + len(r.Principal) + len(r.ClientID)
	for _, condition := range r.Conditions {
		sizeBytes += 3*overheadBytes + len(condition.Key) + len(condition.Value)
	}
	for _, write := range r.Writes {
		sizeBytes += overheadBytes + len(write.Key) + len(write.Value)
		if write.Add != nil {
			sizeBytes += additionBytes
		}
	}
	return sizeBytes
}

// AppendContent appends the conditions and writes. Two copies of a request
// have the same content exactly if these bytes are equal.
func (r *Request) AppendContent(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, len(r.Conditions))
	for _, condition := range r.Conditions {
		buffer = codec.AppendBytes(append(buffer, byte(condition.Kind)), condition.Key)
		switch condition.Kind {
		case ValueEquals:
			buffer = codec.AppendBytes(buffer, condition.Value)
		case IDEquals:
			buffer = AppendID(buffer, condition.ID)
		case KeyExists, KeyAbsent, PrefixExists, PrefixAbsent:
		}
	}
	buffer = codec.AppendUvarint(buffer, len(r.Writes))
	for _, write := range r.Writes {
		switch {
		case write.Add != nil:
			buffer = write.Add.appendEncoding(codec.AppendBytes(append(buffer, writeKindAdd), write.Key))
		case write.Delete:
			buffer = codec.AppendBytes(append(buffer, writeKindDelete), write.Key)
		default:
			buffer = codec.AppendBytes(codec.AppendBytes(append(buffer, writeKindPut), write.Key), write.Value)
		}
	}
	return buffer
}

const minOperationBytes = 2

func readCondition(decoder *codec.Decoder) (condition Condition) {
	condition.Kind, condition.Key = ConditionKind(decoder.ReadUint8()), decoder.ReadBytes()
	switch condition.Kind {
	case ValueEquals:
		condition.Value = decoder.ReadBytes()
	case IDEquals:
		condition.ID = ReadID(decoder)
	case KeyExists, KeyAbsent, PrefixExists, PrefixAbsent:
	default:
		decoder.Fail("unknown condition kind %d", condition.Kind)
	}
	return condition
}

// DecodeContent sets the conditions and writes, which then alias content. It reuses their arrays.
func (r *Request) DecodeContent(content []byte) error {
	decoder := codec.NewDecoder(content)
	count := decoder.ReadCount(minOperationBytes)
	r.Conditions = slices.Grow(r.Conditions[:0], count)[:count]
	for index := range r.Conditions {
		r.Conditions[index] = readCondition(&decoder)
	}
	count = decoder.ReadCount(minOperationBytes)
	r.Writes = slices.Grow(r.Writes[:0], count)[:count]
	for index := range r.Writes {
		write := &r.Writes[index]
		kind := decoder.ReadUint8()
		switch *write = (Write{Key: decoder.ReadBytes()}); kind {
		case writeKindPut:
			write.Value = decoder.ReadBytes()
		case writeKindDelete:
			write.Delete = true
		case writeKindAdd:
			write.Add = readAddition(&decoder)
		default:
			decoder.Fail("unknown write kind %d", kind)
		}
	}
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode request content: %w", err)
	}
	return nil
}

// AppendID appends a transaction ID.
func AppendID(buffer []byte, id ledger.TransactionID) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, id.Term), id.Version)
}

// ReadID reads what AppendID wrote.
func ReadID(decoder *codec.Decoder) ledger.TransactionID {
	return ledger.TransactionID{Term: ledger.Term(decoder.ReadUvarint()), Version: ledger.Version(decoder.ReadUvarint())}
}
