// Package supervisor opens a node's replicas, and repairs the data directory while none is open. It carries out the
// decisions of package repair. Every recovery ends with a new replica, and so takes the same path as a restart.
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/cosign"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/copies"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/server/scrub"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/migrate"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// Archive is what a closed replica needs of the archive.
type Archive interface {
	catchup.ChunkSource
	HasVerifiedChunk(ctx context.Context, name ledger.ChunkName) bool
	// AllocateReserve sets aside the space that ReclaimSpace needs, which prunes the ledger on a full disk.
	AllocateReserve() error
	ReclaimSpace(ctx context.Context) error
}

// Options configures New.
type Options struct {
	Config   *config.Config
	Logger   *slog.Logger
	Disk     *volume.Disk
	Peers    *peerset.Set
	Replicas *instance.Holder
	Health   *health.Tracker
	Scrubs   *scrub.Progress
	Copies   *copies.Service
	Identity *datadir.IdentityFile
	// Archive is nil for a node without one.
	Archive Archive
	// RunReplica opens a replica and runs it until it fails or ctx ends.
	RunReplica        func(ctx context.Context) error
	GetStoreOptions   func() store.Options
	GetReplicaOptions func() replica.Options
	// NewConfirmer is that of statereview.Service.
	NewConfirmer   func(leaderID ledger.NodeID, onMissingWitness func(sourceID ledger.NodeID) error) *cosign.Confirmer
	SavePrincipals func() error
}

// Supervisor belongs to the goroutine that calls Run, except for QueueProbe.
type Supervisor struct {
	Options
	// probes holds the rejoin probes that arrive while no replica is open.
	probes                     chan peerProbe
	reopenBackoff, diskBackoff timing.Backoff
}

// New starts no work.
func New(options Options) *Supervisor {
	return &Supervisor{Options: options, probes: make(chan peerProbe, maxQueuedProbes)}
}

