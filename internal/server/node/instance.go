package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/internal/storage/deletionindex"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxInboxBytes bounds the peer messages that wait for the loop.
	maxInboxBytes = 256 << 20
	// Moving the loop's alarm costs a tenth of a needless wake-up, so the alarm is at most maxAlarmLead early.
	maxAlarmLead = 500 * time.Microsecond
)

// instance is one replica from Open to Close, with its loop and stages.
type instance struct {
	replica *replica.Replica
	// follower is set on a standby, whose replica is read-only and has no loop.
	follower   *standby.Follower
	runner     *stage.Runner
	getter     *history.Getter
	scanner    *history.Scanner
	scanStates scanStates
	deletions  *deletionindex.Index
	gates      *readGates
	events     *stage.Mailbox[stage.Event]
	// requests holds clients' events, which still run after the replica stops, to be refused.
	requests   *stage.Mailbox[stage.Event]
	inboxBytes atomic.Int64
	// hasConfirmedCopies is set once the deferred chunks have passed a catchup.CopyCheck.
	hasConfirmedCopies atomic.Bool
	surveyReads        atomic.Pointer[archiver.VerifiedChunks]
	// unreachableSince maps a ledger.NodeID to a time.Time, for isLost.
	unreachableSince   sync.Map
	interruptedRemoval atomic.Pointer[interruptedRemoval]
	lostMemberCheck    atomic.Pointer[lostMemberCheck]

	// lifetime is held for reading by every use of the replica outside the loop.
	lifetime sync.RWMutex
	closed   bool

	statusMutex sync.Mutex
	status      replica.Status
}

func (n *Node) getStoreOptions() store.Options {
	return store.Options{
		FS:               n.fileSystem,
		UnpacedFS:        n.fileSystem.Unwrap(),
		Governor:         n.governor,
		DataDirectory:    n.options.DataDirectory,
		Genesis:          n.config.Genesis,
		CacheBytes:       n.config.GetCacheBytes(),
		OpenThrottle:     n.openThrottle,
		OnUnhashedTables: n.recordUnhashedTables,
		Logger:           n.logger,
	}
}

func (n *Node) getReplicaOptions() replica.Options {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:])
	storeOptions := n.getStoreOptions()
	storeOptions.IsDigestMismatchRecorded = n.repairs.hasDigestMismatch()
	storeOptions.SystemObserver = func(items []transaction.Item, version ledger.Version) {
		n.security.applySystemItems(items, version)
		n.applyDeclarations(items)
		n.succession.ApplyItems(items)
	}
	return replica.Options{
		Signer:               n.config.Signer,
		Store:                storeOptions,
		WAL:                  wal.Options{UnreadableTimeout: unreadableTimeout},
		WALRetentionBytes:    n.config.WALRetentionBytes,
		WALRetentionDuration: n.config.WALRetentionDuration,
		HasSpaceForWAL:       n.hasSpaceForWAL,
		BatchInterval:        n.options.BatchInterval,
		BulkBudget:           n.admission.GetBudgets().BulkWrites,
		OnDamage:             n.repairs.metrics.countRecoveredDamage,
		OnStarved:            n.admission.ShedWriters,
		GetCPUTime:           host.GetCPUTime,
		GetCrowding:          host.GetCrowding,
		SyncMarker:           n.directory.syncMarker,
		HasJoined:            n.directory.hasJoined,
		OnJoined:             n.directory.markJoined,
		KnownMembership:      n.members.view.Load().knownMembership,
		OnKnownMembership:    n.members.updatePeers,
		GetAddresses:         n.members.getConfiguredAddresses,
		Placement:            n.config.Placement,
		Network:              n.transport,
		GetPeerBuild:         n.transport.GetPeerBuild,
		ResetDataStream:      n.transport.ResetDataStream,
		Build:                cluster.OwnBuild,
		MinVersion:           n.directory.identity,
		Random:               rand.New(rand.NewChaCha8(seed)),
		Logger:               n.logger,
	}
}

// runReplica opens a replica and runs it until it fails or ctx ends.
func (n *Node) runReplica(ctx context.Context) error {
	current := &instance{events: stage.NewMailbox[stage.Event](), requests: stage.NewMailbox[stage.Event]()}
	current.gates = newReadGates(n.admission.GetLimits())
	var err error
	if current.deletions, err = n.newDeletionIndex(indexedReplica{n, current}, n.archive.getBucket()); err != nil {
		return err
	}
	current.runner = stage.StartRunner(current.events.Post)
	options := n.getReplicaOptions()
	options.Scheduler, options.Timer = current.runner, n.recordStep
	options.IsFenced = func() bool { return n.succession.GetView().FencedFor != "" }
	options.LookupCounters, options.IsStateUnconfirmed = &n.commitMetrics.lookups, n.repairs.scrubs.isStateUnconfirmed.Load
	options.IsMemberLost, options.Clock = current.isLostAndRemovable, n.ledgerClock
	current.replica, err = replica.Open(options, time.Now())
	if err != nil {
		current.runner.Stop()
		return err
	}
	if err := n.directory.identity.RecordGenesis(); err != nil {
		n.logger.Warn("only the peers will detect a change of trust.json", "error", err)
	}
	if n.archive != nil {
		if err := current.replica.GetChunks().DetachOldDamagedFiles(); err != nil {
			n.logger.Warn("could not link the files of ledger.damaged into ledger.detached, so the peers will not count their records", "error", err)
		}
	}
	n.noteHeldFiles(current.replica.GetChunks())
	if n.repairs.checkStore() != nil {
		current.replica.DistrustStore()
	}
	current.publishStatus()
	current.getter, current.scanner = history.NewGetter(), n.newScanner()
	workerContext, stopWorkers := context.WithCancel(ctx)
	n.attachChunkReader(workerContext, current)
	n.instance.Store(current)
	n.hasOpenedReplica.Store(true)
	if n.members.isRemoved.Load() {
		n.handleRemoval()
	}

	var workers sync.WaitGroup
	workers.Go(func() { n.maintainReplica(workerContext, current) })
	workers.Go(func() { n.archive.archiveLedger(workerContext, current) })
	workers.Go(func() { current.deletions.Maintain(workerContext) })
	workers.Go(func() { current.expireScans(workerContext) })
	workers.Go(func() { n.security.loadPrincipalsOfWaitingNode(workerContext, current) })
	err = current.runLoop(ctx)
	n.setUnavailableReason("reopening its data directory")
	n.instance.Store(nil)
	stopWorkers()
	current.replica.Stop()
	current.waitForWorkers(&workers)
	return errors.Join(err, current.close(err))
}

