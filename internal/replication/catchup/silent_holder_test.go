package catchup

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

func TestMemberIsLostOnlyAfterContinuousUnreachableProbes(t *testing.T) {
	for name, interrupt := range map[string]func(*SilenceTracker, time.Time) time.Time{
		"reachable": func(tracker *SilenceTracker, now time.Time) time.Time {
			tracker.RecordProbe(1, Reachable, now)
			return now
		},
		"unknown": func(tracker *SilenceTracker, now time.Time) time.Time {
			tracker.RecordProbe(1, ReachabilityUnknown, now)
			return now
		},
		"no probes": func(_ *SilenceTracker, now time.Time) time.Time { return now.Add(maxProbeGap) },
	} {
		var tracker SilenceTracker
		now := time.Unix(1000, 0)
		for range 2 {
			for elapsed := time.Duration(0); elapsed <= membership.SilentMemberTimeout; elapsed += time.Second {
				require.False(t, tracker.IsLost(1, now), "%s after %v", name, elapsed)
				tracker.RecordProbe(1, Unreachable, now)
				now = now.Add(time.Second)
			}
			require.True(t, tracker.IsLost(1, now), name)
			require.False(t, tracker.IsLost(2, now), name)
			now = interrupt(&tracker, now)
		}
	}
}

// The other members have pruned the first chunks, and the silent one has missed every survey for an hour.
func TestSilentMemberIsAPossibleHolderUntilItIsLost(t *testing.T) {
	f := newCopyFixture(t)
	require.NoError(t, f.nodes[0].chunks.Prune(f.sealed[4].FirstVersion))
	lastPruned, staying := f.sealed[3].LastVersion, LocalHolder{Chunks: f.nodes[0].chunks}
	cutOff := Client{PeerID: 4, StallTimeout: time.Minute, Get: func(context.Context, ledger.NodeID, string, http.Header) (*http.Response, error) {
		return nil, errors.New("connection refused")
	}}
	closedReplica := cutOff
	closedReplica.Get = func(context.Context, ledger.NodeID, string, http.Header) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	for name, test := range map[string]struct {
		member            Client
		result            Reachability
		isLost, isAwaited bool
	}{
		"reachable":          {member: cutOff, result: Reachable},
		"closed replica":     {member: closedReplica, result: Reachable},
		"no majority":        {member: cutOff, result: ReachabilityUnknown, isAwaited: true},
		"answers after loss": {member: closedReplica, result: Unreachable, isAwaited: true},
		"lost":               {member: cutOff, result: Unreachable, isLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			// The series ends in the future, so that it is recent however slowly the test runs.
			silences, now := new(SilenceTracker), time.Now()
			silences.recordSurvey(test.member.PeerID, true, now.Add(-time.Hour))
			for offset := -time.Hour; offset < time.Hour; offset += time.Second {
				silences.RecordProbe(test.member.PeerID, test.result, now.Add(offset))
			}
			archiveErr := ledger.ErrCorrupt
			rebuild := CopyCheck{Members: []Holder{staying, test.member}, RequiredCount: 1, FirstAvailableVersion: 1, Silences: silences}
			rebuild.VerifyArchive = func(context.Context, chunkstore.VersionRange) error { return archiveErr }
			replacement := rebuild
			replacement.Members, replacement.Leaving = []Holder{staying}, test.member
			acceptedLoss := rebuild
			acceptedLoss.AcceptedLossVersion = lastPruned

			first, isFinal := rebuild.FindFirstHeldVersion(t.Context(), lastPruned)
			require.False(t, isFinal && first > lastPruned, "the copy ends without a read of the archive")
			require.Equal(t, test.isAwaited, !isFinal, "the copy ends only after the member has answered or is lost")
			require.ErrorIs(t, rebuild.CheckVersions(t.Context(), lastPruned), ErrTooFewCopies, "the rebuilt node is ready")
			first, isFinal = acceptedLoss.FindFirstHeldVersion(t.Context(), lastPruned)
			require.Equal(t, test.isLost, isFinal && first > lastPruned, "the copy ends after the accepted loss")
			require.Equal(t, test.isLost, acceptedLoss.CheckVersions(t.Context(), lastPruned) == nil, "the rebuilt node is ready after the accepted loss")
			require.Equal(t, test.isLost, replacement.CheckReplacedMember(t.Context(), f.last) == nil, "the replaced node may leave")
			if !test.isAwaited {
				require.Equal(t, test.isLost, acceptedLoss.CheckArchivedCopies(t.Context(), lastPruned) == nil, "the copy ends at the accepted loss")
			}

			archiveErr = nil
			require.NoError(t, rebuild.CheckVersions(t.Context(), lastPruned))
			require.Equal(t, !test.isAwaited, replacement.CheckReplacedMember(t.Context(), f.last) == nil, "an intact archive replaces the member's copies")
		})
	}
}

func TestRemovalOfUnreachableMemberRequiresOtherCopiesOrLostDisk(t *testing.T) {
	f := newCopyFixture(t)
	require.NoError(t, f.nodes[0].chunks.Prune(f.sealed[4].FirstVersion))
	unreachable := Client{PeerID: 4, StallTimeout: time.Minute, Get: func(context.Context, ledger.NodeID, string, http.Header) (*http.Response, error) {
		return nil, errors.New("connection refused")
	}}
	archiveErr, last := ledger.ErrCorrupt, f.sealed[len(f.sealed)-1].LastVersion
	removal := CopyCheck{
		Members: []Holder{LocalHolder{Chunks: f.nodes[0].chunks}}, Leaving: unreachable, MayLeavingReconnect: true, RequiredCount: 1, FirstAvailableVersion: 1,
		VerifyArchive: func(context.Context, chunkstore.VersionRange) error { return archiveErr },
	}
	require.ErrorIs(t, removal.CheckVersions(t.Context(), last), ErrTooFewCopies, "a possible holder of the last copy is removed")

	lostDisk, acceptedLoss := removal, removal
	lostDisk.IsLeavingDiskLost, lostDisk.RequiredCount, acceptedLoss.AcceptedLossVersion = true, 2, f.sealed[3].LastVersion
	require.NoError(t, lostDisk.CheckVersions(t.Context(), last), "the removal of a lost disk reduces no copy count")
	lostDisk.IsLeavingConnected = true
	require.ErrorIs(t, lostDisk.CheckVersions(t.Context(), last), ErrTooFewCopies, "IsLeavingDiskLost applies to a connected member")
	require.NoError(t, acceptedLoss.CheckVersions(t.Context(), last))
	archiveErr = nil
	require.NoError(t, removal.CheckVersions(t.Context(), last))
}
