package node

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
)

func TestPlannedSwitchIsRefusedUntilTheFilesAreIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &standbyNode{clientBackend: clientBackend{Node: &Node{health: health.NewTracker(t.TempDir(), slog.New(slog.DiscardHandler))}}}
		maintainer := &standbyMaintainer{verifications: make(chan *verification, 1)}
		s.maintainer.Store(maintainer)
		damage := &chunkstore.DamageError{FileName: "first.chunk", FirstVersion: 1, Err: errors.New("wrong checksum")}
		request := &standby.StepRequest{IsPlanned: true, InspectionID: 1}

		isPending, err := s.checkPlannedStep(standby.StepInspect, request)
		require.NoError(t, err)
		require.True(t, isPending, "the switch has preceded the verification")
		started := <-maintainer.verifications
		started.err = damage
		close(started.done)
		_, err = s.checkPlannedStep(standby.StepInspect, request)
		require.ErrorIs(t, err, standby.ErrRefused, "the switch ignores a failed verification")

		s.health.AddDamagedChunk(damage)
		_, err = s.checkPlannedStep(standby.StepHold, request)
		require.ErrorIs(t, err, standby.ErrRefused, "the switch has preceded the repair")
		_, err = s.checkPlannedStep(standby.StepResume, request)
		require.NoError(t, err, "damage prevents a cancellation")
		_, err = s.checkPlannedStep(standby.StepHold, &standby.StepRequest{})
		require.NoError(t, err, "damage prevents a failover")
		s.health.RemoveDamagedChunk(damage)
		_, err = s.checkPlannedStep(standby.StepHold, request)
		require.NoError(t, err)
	})
}
