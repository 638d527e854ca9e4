package audit

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/model/writesort"
	"hubbard.example/ledgerkv/ledger"
)

const (
	savedStateMagic = "LKVSTAT1"
	savedStateName  = "the saved state"
)

// replayPoint is all that a replay knows at a version, apart from the keys. It is the first block of a saved state.
type replayPoint struct {
	LastID ledger.TransactionID `json:"last_transaction_id"`
	// Root is that of the ledger at LastID, and binds the state to one history.
	Root ledger.Hash `json:"root"`
	// Checkpoint is a kept checkpoint that covers LastID. It supplies the signers' keys.
	Checkpoint  []byte             `json:"checkpoint"`
	StateDigest ledger.StateDigest `json:"state_digest"`
	// Rules is the value of ledger.RulesKey, or nil.
	Rules []byte `json:"rules"`
	// The state omits the deletes through Horizon.
	Horizon         ledger.Version `json:"tombstone_horizon"`
	HasProbeLikeKey bool           `json:"has_probe_like_key"`
	retentionPoint
}

// openSavedState returns the reader of the last write of each key.
func openSavedState(input io.Reader) (point replayPoint, keys *writesort.RunReader, err error) {
	keys = &writesort.RunReader{Name: savedStateName, Input: bufio.NewReaderSize(input, writesort.RunBufferBytes)}
	magic := make([]byte, len(savedStateMagic))
	if _, err := io.ReadFull(keys.Input, magic); err != nil || string(magic) != savedStateMagic {
		return point, nil, fmt.Errorf("%s starts with %q, expected %q", savedStateName, magic, savedStateMagic)
	}
	content, err := writesort.ReadBlock(keys.Input)
	if err == nil {
		err = json.Unmarshal(content, &point)
	}
	if err == nil && (point.LastID.Version == 0 || point.Checkpoint == nil) {
		err = writesort.ErrRunDamaged
	}
	if err != nil {
		return point, nil, fmt.Errorf("read %s: %w", savedStateName, err)
	}
	return point, keys, nil
}

// startSavedState returns the writer of the keys, whose finishRun reports every error.
func startSavedState(output io.Writer, point replayPoint) (*writesort.RunWriter, error) {
	content, err := json.Marshal(point)
	if err != nil {
		return nil, err
	}
	keys := writesort.NewRunWriter(output)
	_, _ = keys.Output.WriteString(savedStateMagic)
	keys.Block = content
	return keys, keys.FlushBlock()
}
