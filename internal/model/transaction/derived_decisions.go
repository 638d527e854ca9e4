package transaction

import (
	"bytes"
	"encoding/binary"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

// The decision of a committed request repeats the client, the number and the ID of its record. In the format
// of cluster version 3, each decision therefore starts with a varint. If that is 0, the decision follows in full. Otherwise it
// is the distance in versions from the previous derived decision, or from the version before the batch, and only the fingerprint follows.
const minDerivedDecisionBytes = 9

// recordWalker derives decisions from the records of a batch, in ascending order.
type recordWalker struct {
	frames []byte
	// version is that of the last record that the walker has passed.
	version ledger.Version
	// clientKeys holds the Client of every result.
	clientKeys []byte
}

func (b *Batch) newRecordWalker(clientKeys []byte) recordWalker {
	return recordWalker{frames: b.Frames, version: b.FirstVersion - 1, clientKeys: clientKeys}
}

// deriveDecision returns the decision, without its fingerprint, of the transaction that lies distance versions ahead.
func (w *recordWalker) deriveDecision(distance uint64) (_ Decision, isValid bool) {
	var body []byte
	for ; distance > 0; distance-- {
		frameBytes, err := ledger.GetFrameSize(w.frames)
		if err != nil || frameBytes > len(w.frames) {
			return Decision{}, false
		}
		body, w.frames = w.frames[ledger.FrameHeaderBytes:frameBytes], w.frames[frameBytes:]
		w.version++
	}
	var record ledger.Record
	if record.DecodeRequestID(body) != nil || record.Kind != ledger.KindTransaction {
		return Decision{}, false
	}
	start := len(w.clientKeys)
	w.clientKeys = AppendClientKey(w.clientKeys, ledger.ClusterVersion3, record.Principal, record.ClientID)
	end := len(w.clientKeys)
	return Decision{Client: w.clientKeys[start:end:end], Number: record.RequestNumber, Outcome: Outcome{ID: record.ID}}, true
}

func (b *Batch) appendDerivedDecisions(buffer []byte) []byte {
	walker := b.newRecordWalker(make([]byte, 0, 256))
	previousVersion := walker.version
	for index := range b.Decisions {
		decision := &b.Decisions[index]
		if version := decision.Outcome.ID.Version; version > walker.version {
			walker.clientKeys = walker.clientKeys[:0]
			derived, isValid := walker.deriveDecision(uint64(version - walker.version))
			derived.Outcome.Fingerprint = decision.Outcome.Fingerprint
			if isValid && derived.Outcome == decision.Outcome && derived.Number == decision.Number && bytes.Equal(derived.Client, decision.Client) {
				buffer = binary.LittleEndian.AppendUint64(codec.AppendUvarint(buffer, version-previousVersion), uint64(decision.Outcome.Fingerprint))
				previousVersion = version
				continue
			}
		}
		buffer = decision.appendEncoding(append(buffer, 0))
	}
	return buffer
}

func (b *Batch) readDerivedDecisions(decoder *codec.Decoder) {
	const typicalClientKeyBytes = 40
	count := decoder.ReadCount(minDerivedDecisionBytes)
	walker := b.newRecordWalker(make([]byte, 0, min(count*typicalClientKeyBytes, len(b.Frames))))
	for ; count > 0; count-- {
		distance := decoder.ReadUvarint()
		if distance == 0 {
			b.Decisions = append(b.Decisions, readDecision(decoder))
			continue
		}
		decision, isValid := walker.deriveDecision(distance)
		if !isValid {
			decoder.Fail("decision %d refers to no transaction of the batch", len(b.Decisions))
			return
		}
		decision.Outcome.Fingerprint = Fingerprint(decoder.ReadUint64())
		b.Decisions = append(b.Decisions, decision)
	}
}
