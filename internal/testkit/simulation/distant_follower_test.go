package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

func TestDistantFollowerRefusesRequestsOnlyIfItIsCutOff(t *testing.T) {
	t.Parallel()
	for _, linkDelay := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		t.Run(linkDelay.String(), func(t *testing.T) {
			t.Parallel()
			s := startLeaderScript(t, Config{})
			s.DelayLinks(linkDelay, s.successor)
			for range 5 {
				s.RunFor(10 * time.Second)
				result := s.successor.SubmitRequests(NewRequest("", 0, Put("key", "distant"))).WaitForResult()
				require.Equal(t, transaction.Committed, result.Code, "the result of the write")
				s.RunFor(10 * time.Second)
				_, err := s.successor.ReadKeys("key").WaitForPage()
				require.NoError(t, err)
			}
			s.RunFor(10 * time.Second)
			s.IsolateNodes(s.successor)
			submission := s.successor.SubmitRequests(newHandoff(s.Cluster))
			require.True(t, s.RunUntilOrTimeout(500*time.Millisecond+4*linkDelay, submission.IsDone), "the node holds the request")
			require.Equal(t, transaction.QuorumLost, submission.Results[0].Code)
			s.CheckInvariants()
		})
	}
}

func TestOneLateAcknowledgementDoesNotDelayRefusals(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	s.RunFor(20 * time.Second)
	held := s.HoldMessages(From(s.successor), To(s.leader))
	s.RunUntil("the follower sends a message", held.HasMatched)
	held.StopMatching()
	loss := s.HoldMessages(From(s.successor), To(s.leader))
	s.RunFor(2 * time.Second)
	loss.StopMatching()
	held.ReleaseMessages()
	s.RunFor(10 * time.Millisecond)
	s.IsolateNodes(s.successor)
	submission := s.successor.SubmitRequests(newHandoff(s.Cluster))
	require.True(t, s.RunUntilOrTimeout(300*time.Millisecond, submission.IsDone), "the node holds the request")
}

// No detector message is delivered, so only the reads show that a majority is reachable.
func TestNodeWhoseReadsAreConfirmedRefusesNoRequest(t *testing.T) {
	t.Parallel()
	const readInterval, readCount, maxLinkDelay = 10 * time.Millisecond, 300, 200 * time.Millisecond
	s := startLeaderScript(t, Config{})
	s.DropMessages(From(s.successor), OfKind(cluster.DetectorMessage))
	var reads []*Read
	for index := range readCount {
		s.DelayLinks(maxLinkDelay*time.Duration(index)/readCount, s.successor)
		reads = append(reads, s.successor.ReadKeys("key"))
		s.RunFor(readInterval)
	}
	submission := s.successor.SubmitRequests(NewRequest("", 0, Put("key", "distant")))
	for !submission.IsDone() {
		reads = append(reads, s.successor.ReadKeys("key"))
		s.RunFor(readInterval)
	}
	require.Equal(t, transaction.Committed, submission.Results[0].Code, "the result of the write")
	for _, read := range reads {
		require.NoError(t, read.Err)
	}
	s.CheckInvariants()
}
