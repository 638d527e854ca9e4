package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

func TestReopenedNodeKeepsTheAgreedTime(t *testing.T) {
	c := startCluster(t, 3)
	member := c.members[2]
	member.clock = ledgerclock.New(member.id)
	member.startProcess()
	require.True(t, c.runUntil(func() bool {
		_, isKnown := member.node.GetMajorityTime()
		return isKnown
	}))
	member.startProcess()
	// The local clock is now slow, and node 1 is silent.
	for range 100 {
		c.now = c.now.Add(10 * time.Millisecond)
		member.node.SetTime(c.now, ledger.NewTimestamp(c.now.Add(-time.Minute)), 0)
		member.node.clock.AddReading(3, ledger.NewTimestamp(c.now))
	}
	majorityTime, isKnown := member.node.clock.GetMajorityTime(member.node.membership)
	require.True(t, isKnown)
	require.LessOrEqual(t, majorityTime.Subtract(ledger.NewTimestamp(c.now)).Abs(), ledgerclock.Tolerance, "backdated")
}
