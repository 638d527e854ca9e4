// Package cluster holds the vocabulary that the consensus, storage and API
// packages share: log positions, quorum sizes and a node's status.
package cluster

import (
	"cmp"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// LogIndex is the index of a Raft entry. One entry holds many versions, or none.
type LogIndex uint64

// LogPosition identifies a Raft entry.
type LogPosition struct {
	Term  ledger.Term
	Index LogIndex
}

// GenesisPosition stands for the genesis record. Every Raft log starts after it.
var GenesisPosition = LogPosition{Term: ledger.GenesisID.Term, Index: 1}

// Compare orders the ends of two logs as a Raft voter does: by term, then by index.
func (p LogPosition) Compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func (p LogPosition) String() string {
	return fmt.Sprintf("term=%d index=%d", p.Term, p.Index)
}

// GetMajority returns the size of the smallest majority of memberCount members.
func GetMajority(memberCount int) int {
	return memberCount/2 + 1
}