// waitForWorkers lets the stopped replica refuse requests meanwhile, since a worker's loopWait ignores its context.
func (i *instance) waitForWorkers(workers *sync.WaitGroup) {
	finished := make(chan struct{})
	go func() {
		workers.Wait()
		close(finished)
	}()
	for {
		select {
		case <-finished:
			return
		case <-i.requests.Signal:
			i.refuseRequests()
		}
	}
}

func (i *instance) refuseRequests() {
	for _, request := range i.requests.Drain(nil) {
		_ = request()
	}
}

func (i *instance) runLoop(ctx context.Context) (err error) {
	task := reactor.NewTask(reactor.Urgent, func(task *reactor.Task) { err = i.runRounds(ctx, task) })
	i.events.Task.Store(task)
	i.requests.Task.Store(task)
	defer context.AfterFunc(ctx, task.Wake)()
	task.Run()
	return err
}

func (i *instance) runRounds(ctx context.Context, task *reactor.Task) error {
	alarm := reactor.NewAlarm(task)
	defer alarm.Close()
	defer host.ScheduleStallNotices(time.Time{}, 0, 0)
	var armedAt time.Time
	var events, requests, round []stage.Event
	for ; ctx.Err() == nil; task.Suspend() {
		events, requests = i.events.Drain(events), i.requests.Drain(requests)
		now := time.Now()
		if !now.Before(armedAt) {
			armedAt = time.Time{}
		}
		if len(events)+len(requests) == 0 && !armedAt.IsZero() {
			continue
		}
		// Requests come first and cannot fail, so an error loses none of them.
		round = append(append(round, requests...), events...)
		host.ObserveLoad(now)
		wakeAt, err := i.replica.RunRound(now, ledger.Timestamp(now.UnixMicro()), round)
		if err != nil {
			return err
		}
		clear(round)
		round = round[:0]
		host.ScheduleStallNotices(i.replica.GetStallNoticeSchedule())
		i.publishStatus()
		if armedAt.IsZero() || wakeAt.Before(armedAt) || wakeAt.Sub(armedAt) > maxAlarmLead {
			armedAt = wakeAt
			alarm.SetDelay(time.Until(wakeAt))
		}
	}
	return nil
}

// close answers every client of the stopped replica, waits for the stages and closes the files.
func (i *instance) close(cause error) error {
	i.lifetime.Lock()
	i.closed = true
	i.lifetime.Unlock()
	i.refuseRequests()
	i.replica.GetStore().AbortStalledFlushes()
	i.runner.Stop()
	i.scanner.Close()
	return i.replica.Close(cause)
}

// useReplica calls use unless the replica is closed, and keeps it open meanwhile.
func (i *instance) useReplica(use func() error) error {
	// The lock is refused only to let close proceed, which may be waiting for a stalled read.
	if i.lifetime.TryRLock() {
		defer i.lifetime.RUnlock()
		if !i.closed {
			return use()
		}
	}
	return fmt.Errorf("%w: it is reopening its data directory", cluster.ErrUnavailable)
}

// postRequest queues a client's event. If it returns nil, the event will run.
func (i *instance) postRequest(request stage.Event) error {
	return i.useReplica(func() error {
		i.requests.Post(request)
		return nil
	})
}

func (i *instance) postAction(action func()) {
	i.events.Post(stage.NewEvent(action))
}

// stopWithError makes the loop return err.
func (i *instance) stopWithError(err error) {
	i.events.Post(stage.ReportError(err))
}

func (i *instance) postMessage(peerID ledger.NodeID, message []byte) error {
	if waitingBytes := i.inboxBytes.Load(); waitingBytes > maxInboxBytes {
		return fmt.Errorf("%d bytes of messages wait for the loop", waitingBytes)
	}
	event, err := i.replica.DecodeMessage(peerID, message)
	if err != nil {
		return err
	}
	sizeBytes := int64(len(message))
	i.inboxBytes.Add(sizeBytes)
	i.events.Post(func() error {
		i.inboxBytes.Add(-sizeBytes)
		return event()
	})
	return nil
}

func (i *instance) publishStatus() {
	status := i.replica.GetStatus()
	i.statusMutex.Lock()
	defer i.statusMutex.Unlock()
	i.status = status
}

func (i *instance) getStatus() replica.Status {
	if i.follower != nil {
		return i.getFollowerStatus()
	}
	i.statusMutex.Lock()
	defer i.statusMutex.Unlock()
	return i.status
}

// resign returns when another node leads, or after timeout.
func (i *instance) resign(timeout time.Duration) {
	i.postAction(i.replica.Resign)
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		if i.getStatus().Role != cluster.RoleLeader {
			return
		}
	}
}
