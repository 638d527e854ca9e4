package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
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

// All round trips are equal, as behind fair queueing. The leader commits 100 entries in each period.
func TestDirectRouteIsProbedWhileTheRelayFallsBehindOnASaturatedLink(t *testing.T) {
	const periodCount = int(3 * probeInterval / 2 / deficitPeriod)
	for name, test := range map[string]struct{ deliveredCount, maxPendingBytes, expectedCount int }{
		"deficit":          {deliveredCount: 45, maxPendingBytes: 1 << 20, expectedCount: 2},
		"catch-up":         {deliveredCount: 101, maxPendingBytes: 1 << 20},
		"unsaturated link": {deliveredCount: 45},
	} {
		l, probeCount := newTestLeader(1, 1), 0
		l.options.OnRelayFailure = func(_, _ ledger.NodeID) { probeCount++ }
		l.options.GetLinkEstimate = func(ledger.NodeID) linkmeter.Estimate {
			return linkmeter.Estimate{RoundTrip: 20 * time.Millisecond, MaxPendingBytes: test.maxPendingBytes}
		}
		relay, follower := l.getStream(2), l.getStream(3)
		for period := range periodCount {
			// The route returns after each probe, as on a link that the site shares.
			follower.setRelay(relay)
			l.round.Now, l.round.CommitIndex = l.round.Now.Add(deficitPeriod), cluster.LogIndex(1000+100*period)
			l.SetRound(l.round)
			l.RecordAcknowledgement(2, cluster.LogIndex(test.deliveredCount*period))
			l.RecordAcknowledgement(3, cluster.LogIndex(test.deliveredCount*period))
		}
		require.Equal(t, test.expectedCount, probeCount, "the probes; test=%s", name)
	}
}

func TestBriefFailureDoesNotReturnTheRouteToANarrowerLink(t *testing.T) {
	for relayID, followerID := range map[ledger.NodeID]ledger.NodeID{2: 3, 3: 2} {
		for ownBytesPerSecond, expected := range map[float64]ledger.NodeID{1e5: 0, 1e6: followerID} {
			l := newTestLeader(10, 1)
			l.options.GetLinkEstimate = func(id ledger.NodeID) linkmeter.Estimate {
				if id == followerID {
					return linkmeter.Estimate{BytesPerSecond: ownBytesPerSecond, MaxPendingBytes: 1 << 20}
				}
				return linkmeter.Estimate{BytesPerSecond: 1e6}
			}
			for _, id := range []ledger.NodeID{relayID, followerID} {
				l.enqueueEntries(id, 0, 5)
				l.flushBytes()
			}
			for range 2 {
				l.round.Now = l.round.Now.Add(deficitPeriod)
				l.SetRound(l.round)
				l.RecordAcknowledgement(relayID, 5)
				l.RecordAcknowledgement(followerID, 5)
			}
			l.failRelay(l.findStream(followerID), false)
			l.enqueueEntries(relayID, 5, 5)
			l.enqueueEntries(followerID, 5, 5)
			l.flushBytes()
			require.True(t, l.HasSent(relayID, 10) && l.HasSent(followerID, 10), "both followers were sent the entries")
			require.Equal(t, expected, l.GetRelayID(relayID), "the route of relay_id=%d at own_bytes_per_second=%v", relayID, ownBytesPerSecond)
		}
	}
}

func TestProbeContinuesWhileItIsAheadOnAnUnsaturatedLink(t *testing.T) {
	for ownMaxPendingBytes, expected := range map[int]ledger.NodeID{0: 0, 1 << 20: 2} {
		l := newTestLeader(10, 1)
		l.options.GetLinkEstimate = func(id ledger.NodeID) linkmeter.Estimate {
			if id == 3 {
				return linkmeter.Estimate{MaxPendingBytes: ownMaxPendingBytes}
			}
			return linkmeter.Estimate{MaxPendingBytes: 1 << 20}
		}
		l.enqueueEntries(2, 0, 10)
		l.flushBytes()
		l.findStream(2).probedAt = l.round.Now
		l.RecordAcknowledgement(2, 2)
		l.RecordAcknowledgement(3, 5)
		l.enqueueEntries(3, 5, 5)
		l.flushBytes()
		require.Equal(t, expected, l.GetRelayID(3), "the relay at own_max_pending_bytes=%d", ownMaxPendingBytes)
	}
}
