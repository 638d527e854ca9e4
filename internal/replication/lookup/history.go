package lookup

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// historyLength entries last about five seconds under load, which is longer than a memtable.
const historyLength = 4096

// State identifies the committed state after one log entry.
type State struct {
	Log         cluster.LogPosition
	LastVersion ledger.Version
	Digest      ledger.StateDigest
}

// computeFingerprint never returns 0, which marks an empty slot of a History.
func (s *State) computeFingerprint() uint64 {
	var content [3*8 + len(s.Digest)]byte
	binary.LittleEndian.PutUint64(content[0:], uint64(s.Log.Term))
	binary.LittleEndian.PutUint64(content[8:], uint64(s.Log.Index))
	binary.LittleEndian.PutUint64(content[16:], uint64(s.LastVersion))
	copy(content[24:], s.Digest[:])
	return max(xxhash.Sum64(content[:]), 1)
}

// History holds the states of the last entries that a replica has applied or proposed. Any goroutine may use it.
//
// A rollback need not remove a proposal. A peer reports only a state that it has applied, and an active
// leader's log holds every committed entry that it has itself proposed, under the same term and index.
type History struct {
	fingerprints [historyLength]atomic.Uint64
}

// AddState records state. It may displace the state of an entry that is historyLength away.
func (h *History) AddState(state State) {
	h.fingerprints[state.Log.Index%historyLength].Store(state.computeFingerprint())
}

func (h *History) containsState(index cluster.LogIndex, fingerprint uint64) bool {
	return fingerprint != 0 && h.fingerprints[index%historyLength].Load() == fingerprint
}
