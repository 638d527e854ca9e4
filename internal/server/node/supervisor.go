package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/migrate"
	"hubbard.example/ledgerkv/internal/storage/store"
)

const (
	// pollInterval separates the checks for store damage, free disk space and a forced rejoin.
	pollInterval = 500 * time.Millisecond
)

// supervisor is the one goroutine that opens replicas, and repairs the data directory while none is open.
type supervisor struct {
	*Node
	reopenBackoff, diskBackoff backoff
}

// superviseReplica keeps a replica open until ctx ends, or until an error that
// only a new process or an operator can correct.
func (s *supervisor) superviseReplica(ctx context.Context) error {
	s.openThrottle = func(int) error { return ctx.Err() }
	s.repairs.scrubs.loadFile(s.getDataPath(datadir.ScrubFileName))
	iofault.RemoveDuplicateLinks(s.options.DataDirectory)
	divergence, err := s.loadMarkers(ctx)
	if err != nil {
		return err
	}
	if divergence != nil && migrate.IsObsoleteDivergenceMarker(*divergence) {
		if err := os.Remove(s.getDataPath(datadir.DivergedFileName)); err != nil {
			return err
		}
	} else if divergence != nil {
		s.refuseAfterDivergence(ctx, *divergence)
	}
	for ctx.Err() == nil {
		if s.members.isRemoved.Load() {
			s.refuseAfterRemoval(ctx)
			break
		}
		// If the disk was full at start-up, the identity is not yet written.
		err := s.directory.identity.CheckOrCreate()
		if err == nil {
			s.allocateRejoinReserve()
			err = s.archive.allocateReserve()
		}
		if err == nil {
			go s.observeLoadUntilOpen(ctx)
			s.hasOpenedReplica.Store(false)
			err = s.runReplica(ctx)
		}
		if ctx.Err() != nil && !s.hasOpenedReplica.Load() && errors.Is(err, ctx.Err()) {
			break
		}
		if err != nil {
			if err := s.handleFailure(ctx, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// observeLoadUntilOpen lets a long replica.Open use several processors. Afterwards the loop reports the load.
func (s *supervisor) observeLoadUntilOpen(ctx context.Context) {
	const sampleInterval, maxSampleCount = 10 * time.Millisecond, 200
	for count := 0; count < maxSampleCount && s.instance.Load() == nil && timing.SleepContext(ctx, sampleInterval); count++ {
		host.ObserveLoad(time.Now())
	}
}

// handleFailure returns nil once the replica may be opened again, or ctx has ended.
func (s *supervisor) handleFailure(ctx context.Context, cause error) error {
	fault := s.classifyFault(cause)
	if fault.MustRecordDamage() {
		s.recordStoreDamage(cause)
	}
	switch repair.DecideAction(s.repairs.getState(), fault) {
	case repair.ActionRefuseAfterRemoval:
		s.refuseAfterRemoval(ctx)
	case repair.ActionExitAfterIOError:
		return s.newIOError(cause)
	case repair.ActionDiscardAlteredRecords:
		altered, _ := errors.AsType[*chunkstore.AlteredRecordError](cause)
		return s.discardAlteredRecords(ctx, altered)
	case repair.ActionRefuseAfterDivergence:
		if err := durable.ReplaceFile(vfs.Default, s.getDataPath(datadir.DivergedFileName), []byte(cause.Error())); err != nil {
			return errors.Join(cause, err)
		}
		s.refuseAfterDivergence(ctx, cause.Error())
	case repair.ActionWaitForDiskSpace:
		return s.runWithResponder(ctx, func(ctx context.Context) { s.waitForDiskSpace(ctx, cause) })
	case repair.ActionHandleFailedWrite:
		return s.handleFailedWrite(ctx, cause)
	case repair.ActionHandleUnreadableFile:
		return s.handleUnreadableFile(ctx, cause)
	case repair.ActionTrustStore:
		s.logger.Info("serving again", "cause", cause)
		if err := s.markStoreVerified(); err != nil {
			return s.handleFailure(ctx, err)
		}
	case repair.ActionCompareWithVoters:
		// The next replica asks the voters before it requests a rebuild.
	case repair.ActionRepairFiles:
		return s.repairFiles(ctx, cause)
	case repair.ActionRejoin:
		s.logger.Warn("rejoining", "cause", cause)
		timing.SleepContext(ctx, s.reopenBackoff.getNextDelay(maxRepairDelay))
	case repair.ActionReopenAfterDelay:
		s.delayReopening(ctx, cause)
	case repair.ActionReopenIfVolumeExists:
		if !s.hasVolume() {
			return cause
		}
		s.delayReopening(ctx, cause)
	default:
		return cause
	}
	return nil
}

// repairFiles runs one repair. The replica is reopened even if no peer could
// help, so that it votes until the next attempt.
func (s *supervisor) repairFiles(ctx context.Context, cause error) error {
	var err error
	var usesOwnFiles bool
	var requiredIndex cluster.LogIndex
	if s.repairs.needsRebuild() {
		// A damaged WAL must not prevent the rebuild, so the bound that is readable applies.
		requiredIndex, _ = s.readRequiredIndex()
	}
	if responderErr := s.runWithResponder(ctx, func(ctx context.Context) {
		timing.SleepContext(ctx, s.reopenBackoff.getNextDelay(maxRepairDelay))
		if usesOwnFiles = s.canRebuildLocally(); !usesOwnFiles {
			err = s.runCatchUp(ctx, cause, requiredIndex)
			usesOwnFiles = errors.Is(err, catchup.ErrLaggingPeer) && s.canFallBackToLocalRebuild(cause)
		}
	}); responderErr != nil {
		return responderErr
	}
	if usesOwnFiles && ctx.Err() == nil {
		err = s.rebuildLocally(ctx)
	}
	switch class := iofault.Classify(err); {
	case err == nil || ctx.Err() != nil:
		return nil
	case class == iofault.Unreadable && !errors.Is(err, store.ErrDamaged):
		return s.handleUnreadableFile(ctx, err)
	case class == iofault.WriteFailed && iofault.FindFailedLookup(s.fileSystem, err) != nil:
		return s.handleFailedWrite(ctx, err)
	case errors.Is(err, catchup.ErrNoSource), errors.Is(err, store.ErrDamaged):
		s.logger.Warn("repair must wait for a peer", "cause", cause, "error", err)
		s.setUnavailableReason("waiting for a peer to repair from: %v; %v", cause, err)
		return nil
	case errors.Is(err, replica.ErrDiverged), class == iofault.Full, class == iofault.Exhausted:
		return s.handleFailure(ctx, err)
	default:
		return fmt.Errorf("repair %s: %w", s.options.DataDirectory, err)
	}
}

// refuseService keeps the status endpoint up, and nothing else, until ctx ends.
func (s *supervisor) refuseService(ctx context.Context, reason string) {
	s.logger.Error("not serving", "reason", reason)
	s.setUnavailableReason("%s. Keep the data directory as evidence, and restart this node with an empty one", reason)
	s.repairs.isDiverged.Store(true)
	<-ctx.Done()
}

func (n *Node) getDataPath(name string) string {
	return filepath.Join(n.options.DataDirectory, name)
}

// loadMarkers waits until every marker is readable, or ctx ends.
func (s *supervisor) loadMarkers(ctx context.Context) (divergence *string, err error) {
	for {
		divergence, err = s.readMarker(datadir.DivergedFileName)
		if err = errors.Join(err, s.loadDamageMarker(), s.loadUnconfirmedMarker()); iofault.Classify(err) != iofault.Unreadable {
			return divergence, err
		}
		if err = s.waitUntilReadable(ctx, err); err != nil || ctx.Err() != nil {
			return nil, err
		}
	}
}

// readMarker returns the reason in a marker file, or nil if there is no such
// file. An unreadable marker is an error, because it may forbid service.
func (s *supervisor) readMarker(name string) (*string, error) {
	reason, err := os.ReadFile(s.getDataPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the marker %q: %w", name, err)
	}
	return new(string(reason)), nil
}
