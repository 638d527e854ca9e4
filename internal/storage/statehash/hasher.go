package statehash

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"fmt"
	"hash"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

// Hasher computes a state hash, and can continue in another process.
type Hasher struct {
	outer hash.Hash
	part  partHasher
}

// NewHasher returns a Hasher without rows.
func NewHasher() *Hasher {
	outer := sha256.New()
	outer.Write([]byte(domainPrefix))
	return &Hasher{outer: outer, part: partHasher{segment: sha256.New()}}
}

// AddRow does not retain row.
func (h *Hasher) AddRow(row Row) error {
	if len(h.part.segmentHashes) >= maxWaitingBytes {
		h.writeSegmentHashes()
	}
	return h.part.addRow(row)
}

// AddParts adds the rows of parts, each of which but the first starts a segment. runTasks starts its tasks in order, and may run them concurrently.
// onPartAdded is called for each part before the first that fails, while h holds exactly the rows through that part. It and the first part may use h.
func (h *Hasher) AddParts(runTasks func(count int, run func(index int) error) error, onPartAdded func(index int), parts ...Part) error {
	// turns[index] is closed once the parts before index have ended. The task of index then owns h and hasFailed.
	turns, hasFailed := make([]chan struct{}, len(parts)+1), false
	for index := range turns {
		turns[index] = make(chan struct{})
	}
	return runTasks(len(parts), func(index int) (err error) {
		defer close(turns[index+1])
		if index == 0 {
			err = parts[0](h.AddRow)
		} else {
			err = h.addLaterPart(parts[index], turns[index])
		}
		if hasFailed = hasFailed || err != nil; !hasFailed {
			onPartAdded(index)
		}
		return err
	})
}

// addLaterPart hashes the segments of part at once, but does not use h before turn is closed. It returns only after that.
func (h *Hasher) addLaterPart(part Part, turn <-chan struct{}) error {
	later, hasTurn := partHasher{segment: sha256.New()}, false
	takeTurn := func() {
		if <-turn; later.lastRow.Kind != 0 {
			h.part.finishSegment()
			h.writeSegmentHashes()
			h.part = later
		}
		hasTurn = true
	}
	err := part(func(row Row) error {
		if !hasTurn && len(later.segmentHashes) >= maxWaitingBytes {
			takeTurn()
		}
		switch {
		case hasTurn:
			return h.AddRow(row)
		case later.lastRow.Kind == 0 && !StartsSegment(row.Key):
			return fmt.Errorf("%w: a part starts with a key that starts no segment", ErrRowOrder)
		}
		return later.addRow(row)
	})
	if !hasTurn {
		takeTurn()
	}
	return err
}

func (h *Hasher) writeSegmentHashes() {
	h.outer.Write(h.part.segmentHashes)
	h.part.segmentHashes = h.part.segmentHashes[:0]
}

// GetLastRow returns the kind and the key of the last added row, or the zero Row.
func (h *Hasher) GetLastRow() Row {
	return Row{Kind: h.part.lastRow.Kind, Key: bytes.Clone(h.part.lastRow.Key)}
}

// FinishHash ends the use of h.
func (h *Hasher) FinishHash() ledger.Hash {
	h.part.finishSegment()
	h.writeSegmentHashes()
	return ledger.Hash(h.outer.Sum(nil))
}

// AppendState appends what ReadState needs to continue after the last added row.
func (h *Hasher) AppendState(buffer []byte) []byte {
	h.part.hashBufferedRows()
	h.writeSegmentHashes()
	for _, partial := range []hash.Hash{h.outer, h.part.segment} {
		state, _ := partial.(encoding.BinaryMarshaler).MarshalBinary() // It cannot fail for SHA-256.
		buffer = codec.AppendBytes(buffer, state)
	}
	return codec.AppendBytes(append(buffer, byte(h.part.lastRow.Kind)), h.part.lastRow.Key)
}

// ReadState sets a new Hasher to a result of AppendState.
func (h *Hasher) ReadState(decoder *codec.Decoder) {
	for _, partial := range []hash.Hash{h.outer, h.part.segment} {
		if err := partial.(encoding.BinaryUnmarshaler).UnmarshalBinary(decoder.ReadBytes()); err != nil {
			decoder.Fail("%v", err)
		}
	}
	h.part.lastRow = Row{Kind: Kind(decoder.ReadUint8()), Key: bytes.Clone(decoder.ReadBytes())}
}
