package statehash

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"hash"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

// Hasher computes the result of HashRows in one goroutine, and can continue in another process.
type Hasher struct{ part partHasher }

// NewHasher returns a Hasher without rows.
func NewHasher() *Hasher {
	turn := make(chan struct{})
	close(turn)
	return &Hasher{partHasher{outer: newOuterHash(), segment: sha256.New(), turn: turn, isFirstPart: true}}
}

// AddRow does not retain row.
func (h *Hasher) AddRow(row Row) error {
	return h.part.addRow(row)
}

// GetLastRow returns the kind and the key of the last added row, or the zero Row.
func (h *Hasher) GetLastRow() Row {
	return Row{Kind: h.part.lastRow.Kind, Key: bytes.Clone(h.part.lastRow.Key)}
}

// FinishHash ends the use of h.
func (h *Hasher) FinishHash() ledger.Hash {
	h.part.finishSegment()
	h.part.writeSegmentHashes()
	return ledger.Hash(h.part.outer.Sum(nil))
}

// AppendState appends what ReadState needs to continue after the last added row.
func (h *Hasher) AppendState(buffer []byte) []byte {
	h.part.hashBufferedRows()
	h.part.writeSegmentHashes()
	for _, partial := range []hash.Hash{h.part.outer, h.part.segment} {
		state, _ := partial.(encoding.BinaryMarshaler).MarshalBinary() // It cannot fail for SHA-256.
		buffer = codec.AppendBytes(buffer, state)
	}
	return codec.AppendBytes(append(buffer, byte(h.part.lastRow.Kind)), h.part.lastRow.Key)
}

// ReadState sets a new Hasher to a result of AppendState.
func (h *Hasher) ReadState(decoder *codec.Decoder) {
	for _, partial := range []hash.Hash{h.part.outer, h.part.segment} {
		if err := partial.(encoding.BinaryUnmarshaler).UnmarshalBinary(decoder.ReadBytes()); err != nil {
			decoder.Fail("%v", err)
		}
	}
	h.part.lastRow = Row{Kind: Kind(decoder.ReadUint8()), Key: bytes.Clone(decoder.ReadBytes())}
}
