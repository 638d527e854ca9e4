package sequencer

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

// TakeOfferedReplies returns, for each of originIDs, its replies in the uncommitted batches through lastIndex that
// no earlier call has covered. An origin must hold them until it knows lastIndex to be committed in the fence's
// term. ReleaseCommittedBatches still sends them. The sequencer must be active.
func (s *Sequencer) TakeOfferedReplies(lastIndex cluster.LogIndex, originIDs []ledger.NodeID) [][]forward.Reply {
	replies := make([][]forward.Reply, len(originIDs))
	for _, batch := range s.speculation.uncommitted {
		if batch.isOffered || batch.index > lastIndex {
			continue
		}
		batch.isOffered = true
		for _, waiter := range batch.waiters {
			if index := slices.Index(originIDs, waiter.origin); index >= 0 {
				replies[index] = append(replies[index], waiter.reply)
			}
		}
	}
	return replies
}
