package archive

import (
	"sync"

	"hubbard.example/ledgerkv/ledger"
)

// VerifiedChunks lets VerifyVersions resume after a timeout. It is safe for concurrent use, and a nil one records nothing.
type VerifiedChunks struct {
	// lastVersions maps the version at which a read began to the last one of that chunk.
	lastVersions sync.Map
}

func (v *VerifiedChunks) getLastVersion(first ledger.Version) (ledger.Version, bool) {
	if v == nil {
		return 0, false
	}
	value, _ := v.lastVersions.Load(first)
	last, isVerified := value.(ledger.Version)
	return last, isVerified
}

func (v *VerifiedChunks) addVersions(first, last ledger.Version) {
	if v != nil {
		v.lastVersions.Store(first, last)
	}
}
