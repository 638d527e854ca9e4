package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/onlinerepair"
	"hubbard.example/ledgerkv/internal/server/scrub"
	"hubbard.example/ledgerkv/internal/server/supervisor"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
)

const (
	// verificationWait is how long a step waits for the verification before it reports that as pending.
	verificationWait = time.Second
	// maxVerificationCount results are kept, so that concurrent runs do not restart each other's verification.
	maxVerificationCount = 16
	// maxChunkReadAge exempts a chunk from the verification if the scrub has read it since.
	maxChunkReadAge = 24 * time.Hour
	// maxClockDeficit is how far the wall clock may precede the last record without an alarm.
	maxClockDeficit = 2 * time.Second
)

// standbyMaintainer runs the members' scrub and chunk repair on the open files of a standby node.
type standbyMaintainer struct {
	*standbyNode
	current  *instance.Instance
	repairer *onlinerepair.Repairer
	// verifications passes the requests of planned switches to runVerifications.
	verifications chan *verification
	// mutex guards recentVerifications, which is in order of age.
	mutex               sync.Mutex
	recentVerifications []*verification
}

// verification is the check of a node's files for one run of a planned switch. err is set before done is closed.
type verification struct {
	inspectionID uint64
	done         chan struct{}
	err          error
}

func (s *standbyNode) newStandbyMaintainer(current *instance.Instance) *standbyMaintainer {
	return &standbyMaintainer{standbyNode: s, current: current, verifications: make(chan *verification), repairer: onlinerepair.New(onlinerepair.Options{
		Config: s.config, Logger: s.logger, Health: s.health, Current: current, Archive: current.Follower, NewCopyThrottle: s.newChunkCopyThrottle,
	})}
}

func (m *standbyMaintainer) maintainFiles(ctx context.Context) {
	scrubber := scrub.New(scrub.Options{
		Config: m.config, Logger: m.logger, Disk: m.disk, Health: m.health, Progress: m.scrubs, Current: m.current, ReportDamage: m.repairer.ReportDamage,
		// The voters' state hash covers the refusals, which a standby lacks. The digest still checks its rows.
		CompareState: func(context.Context, store.HashedState) {},
	})
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, work := range append(m.repairer.ListChunkWorkers(), scrubber.Run, m.runVerifications) {
		workers.Go(func() { work(ctx) })
	}
	committed, follower := m.current.Replica.GetStore(), m.current.Follower
	for timing.SleepUntilTick(ctx, repair.PollInterval) {
		if err := cmp.Or(committed.GetDamage(), committed.GetWriteFailure()); err != nil {
			m.current.StopWithError(err)
		}
		progress := follower.GetProgress()
		if damage, isDamaged := errors.AsType[*chunkstore.DamageError](progress.Failure); isDamaged {
			m.repairer.ReportDamage(damage)
		}
		// The store is usable, and may be the last copy, so the rebuild waits for a cluster that serves.
		if m.health.GetState().HasSnapshotDamage && progress.CheckCurrent() == nil && !follower.IsHeld() {
			m.current.StopWithError(fmt.Errorf("%w: a snapshot file has failed its verification", store.ErrDamaged))
		}
	}
}

func (m *standbyMaintainer) runVerifications(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-m.verifications:
			request.err = m.verifyFiles(ctx)
			close(request.done)
		}
	}
}

// verifyFiles reads what the successor could copy from nowhere else: the store, and the chunks that the archive lacks.
func (m *standbyMaintainer) verifyFiles(ctx context.Context) error {
	reportDamage := func(err error) { m.repairer.ReportDamage(err) }
	checkCanceled := func(int) error { return ctx.Err() }
	chunks := m.current.Replica.GetChunks()
	err := cmp.Or(m.current.Replica.GetStore().VerifySnapshotFiles(checkCanceled), chunks.VerifyOpenChunk(checkCanceled))
	versions := chunkstore.VersionRange{First: m.current.Follower.GetSharedVersion() + 1, Last: chunks.GetLastSealedVersion()}
	for err == nil && versions.First <= versions.Last {
		var holding chunkstore.Holding
		holding, err = chunks.VerifyHolding(versions, maxChunkReadAge, reportDamage)
		versions.First, err = holding.LastExaminedVersion+1, cmp.Or(err, ctx.Err())
	}
	if err != nil && ctx.Err() == nil {
		reportDamage(err)
	}
	return err
}