// Run keeps a replica open until ctx ends, or until an error that
// only a new process or an operator can correct.
func (s *Supervisor) Run(ctx context.Context) error {
	s.Scrubs.LoadFile(s.Disk.GetPath(datadir.ScrubFileName))
	iofault.RemoveDuplicateLinks(s.Disk.Path)
	divergence, err := s.loadMarkers(ctx)
	if err != nil {
		return err
	}
	if divergence != nil && migrate.IsObsoleteDivergenceMarker(*divergence) {
		if err := os.Remove(s.Disk.GetPath(datadir.DivergedFileName)); err != nil {
			return err
		}
	} else if divergence != nil {
		s.refuseAfterDivergence(ctx, *divergence)
	}
	for ctx.Err() == nil {
		if s.Peers.IsRemoved.Load() {
			s.refuseAfterRemoval(ctx)
			break
		}
		// If the disk was full at start-up, the identity is not yet written.
		err := s.Identity.CheckOrCreate()
		if err == nil {
			if s.allocateRejoinReserve(); s.Archive != nil {
				err = s.Archive.AllocateReserve()
			}
		}
		if err == nil {
			go s.observeLoadUntilOpen(ctx)
			s.Replicas.HasOpened.Store(false)
			err = s.RunReplica(ctx)
		}
		if ctx.Err() != nil && !s.Replicas.HasOpened.Load() && errors.Is(err, ctx.Err()) {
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
func (s *Supervisor) observeLoadUntilOpen(ctx context.Context) {
	const sampleInterval, maxSampleCount = 10 * time.Millisecond, 200
	for count := 0; count < maxSampleCount && s.Replicas.Load() == nil && timing.SleepContext(ctx, sampleInterval); count++ {
		host.ObserveLoad(time.Now())
	}
}

// handleFailure returns nil once the replica may be opened again, or ctx has ended.
func (s *Supervisor) handleFailure(ctx context.Context, cause error) error {
	fault := s.classifyFault(cause)
	if fault.MustRecordDamage() {
		s.Health.RecordStoreDamage(fault)
	}
	switch repair.DecideAction(s.Health.GetState(), fault) {
	case repair.ActionRefuseAfterRemoval:
		s.refuseAfterRemoval(ctx)
	case repair.ActionExitAfterIOError:
		return s.newIOError(cause)
	case repair.ActionDiscardAlteredRecords:
		altered, _ := errors.AsType[*chunkstore.AlteredRecordError](cause)
		return s.discardAlteredRecords(ctx, altered)
	case repair.ActionRefuseAfterDivergence:
		if err := durable.ReplaceFile(vfs.Default, s.Disk.GetPath(datadir.DivergedFileName), []byte(cause.Error())); err != nil {
			return errors.Join(cause, err)
		}
		s.refuseAfterDivergence(ctx, cause.Error())
	case repair.ActionWaitForDiskSpace:
		s.releaseHeldLog()
		return s.runWithResponder(ctx, func(ctx context.Context) { s.WaitForDiskSpace(ctx, cause) })
	case repair.ActionHandleFailedWrite:
		return s.handleFailedWrite(ctx, cause)
	case repair.ActionHandleUnreadableFile:
		return s.handleUnreadableFile(ctx, cause)
	case repair.ActionTrustStore:
		s.Logger.Info("serving again", "cause", cause)
		if err := s.Health.MarkStoreVerified(); err != nil {
			return s.handleFailure(ctx, err)
		}
	case repair.ActionCompareWithVoters:
		// The next replica asks the voters before it requests a rebuild.
	case repair.ActionRepairFiles:
		return s.repairFiles(ctx, cause)
	case repair.ActionRejoin:
		s.Logger.Warn("rejoining", "cause", cause)
		timing.SleepContext(ctx, s.reopenBackoff.GetNextDelay(repair.MaxRetryDelay))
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
func (s *Supervisor) repairFiles(ctx context.Context, cause error) error {
	var err error
	var usesOwnFiles bool
	var requiredIndex cluster.LogIndex
	if s.Health.NeedsRebuild() {
		// A damaged WAL must not prevent the rebuild, so the bound that is readable applies.
		requiredIndex, _ = s.readRequiredIndex()
	}
	if responderErr := s.runWithResponder(ctx, func(ctx context.Context) {
		timing.SleepContext(ctx, s.reopenBackoff.GetNextDelay(repair.MaxRetryDelay))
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
	if err == nil || ctx.Err() != nil {
		return nil
	}
	fault := s.classifyFault(err)
	fault.HasFailedLookup = iofault.FindFailedLookup(s.Disk.FS, err) != nil
	switch repair.DecideAfterRepair(fault) {
	case repair.ActionHandleUnreadableFile:
		return s.handleUnreadableFile(ctx, err)
	case repair.ActionHandleFailedWrite:
		return s.handleFailedWrite(ctx, err)
	case repair.ActionReopenWithoutRepair:
		s.Logger.Warn("repair must wait for a peer", "cause", cause, "error", err)
		s.Replicas.SetUnavailableReason("waiting for a peer to repair from: %v; %v", cause, err)
		return nil
	case repair.ActionDecideAgain:
		return s.handleFailure(ctx, err)
	default:
		return fmt.Errorf("repair %s: %w", s.Disk.Path, err)
	}
}

// loadMarkers waits until every marker is readable, or ctx ends.
func (s *Supervisor) loadMarkers(ctx context.Context) (divergence *string, err error) {
	for {
		if divergence, err = s.Health.LoadMarkers(); iofault.Classify(err) != iofault.Unreadable {
			return divergence, err
		}
		if err = s.waitUntilReadable(ctx, err); err != nil || ctx.Err() != nil {
			return nil, err
		}
	}
}

// discardAlteredRecords lets the next replica write those records again from its WAL. The next signed checkpoint judges the result.
func (s *Supervisor) discardAlteredRecords(ctx context.Context, altered *chunkstore.AlteredRecordError) error {
	s.Health.Metrics.DamageFound.WithLabelValues(health.KindChunk).Inc()
	s.delayReopening(ctx, altered)
	chunks, err := s.Copies.OpenLedger()
	if err == nil {
		err = chunks.DiscardRecords(altered.ID.Version)
	}
	if err != nil {
		return s.handleFailure(ctx, err)
	}
	return nil
}
