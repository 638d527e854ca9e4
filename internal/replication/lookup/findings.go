package lookup

import (
	"encoding/binary"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// The findings of a request are a header, and then one finding for each condition and each write, in that order.

// header bounds the states that the reads of a request can have seen.
type header struct {
	// startVersion was applied before the first read.
	startVersion ledger.Version
	// endIndex and endFingerprint are those of the State after the last read.
	endIndex       cluster.LogIndex
	endFingerprint uint64
}

func (h header) appendEncoding(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(codec.AppendUvarint(codec.AppendUvarint(buffer, h.startVersion), h.endIndex), h.endFingerprint)
}

func readHeader(decoder *codec.Decoder) header {
	return header{startVersion: ledger.Version(decoder.ReadUvarint()), endIndex: cluster.LogIndex(decoder.ReadUvarint()), endFingerprint: decoder.ReadUint64()}
}

// findingKind is the first byte of a finding. A leader ignores all findings of a request that has a kind which it does not know.
type findingKind byte

const (
	// findingNone leaves the lookup to the leader.
	findingNone findingKind = iota
	// findingConditionHolds and findingConditionFails are followed by the version of the key's entry, or 0.
	findingConditionHolds
	findingConditionFails
	// findingNoValue is followed by the version of the key's tombstone, or 0.
	findingNoValue
	// findingValue is followed by the version and the entry hash of the value that the write replaces.
	findingValue
)

func appendConditionFinding(buffer []byte, result ConditionResult) []byte {
	if result.Holds {
		return codec.AppendUvarint(append(buffer, byte(findingConditionHolds)), result.Version)
	}
	return codec.AppendUvarint(append(buffer, byte(findingConditionFails)), result.Version)
}

func readConditionFinding(decoder *codec.Decoder) (_ ConditionResult, found bool) {
	kind := findingKind(decoder.ReadUint8())
	if kind > findingConditionFails {
		decoder.Fail("finding of a condition has kind %d", kind)
	} else if kind == findingNone {
		return ConditionResult{}, false
	}
	return ConditionResult{Holds: kind == findingConditionHolds, Version: ledger.Version(decoder.ReadUvarint())}, true
}

func appendWriteFinding(buffer []byte, linked *ledger.Write) []byte {
	if !linked.Replaces {
		return codec.AppendUvarint(append(buffer, byte(findingNoValue)), linked.PreviousVersion)
	}
	return append(codec.AppendUvarint(append(buffer, byte(findingValue)), linked.PreviousVersion), linked.ReplacedHash[:]...)
}

// readWriteFinding sets the fields of linked that describe the previous write.
func readWriteFinding(decoder *codec.Decoder, linked *ledger.Write) (found bool) {
	kind := findingKind(decoder.ReadUint8())
	switch kind {
	case findingNone:
	case findingNoValue:
		linked.PreviousVersion = ledger.Version(decoder.ReadUvarint())
	case findingValue:
		linked.PreviousVersion, linked.Replaces = ledger.Version(decoder.ReadUvarint()), true
		copy(linked.ReplacedHash[:], decoder.ReadFixed(len(linked.ReplacedHash)))
	default:
		decoder.Fail("finding of a write has kind %d", kind)
	}
	return kind != findingNone
}
