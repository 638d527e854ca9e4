package consensus

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

// restartAfterProbe restarts node 1 after a Responder that cannot write its WAL has answered a probe of node 2.
// The probe registers incarnation, and names an incarnation of node 1 that is recipientOffset above the stored one.
func restartAfterProbe(t *testing.T, isSalvage bool, incarnation, recipientOffset rejoin.Incarnation) *testMember {
	t.Helper()
	c := startCluster(t, 3)
	member := c.members[1]
	ownIncarnation := member.node.disk.metadata.Incarnations[member.id]
	log, recovery, err := wal.Open(wal.Options{FS: member.copyDisk(), Directory: "wal"})
	require.NoError(t, err)
	options := Options{
		NodeID: member.id, Log: log, Recovery: recovery, SyncMarker: member.node.options.SyncMarker, HasJoined: true,
		Applied: member.node.options.Applied, Network: member, Random: c.random, Logger: slog.New(slog.DiscardHandler),
	}
	var responder *Responder
	if isSalvage {
		responder, err = NewSalvageResponder(options, &wal.Salvage{Metadata: recovery.Metadata})
	} else {
		responder, err = NewReadOnlyResponder(options)
	}
	require.NoError(t, err)
	require.NoError(t, responder.HandleProbe(2, rejoin.Probe{Incarnation: incarnation, RecipientIncarnation: ownIncarnation + recipientOffset}))
	require.NoError(t, log.Close())
	member.startProcess()
	return member
}

func TestResponderWithoutAWritableWALUpdatesTheSyncMarker(t *testing.T) {
	t.Parallel()
	const incarnation rejoin.Incarnation = 7
	for name, isSalvage := range map[string]bool{"read-only": false, "salvage": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			member := restartAfterProbe(t, isSalvage, incarnation, 0)
			require.False(t, member.isRecovering(), "a current disk needs no recovery query")
			require.Equal(t, incarnation, member.node.disk.metadata.Incarnations[2], "the registration after a restart")

			require.True(t, restartAfterProbe(t, isSalvage, 0, 1).isRecovering(), "an outdated disk needs a recovery query")
		})
	}
}