// awaitVerification starts one verification for each inspectionID.
func (m *standbyMaintainer) awaitVerification(inspectionID uint64) (isPending bool, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	timeout := time.After(verificationWait)
	request := &verification{inspectionID: inspectionID, done: make(chan struct{})}
	if index := slices.IndexFunc(m.recentVerifications, func(recent *verification) bool { return recent.inspectionID == inspectionID }); index >= 0 {
		request = m.recentVerifications[index]
	} else {
		select {
		case m.verifications <- request:
			m.recentVerifications = append(m.recentVerifications[max(len(m.recentVerifications)+1-maxVerificationCount, 0):], request)
		case <-timeout:
			return true, nil
		}
	}
	select {
	case <-request.done:
		return false, request.err
	case <-timeout:
		return true, nil
	}
}

// checkPlannedStep refuses to end a serving cluster for a node with damage. It reports whether StepInspect must be repeated.
func (s *standbyNode) checkPlannedStep(step standby.Step, request *standby.StepRequest) (isPending bool, err error) {
	if !request.IsPlanned || step == standby.StepResume {
		return false, nil
	}
	if step == standby.StepInspect {
		isPending, err = s.maintainer.Load().awaitVerification(request.InspectionID)
	}
	if alarms := s.listDamageAlarms(); err == nil && len(alarms) > 0 {
		err = errors.New(alarms[0])
	}
	if err != nil {
		return false, fmt.Errorf("%w: the node must first repair its files; repeat the command once `ledgerkv standby status` succeeds: %s", standby.ErrRefused, health.RedactQuotedText(err.Error()))
	}
	return isPending, nil
}

func (s *standbyNode) listDamageAlarms() (alarms []string) {
	if state := s.health.GetState(); state.Damage != nil {
		alarms = append(alarms, "its damaged store waits for a rebuild")
	} else if state.HasSnapshotDamage {
		alarms = append(alarms, "a damaged snapshot file waits for its repair")
	}
	if damaged := s.health.ListDamagedChunks(); len(damaged) > 0 {
		alarms = append(alarms, fmt.Sprintf("%d missing or damaged parts of its ledger wait for a copy from the cluster or the archive; the first is %s", len(damaged), damaged[0].FileName))
	}
	return alarms
}

func (s *standbyNode) listAlarms(progress standby.Progress) []string {
	alarms := slices.Concat(s.listDamageAlarms(), s.listIndexAlarms(), s.listIdentityAlarms())
	if deficit := time.Until(progress.Time.GetTime()); deficit > maxClockDeficit {
		alarms = append(alarms, fmt.Sprintf("its wall clock is %v before the time of its last record", deficit.Round(time.Second)))
	}
	return alarms
}

// followerRepairs is what superviseFollower knows of its earlier rebuilds.
type followerRepairs struct {
	// areSnapshotsSuspect is set from a rebuild until the files open, since the same source would fail again.
	areSnapshotsSuspect bool
	// retryAt spaces the rebuilds, in case each meets the same damage.
	retryAt time.Time
	// lastMismatch has caused a rebuild from the records, or is nil.
	lastMismatch *store.DigestMismatchError
	// fullDisk holds the backoff of the waits for disk space.
	fullDisk *supervisor.Supervisor
}

