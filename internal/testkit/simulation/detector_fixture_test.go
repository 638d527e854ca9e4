package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// All times in the tests of the failure detector are simulated.
const (
	busyContactInterval = 2 * time.Millisecond
	writeInterval       = 2 * time.Millisecond
	// maxWriteWait is the target for the 99th percentile of the wait, and for the commit gap.
	maxWriteWait = 20 * time.Millisecond
	// maxSlowWriteCount is 1% of the writes in the 3 s from one fault to the next.
	maxSlowWriteCount = int(3 * time.Second / writeInterval / 100)
	faultDuration     = 700 * time.Millisecond
)

// loadScript sends writes to the nodes in turn. Like a plain terminal, each write moves to the next node after an error.
type loadScript struct {
	*leaderScript
	firstTerm      ledger.Term
	writeCount     int
	pendingCount   int
	slowWriteCount int
	retryCount     int
	lastCommitAt   time.Time
	longestGap     time.Duration
}

// startLoadScript returns a cluster with the timing of a high load, whose leader may already transfer its leadership.
func startLoadScript(t *testing.T, config Config) *loadScript {
	config.MaxContactInterval, config.ChunkSizeBytes, config.WALSegmentBytes = busyContactInterval, 1<<20, 1<<20
	s := &loadScript{leaderScript: startLeaderScript(t, config)}
	s.RunFor(time.Second)
	s.firstTerm = s.leader.GetStatus().Term
	return s
}

func (s *loadScript) runLoad(duration time.Duration) {
	s.lastCommitAt = s.GetTime()
	for range duration / writeInterval {
		s.writeCount++
		s.pendingCount++
		s.sendWrite(NewRequest(fmt.Sprint("terminal-", s.writeCount), 1, Put("key", "value")), s.writeCount, s.GetTime())
		s.RunFor(writeInterval)
	}
}

func (s *loadScript) sendWrite(request transaction.Request, nodeIndex int, startAt time.Time) {
	s.Nodes[nodeIndex%len(s.Nodes)].SubmitWithOptions(SubmitOptions{OnDone: func(submission *Submission) {
		if submission.Results[0].Code != transaction.Committed {
			s.retryCount++
			s.timeline.scheduleStep(time.Millisecond, func() { s.sendWrite(request, nodeIndex+1, startAt) })
			return
		}
		s.pendingCount--
		s.longestGap, s.lastCommitAt = max(s.longestGap, s.GetTime().Sub(s.lastCommitAt)), s.GetTime()
		if s.GetTime().Sub(startAt) > maxWriteWait {
			s.slowWriteCount++
		}
	}}, request)
}

func (s *loadScript) waitForWrites() {
	s.t.Helper()
	s.RunUntil("every write has committed", func() bool { return s.pendingCount == 0 })
}

func (s *loadScript) requireElectionCount(expected int) {
	s.t.Helper()
	s.RunUntil("a node leads", func() bool { return s.GetLeader() != nil })
	require.EqualValues(s.t, expected, s.GetLeader().GetStatus().Term-s.firstTerm, "the number of elections")
}

// pauseNodes pauses nodes for duration under load, and lets the cluster settle.
func (s *loadScript) pauseNodes(duration time.Duration, nodes ...*Node) {
	for _, node := range nodes {
		node.PauseProcess()
	}
	s.runLoad(duration)
	for _, node := range nodes {
		node.ResumeProcess()
	}
	s.runLoad(100 * time.Millisecond)
}
