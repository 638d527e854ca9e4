package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// The checker compares each cut with the true time.
func TestJumpOfAllClocksRemovesNoKeyEarly(t *testing.T) {
	t.Parallel()
	s := startLookupScript(t, Config{})
	s.leader.CommitRequests(NewRequest("", 0, PutRetention(ledger.RetentionPolicy{Prefix: expiringPrefix, Seconds: 5})))
	s.leader.CommitRequests(NewRequest("", 0, Put(expiringKey, "1")))
	s.ShiftAllWallClocks(24 * time.Hour)
	s.RunFor(4 * time.Second)
	require.Zero(t, s.Checker.RemovedKeyCount)
	s.waitForCut()
}
