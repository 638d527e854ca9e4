package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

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
