package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// pollInterval separates the checks for store damage, free disk space and a forced rejoin.
	pollInterval = 500 * time.Millisecond
)

// superviseReplica keeps a replica open until ctx ends, or until an error that
// only a new process or an operator can correct.
func (n *Node) superviseReplica(ctx context.Context) error {
	divergence, err := n.readMarker(datadir.DivergedFileName)
	if err := errors.Join(err, n.loadDamageMarker()); err != nil {
		return err
	}
	if divergence != nil {
		n.refuseService(ctx, *divergence)
	}
	for ctx.Err() == nil {
		if n.members.isRemoved.Load() {
			n.refuseAfterRemoval(ctx)
			break
		}
		// If the disk was full at start-up, the identity is not yet written.
		err := n.directory.identity.CheckOrCreate()
		if err == nil {
			n.allocateRejoinReserve()
			n.archive.allocateReserve()
			err = n.runReplica(ctx)
		}
		if err != nil {
			if err := n.handleFailure(ctx, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// handleFailure returns nil once the replica may be opened again, or ctx has ended.
func (n *Node) handleFailure(ctx context.Context, cause error) error {
	_, isBehind := errors.AsType[*consensus.BehindError](cause)
	_, isChunkDamaged := errors.AsType[*chunkstore.DamageError](cause)
	if errors.Is(cause, store.ErrDamaged) {
		n.recordStoreDamage(cause)
	}
	switch {
	case errors.Is(cause, consensus.ErrRemoved):
		n.refuseAfterRemoval(ctx)
	case errors.Is(cause, replica.ErrDiverged):
		if err := durable.ReplaceFile(vfs.Default, n.getDataPath(datadir.DivergedFileName), []byte(cause.Error())); err != nil {
			return errors.Join(cause, err)
		}
		n.refuseService(ctx, cause.Error())
	case durable.IsDiskFull(cause):
		return n.runWithResponder(ctx, func(ctx context.Context) { n.waitForDiskSpace(ctx, cause) })
	case errors.Is(cause, syscall.EIO) && !isChunkDamaged:
		// After a failed write or fsync, the page cache may differ from the disk.
		return fmt.Errorf("stopping after an I/O error in %s; check the disk before restarting: %w", n.options.DataDirectory, cause)
	case isBehind, errors.Is(cause, errRebuildDue), errors.Is(cause, store.ErrDamaged), errors.Is(cause, ledger.ErrCorrupt):
		return n.repairFiles(ctx, cause)
	case errors.Is(cause, consensus.ErrSuperseded), errors.Is(cause, wal.ErrCorrupt):
		n.logger.Warn("rejoining", "cause", cause)
		timing.SleepContext(ctx, n.repairs.reopenBackoff.getNextDelay(maxRepairDelay))
	default:
		return cause
	}
	return nil
}

// repairFiles runs one repair. The replica is reopened even if no peer could
// help, so that it votes until the next attempt.
func (n *Node) repairFiles(ctx context.Context, cause error) error {
	var err error
	if responderErr := n.runWithResponder(ctx, func(ctx context.Context) {
		timing.SleepContext(ctx, n.repairs.reopenBackoff.getNextDelay(maxRepairDelay))
		err = n.runCatchUp(ctx, cause)
	}); responderErr != nil {
		return responderErr
	}
	switch {
	case err == nil || ctx.Err() != nil:
		return nil
	case errors.Is(err, catchup.ErrNoSource), errors.Is(err, store.ErrDamaged):
		n.logger.Warn("repair must wait for a peer", "cause", cause, "error", err)
		n.setUnavailableReason("waiting for a peer to repair from: %v; %v", cause, err)
		return nil
	case errors.Is(err, replica.ErrDiverged), durable.IsDiskFull(err):
		return n.handleFailure(ctx, err)
	default:
		return fmt.Errorf("repair %s: %w", n.options.DataDirectory, err)
	}
}

// refuseService keeps the status endpoint up, and nothing else, until ctx ends.
func (n *Node) refuseService(ctx context.Context, reason string) {
	n.logger.Error("not serving", "reason", reason)
	n.setUnavailableReason("%s. Keep the data directory as evidence, and restart this node with an empty one", reason)
	<-ctx.Done()
}

func (n *Node) getDataPath(name string) string {
	return filepath.Join(n.options.DataDirectory, name)
}

// readMarker returns the reason in a marker file, or nil if there is no such
// file. An unreadable marker is an error, because it may forbid service.
func (n *Node) readMarker(name string) (*string, error) {
	reason, err := os.ReadFile(n.getDataPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the marker %q: %w", name, err)
	}
	return new(string(reason)), nil
}
