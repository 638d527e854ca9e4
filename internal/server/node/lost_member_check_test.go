package node

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

func TestArchiveReadEndsWhenTheLostMemberIsRemovedOrReachable(t *testing.T) {
	const lostID ledger.NodeID = 3
	for name, expectedErr := range map[string]error{"removed": context.Canceled, "reachable": context.Canceled, "lost": context.DeadlineExceeded} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var silences catchup.SilenceTracker
			// The probes are in the future, so that they stay recent on a loaded machine.
			probedAt := time.Now().Add(time.Hour)
			for elapsed := time.Duration(0); elapsed <= membership.SilentMemberTimeout; elapsed += probeInterval {
				silences.RecordProbe(lostID, catchup.Unreachable, probedAt.Add(elapsed))
			}
			var isRemoved atomic.Bool
			check := &catchup.CopyCheck{VerifyArchive: func(ctx context.Context, _ chunkstore.VersionRange) error {
				timeout := 30 * time.Second
				switch name {
				case "removed":
					isRemoved.Store(true)
				case "reachable":
					silences.RecordProbe(lostID, catchup.Reachable, probedAt.Add(time.Minute))
				default:
					timeout = 3 * pollInterval
				}
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				<-ctx.Done()
				return ctx.Err()
			}}
			cancelObsoleteArchiveReads(check, []ledger.NodeID{2, lostID}, func(ledger.NodeID) bool { return !isRemoved.Load() }, &silences)
			require.ErrorIs(t, check.VerifyArchive(t.Context(), chunkstore.VersionRange{}), expectedErr, "result of the archive read")
		})
	}
}