func (s *standbyNode) newFollowerRepairs() *followerRepairs {
	s.scrubs.LoadFile(s.disk.GetPath(datadir.ScrubFileName))
	options := supervisor.Options{Logger: s.logger, Disk: s.disk, Replicas: s.replicas, Health: s.health, GetStoreOptions: s.getStoreOptions}
	if s.bucket != nil {
		options.Archive = standbyArchive{closedArchive{node: s.Node}, s}
	}
	return &followerRepairs{fullDisk: supervisor.New(options)}
}

// openFollower first rebuilds a store whose damage is recorded.
func (s *standbyNode) openFollower(ctx context.Context, repairs *followerRepairs) (*standby.Follower, error) {
	if !s.health.NeedsRebuild() { // The marker may be unwritten.
		if _, err := s.health.LoadMarkers(); err != nil {
			return nil, err
		}
	}
	if s.health.NeedsRebuild() {
		s.replicas.SetUnavailableReason("rebuilding its damaged store")
		timing.SleepContext(ctx, time.Until(repairs.retryAt))
		startTime := time.Now()
		// The snapshot files repeat a wrong state.
		err := standby.RebuildStore(ctx, s.getFollowerOptions(), !repairs.areSnapshotsSuspect && !s.health.HasDigestMismatch())
		if s.health.Metrics.RecordRepair(health.KindStore, err); err != nil {
			return nil, err
		}
		if repairs.areSnapshotsSuspect || s.health.HasDigestMismatch() {
			repairs.retryAt = time.Now().Add(max(repair.MinLocalRebuildDelay, repair.LocalRebuildDelayFactor*time.Since(startTime)))
		}
		repairs.areSnapshotsSuspect = true
		s.scrubs.MakePassesDue()
		if err := s.health.ClearDamage(); err != nil {
			return nil, err
		}
	}
	if archive := repairs.fullDisk.Archive; archive != nil {
		if err := archive.AllocateReserve(); err != nil {
			return nil, err
		}
	}
	s.replicas.SetUnavailableReason("opening its data directory, or copying its base snapshot")
	follower, err := standby.Open(ctx, s.getFollowerOptions())
	repairs.areSnapshotsSuspect = repairs.areSnapshotsSuspect && err != nil
	return follower, err
}

// handleFault does what must precede the next call of openFollower after cause.
func (s *standbyNode) handleFault(ctx context.Context, repairs *followerRepairs, cause error) {
	fault := repair.ClassifyFault(cause, true)
	mismatch, _ := errors.AsType[*store.DigestMismatchError](cause)
	switch damage, _ := errors.AsType[*chunkstore.DamageError](cause); {
	case fault.IOClass == iofault.Full:
		repairs.fullDisk.WaitForDiskSpace(ctx, cause)
	case fault.IsSealedChunkDamaged:
		err := standby.RepairChunk(ctx, s.getFollowerOptions(), damage)
		if s.health.Metrics.RecordRepair(health.KindChunk, err); err != nil {
			s.logger.Warn("chunk repair must be repeated", "error", err)
		}
	case mismatch != nil && repairs.lastMismatch != nil && mismatch.HasSameOffset(repairs.lastMismatch):
		// Two replays have led to these rows, so the cause is a committed record, which no rebuild repairs.
		if err := store.AcceptDigestMismatch(s.getStoreOptions(), mismatch); err != nil {
			s.logger.Warn("the scrub will report the digest mismatch again", "error", err)
		}
	case fault.MustRecordDamage():
		repairs.lastMismatch = mismatch
		s.health.RecordStoreDamage(fault)
	}
}

// standbyArchive implements the methods of supervisor.Archive that concern a full disk.
type standbyArchive struct {
	closedArchive
	standby *standbyNode
}

// ReclaimSpace releases the reserve, and prunes until ctx ends.
func (a standbyArchive) ReclaimSpace(ctx context.Context) error {
	if err := a.releaseReserve(); err != nil {
		return err
	}
	return standby.ReclaimSpace(ctx, a.standby.getFollowerOptions())
}
