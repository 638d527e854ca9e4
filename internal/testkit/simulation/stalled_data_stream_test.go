package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

func TestConfirmedReadsDoNotDelayTheRelayingOfWrites(t *testing.T) {
	t.Parallel()
	const readInterval, readCount = 5 * time.Millisecond, 100
	s := startLeaderScript(t, Config{})
	s.HoldMessages(Across(s.leader), Across(s.successor), func(message *Message) bool { return message.StreamType != cluster.ControlStream })
	submission := s.successor.SubmitRequests(NewRequest("", 0, Put("key", "relayed")))
	for range readCount {
		s.successor.ReadKeys("key")
		s.RunFor(readInterval)
	}
	require.True(t, submission.IsDone(), "whether the write is answered")
	s.requireResult(transaction.Committed, submission)
	s.CheckInvariants()
}

func TestNodeWhoseReadsAreConfirmedQueriesNoRoute(t *testing.T) {
	t.Parallel()
	s := startLeaderScript(t, Config{})
	queries := s.WatchMessages(OfKind(cluster.DetectorMessage))
	for range 2000 {
		// The reads overlap, so the node always holds some.
		s.successor.ReadKeys("key")
		s.RunFor(s.config.NetworkLatency / 2)
	}
	require.Empty(t, queries.Matched, "route queries")
}

func TestRelayingNodeRefusesConfirmedReadsOnlyAfterALongStall(t *testing.T) {
	t.Parallel()
	const readInterval = 10 * time.Millisecond
	for stallDuration, expectsRefusal := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		s := startLeaderScript(t, Config{})
		stall := s.HoldMessages(Across(s.leader), Across(s.successor), func(message *Message) bool { return message.StreamType != cluster.ControlStream })
		s.successor.SubmitRequests(NewRequest("", 0, Put("key", "relayed")))
		var reads []*Read
		for range stallDuration / readInterval {
			reads = append(reads, s.successor.ReadKeys("key"))
			s.RunFor(readInterval)
		}
		stall.Remove()
		s.RunFor(time.Second)
		hasRefusal := slices.ContainsFunc(reads, func(read *Read) bool { return errors.Is(read.Err, cluster.ErrRelayOnly) })
		require.Equal(t, expectsRefusal, hasRefusal, "whether a read is refused at stall_duration=%v", stallDuration)
		s.CheckInvariants()
	}
}
