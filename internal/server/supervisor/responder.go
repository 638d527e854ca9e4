package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxQueuedProbes bounds the probes that wait for a closed replica. Peers repeat a dropped one.
	maxQueuedProbes = 32
	// To answer on a full disk, the node frees this reserve for the WAL's manifest and a few registrations.
	rejoinReserveBytes = 128 << 10
)

type peerProbe struct {
	peerID  ledger.NodeID
	message []byte
}

// QueueProbe takes a peer's message for the responder of a closed replica. It never blocks.
func (s *Supervisor) QueueProbe(peerID ledger.NodeID, message []byte) {
	select {
	case s.probes <- peerProbe{peerID, message}:
	default:
	}
}

// runWithResponder answers rejoin probes during work, which needs the replica
// closed and must not write the WAL. A failed write to the WAL cancels work and is returned.
func (s *Supervisor) runWithResponder(ctx context.Context, work func(context.Context)) error {
	s.Health.UpdateState(func(state *repair.State) { state.IsClosedForRepair = true })
	defer s.Health.UpdateState(func(state *repair.State) { state.IsClosedForRepair = false })
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error)
	go func() {
		responder := replica.NewResponder(s.GetReplicaOptions())
		err := s.answerProbes(ctx, responder)
		cancel()
		result <- errors.Join(err, responder.Close())
	}()
	work(ctx)
	cancel()
	if err := <-result; err != nil {
		return fmt.Errorf("answer a rejoining peer from %s: %w", s.Disk.Path, err)
	}
	return nil
}

func (s *Supervisor) answerProbes(ctx context.Context, responder *replica.Responder) error {
	var readErrors readErrorTracker
	// unreadablePath is set while responder answers from a salvage. It is read again at recheckAt.
	var unreadablePath string
	var recheckAt time.Time
	for isReadOnly := false; ; {
		var next peerProbe
		select {
		case <-ctx.Done():
			return nil
		case next = <-s.probes:
		}
		startedAt := time.Now()
		var err error
		if unreadablePath != "" && startedAt.After(recheckAt) {
			if !iofault.IsUnreadable(s.Disk.FS, unreadablePath) {
				unreadablePath, err = "", responder.SetSalvage(false)
			}
			recheckAt = time.Now().Add(repair.UnreadableTimeout)
		}
		if err == nil && !isReadOnly {
			// The identity must precede the WAL, and is missing if the disk was full at start-up.
			err = s.Identity.CheckOrCreate()
		}
		if err == nil {
			err = responder.HandleMessage(next.peerID, next.message)
		}
		switch class := iofault.Classify(err); {
		case err == nil:
		case class == iofault.Unreadable && readErrors.recordFailure(startedAt, time.Now()) >= repair.UnreadableTimeout:
			s.Logger.Warn("answering rejoining peers as a damaged disk while the log is unreadable", "error", err)
			unreadablePath = iofault.FindUnreadablePath(err)
			if err := responder.SetSalvage(true); err != nil {
				return err
			}
		case errors.Is(err, wal.ErrCorrupt), class == iofault.Unreadable, class == iofault.Exhausted:
			// The peer repeats its message, which reopens the WAL.
			s.Logger.Warn("cannot read the log for a peer", "peer_id", next.peerID, "error", err)
		case !durable.IsDiskFull(err):
			return err
		case os.Remove(s.Disk.GetPath(datadir.RejoinReserveFileName)) != nil:
			s.Logger.Warn("answering rejoining peers as a lost disk until disk space is free", "error", err)
			isReadOnly = true
			responder.StopWriting()
		}
	}
}

// readErrorTracker measures a series of failed reads. An interval of repair.UnreadableTimeout without a failure ends the series.
type readErrorTracker struct {
	firstFailureAt, lastFailureAt time.Time
}

// recordFailure returns the time from the first failure of the series to the start of this attempt.
func (t *readErrorTracker) recordFailure(startedAt, failedAt time.Time) time.Duration {
	if startedAt.Sub(t.lastFailureAt) >= repair.UnreadableTimeout {
		t.firstFailureAt = failedAt
	}
	t.lastFailureAt = failedAt
	return startedAt.Sub(t.firstFailureAt)
}

// allocateRejoinReserve runs before the replica opens.
func (s *Supervisor) allocateRejoinReserve() {
	if err := s.Disk.PreallocateFile(datadir.RejoinReserveFileName, rejoinReserveBytes); err != nil {
		s.Logger.Warn("cannot reserve disk space for answers to rejoining peers", "error", err)
	}
}
