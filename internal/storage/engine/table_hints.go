package engine

import (
	"slices"
	"sync"

	"hubbard.example/ledgerkv/internal/base/keyedhash"
	"hubbard.example/ledgerkv/internal/storage/fingerprint"
)

// maxUnclaimedHintCount exceeds the number of tables that are written at once.
const maxUnclaimedHintCount = 2 * maxTierCount

// tableHints is what a writer knows about its table, and a reader would have to compute from the file. It affects no result.
type tableHints struct {
	// root identifies the content, so no other table can take the hints.
	root         digestRoot
	blockHashes  []keyedhash.Hash
	fingerprints *fingerprint.Set
}

// unclaimedHints holds the hints of the tables that were written and not yet opened.
type unclaimedHints struct {
	mutex sync.Mutex
	hints []tableHints
}

func (u *unclaimedHints) addHints(added tableHints) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.hints = append(slices.Delete(u.hints, 0, max(len(u.hints)+1-maxUnclaimedHintCount, 0)), added)
}

// claimHints returns empty hints if there are none for root.
func (u *unclaimedHints) claimHints(root digestRoot) (claimed tableHints) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if index := slices.IndexFunc(u.hints, func(hints tableHints) bool { return hints.root == root }); index >= 0 {
		claimed = u.hints[index]
		u.hints = slices.Delete(u.hints, index, index+1)
	}
	return claimed
}
