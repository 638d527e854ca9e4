package cluster

import (
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// OrderForBulkWork takes member IDs in ascending order, and moves leaderID, which may be 0, away from both ends.
// The first member uploads to the archive, and the last builds the deletion index. Of two members, the leader is the last.
func OrderForBulkWork(ids []ledger.NodeID, leaderID ledger.NodeID) []ledger.NodeID {
	ordered, last := slices.Clone(ids), len(ids)-1
	if last >= 1 && ids[0] == leaderID {
		ordered[0], ordered[1] = ids[1], ids[0]
	} else if last >= 2 && ids[last] == leaderID {
		ordered[last], ordered[last-1] = ids[last-1], ids[last]
	}
	return ordered
}
