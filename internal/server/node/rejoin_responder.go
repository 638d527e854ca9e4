package node

import (
	"context"
	"errors"
	"fmt"
	"os"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxQueuedProbes bounds the probes that wait for a closed replica. Peers repeat a dropped one.
	maxQueuedProbes = 32
	// To answer on a full disk, the node frees this reserve for the WAL's manifest and a few registrations.
	rejoinReserveBytes = 128 << 10
)

type peerProbe struct {
	peerID ledger.NodeID
	probe  rejoin.Probe
}

func (n *Node) queueProbe(peerID ledger.NodeID, body []byte) {
	if probe, err := rejoin.DecodeProbe(body); err == nil {
		select {
		case n.probes <- peerProbe{peerID, probe}:
		default:
		}
	}
}

// runWithResponder answers rejoin probes during work, which needs the replica
// closed and must not open the WAL. A failure of the WAL cancels work and is returned.
func (s *supervisor) runWithResponder(ctx context.Context, work func(context.Context)) error {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error)
	go func() {
		responder := replica.NewResponder(s.getReplicaOptions())
		err := s.answerProbes(ctx, responder)
		cancel()
		result <- errors.Join(err, responder.Close())
	}()
	work(ctx)
	cancel()
	if err := <-result; err != nil {
		return fmt.Errorf("answer a rejoining peer from %s: %w", s.options.DataDirectory, err)
	}
	return nil
}

func (s *supervisor) answerProbes(ctx context.Context, responder *replica.Responder) error {
	var retryBackoff backoff
	for {
		var next peerProbe
		select {
		case <-ctx.Done():
			return nil
		case next = <-s.probes:
		}
		// The identity must precede the WAL, and is missing if the disk was full at start-up.
		err := s.directory.identity.CheckOrCreate()
		if err == nil {
			err = responder.HandleProbe(next.peerID, next.probe)
		}
		if err != nil && !durable.IsDiskFull(err) {
			return err
		}
		if err != nil && os.Remove(s.getDataPath(datadir.RejoinReserveFileName)) != nil {
			s.logger.Warn("cannot answer a rejoining peer until disk space is free", "peer_id", next.peerID, "error", err)
			timing.SleepContext(ctx, retryBackoff.getNextDelay(maxRepairDelay))
		}
	}
}

// allocateRejoinReserve runs before the replica opens.
func (s *supervisor) allocateRejoinReserve() {
	if err := s.preallocateFile(datadir.RejoinReserveFileName, rejoinReserveBytes); err != nil {
		s.logger.Warn("cannot reserve disk space for answers to rejoining peers", "error", err)
	}
}
