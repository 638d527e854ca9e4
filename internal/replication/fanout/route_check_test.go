package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

// Data waits for the link to relay 2 throughout. Only the round trip to follower 3 shows whether that link is the site's.
func TestOnlyAQueueThatTheSiteDoesNotShareFailsTheRelay(t *testing.T) {
	const queuedRoundTrip, stepCount = 60 * time.Millisecond, 30
	for ownRoundTrip, expected := range map[time.Duration]ledger.NodeID{queuedRoundTrip: 2, 10 * time.Millisecond: 0} {
		l := newTestLeader(1, 1)
		l.enqueueEntries(2, 0, 1)
		l.enqueueEntries(3, 0, 1)
		l.flushBytes()
		l.options.GetLinkEstimate = func(id ledger.NodeID) linkmeter.Estimate {
			if id == 2 {
				return linkmeter.Estimate{RoundTrip: queuedRoundTrip, ResponseDelay: queuedRoundTrip, QueueDelay: time.Second}
			}
			return linkmeter.Estimate{RoundTrip: ownRoundTrip, ResponseDelay: ownRoundTrip}
		}
		for range stepCount {
			l.round.Now = l.round.Now.Add(2 * privateQueueTimeout / stepCount)
			l.SetRound(l.round)
			l.RecordAcknowledgement(2, 1)
			l.RecordAcknowledgement(3, 1)
		}
		require.Equal(t, expected, l.GetRelayID(3), "the relay at own_round_trip=%v", ownRoundTrip)
	}
}

func TestChangeToARelayRepeatsTheEntriesThatItWouldOvertake(t *testing.T) {
	l := newTestLeader(10, 1)
	l.enqueueEntries(2, 0, 5)
	l.enqueueEntries(3, 0, 5)
	l.flushBytes()
	l.failRelay(l.findStream(3), true)
	l.flushBytes()
	l.RecordAcknowledgement(3, 5)
	l.enqueueEntries(2, 5, 5)
	l.enqueueEntries(3, 5, 5)
	l.flushBytes()
	last := l.sent[len(l.sent)-1]
	require.Equal(t, ledger.NodeID(3), last.relayID)
	require.Zero(t, last.GetIndex(), "the predecessor of the first relayed append")
}

// The link delivers 1 MB/s, and nothing within this test.
func TestUrgentBacklogFormsABoundedQueue(t *testing.T) {
	const entryCount, entryBytes = 400, 10_000
	l := newTestLeader(entryCount, entryBytes)
	l.round.AppliedIndex, l.round.IsBacklogUrgent = entryCount, true
	l.options.GetLinkEstimate = func(ledger.NodeID) (link linkmeter.Estimate) {
		for _, message := range l.sent {
			link.PendingBytes += len(message.Entries) * entryBytes
		}
		link.QueueDelay = time.Duration(link.PendingBytes) * time.Microsecond
		return link
	}
	l.RecordHeartbeatResponse(2, 0, l.round.Now)
	l.RecordAcknowledgement(2, 0)
	l.enqueueEntries(2, 0, 0)
	l.RecordAcknowledgement(2, 0)
	l.enqueueEntries(2, 0, entryCount)
	require.InDelta(t, maxUrgentQueueDelay.Microseconds(), l.flushBytes(), entryBytes, "the queued bytes")
}
