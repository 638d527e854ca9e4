package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestRoundTripEstimateExpiresWithoutPongs(t *testing.T) {
	const roundTrip = 3 * time.Second
	d := newThreeNodeDetector(3)
	measureRoundTrip := func(leaderID ledger.NodeID) {
		d.RecordMessage(leaderID, d.term, Report{})
		d.StartRound(d.round.now.Add(roundTrip), 0)
		d.HandleMessage(leaderID, Message{Type: Pong, Term: ledger.Term(d.roundTrip.sequenceNumber)})
	}
	measureRoundTrip(3)
	for range 10 {
		measureRoundTrip(3)
		require.Equal(t, roundTrip, d.getAnswerLatency(), "the estimate while Pongs arrive")
	}

	// Node 2 answers no Ping, like release 0.2.0-dev.
	d.SetLeader(2, 2)
	for range 10 {
		require.Equal(t, roundTrip, d.getAnswerLatency(), "the estimate within 10 s of the last Pong")
		d.StartRound(d.round.now.Add(time.Second), 0)
		d.RecordMessage(2, 2, Report{})
	}
	require.Zero(t, d.getAnswerLatency(), "the outdated estimate")

	d.SetLeader(3, 3)
	measureRoundTrip(3)
	require.Equal(t, roundTrip, d.getAnswerLatency(), "the estimate after a new sample")
}

func TestRoundTripEstimateOutlastsAPauseInTheSameTerm(t *testing.T) {
	const roundTrip = 3 * time.Second
	d := newThreeNodeDetector(3)
	for range 2 {
		d.RecordMessage(3, d.term, Report{})
		d.StartRound(d.round.now.Add(roundTrip), 0)
		d.HandleMessage(3, Message{Type: Pong, Term: ledger.Term(d.roundTrip.sequenceNumber)})
	}
	d.StartRound(d.round.now.Add(2*maxSampleAge), 0)
	require.Equal(t, roundTrip, d.getAnswerLatency(), "the estimate after a pause")

	d.SetLeader(d.term, 2)
	require.Zero(t, d.getAnswerLatency(), "the estimate of another leader")

	// The leader may have restarted with an earlier release.
	d.SetLeader(d.term+1, 3)
	require.Zero(t, d.getAnswerLatency(), "the estimate of an earlier term")
}
