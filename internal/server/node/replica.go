package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/ledgerread"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

func (n *Node) getStoreOptions() store.Options {
	return store.Options{
		FS:               n.disk.FS,
		UnpacedFS:        n.disk.FS.Unwrap(),
		Governor:         n.disk.Governor,
		DataDirectory:    n.disk.Path,
		Genesis:          n.config.Genesis,
		CacheBytes:       n.config.GetCacheBytes(),
		ReserveCache:     n.options.reserveCache,
		Secret:           n.config.CacheSecret,
		OpenThrottle:     n.openThrottle,
		OnUnhashedTables: func() error { return n.scrubs.RecordUnhashedTables(n.disk.GetPath(datadir.ScrubFileName)) },
		Logger:           n.logger,
	}
}

func (n *Node) getReplicaOptions() replica.Options {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:])
	storeOptions := n.getStoreOptions()
	storeOptions.IsDigestMismatchRecorded = n.health.HasDigestMismatch()
	storeOptions.SystemObserver = func(items []transaction.Item, version ledger.Version) {
		n.security.ApplySystemItems(items, version)
		n.copies.ApplyDeclarations(items)
		n.succession.ApplyItems(items)
	}
	return replica.Options{
		Signer:               n.config.Signer,
		Store:                storeOptions,
		WAL:                  wal.Options{UnreadableTimeout: repair.UnreadableTimeout},
		WALRetentionBytes:    n.config.WALRetentionBytes,
		WALRetentionDuration: n.config.WALRetentionDuration,
		HasSpaceForWAL:       n.disk.HasSpaceForWAL,
		BatchInterval:        n.options.BatchInterval,
		BulkBudget:           n.admission.GetBudgets().BulkWrites,
		OnDamage:             n.health.Metrics.CountRecoveredDamage,
		OnStarved:            n.admission.ShedWriters,
		OnWriteSample:        n.admission.SetShedding,
		GetCPUTime:           host.GetCPUTime,
		ProcessorCount:       host.GetBusyProcessorCount(),
		GetHostContention:    host.GetContention,
		SyncMarker:           n.directory.SyncMarker,
		HasJoined:            n.directory.HasJoined,
		OnJoined:             n.directory.MarkJoined,
		KnownMembership:      n.peers.GetKnownMembership(),
		OnKnownMembership:    n.peers.UpdatePeers,
		GetAddresses:         n.peers.GetConfiguredAddresses,
		Placement:            n.config.Placement,
		Network:              n.peers.Transport,
		GetPeerBuild:         n.peers.Transport.GetPeerBuild,
		ResetDataStream:      n.peers.Transport.ResetDataStream,
		Build:                cluster.OwnBuild,
		MinVersion:           n.directory.Identity,
		Random:               rand.New(rand.NewChaCha8(seed)),
		Logger:               n.logger,
	}
}

// runReplica opens a replica and runs it until it fails or ctx ends.
func (n *Node) runReplica(ctx context.Context) error {
	current := instance.New(n.admission.GetLimits())
	guard := n.copies.NewGuard(current)
	var err error
	if current.Deletions, err = n.newDeletionIndex(indexedReplica{n, current}, n.archive.getBucket()); err != nil {
		return err
	}
	current.StartRunner()
	options := n.getReplicaOptions()
	options.Scheduler, options.Timer = current.Runner, n.recordStep
	options.IsFenced = func() bool { return n.succession.GetView().FencedFor != "" }
	options.IsSuspended = func() bool { return n.succession.GetView().MayHaveSuccessor() }
	options.LookupCounters, options.IsStateUnconfirmed = &n.commitMetrics.lookups, n.scrubs.IsStateUnconfirmed
	options.IsMemberLost, options.Clock = guard.IsLostAndRemovable, n.ledgerClock
	options.MayHoldUndeclaredChunks = guard.MayHoldUndeclaredChunks
	current.Replica, err = replica.Open(options, time.Now())
	if err != nil {
		current.Runner.Stop()
		return err
	}
	if err := n.directory.Identity.RecordGenesis(); err != nil {
		n.logger.Warn("only the peers will detect a change of trust.json", "error", err)
	}
	if n.archive != nil {
		if err := current.Replica.GetChunks().DetachOldDamagedFiles(); err != nil {
			n.logger.Warn("could not link the files of ledger.damaged into ledger.detached, so the peers will not count their records", "error", err)
		}
	}
	n.copies.NoteHeldFiles(current.Replica.GetChunks())
	if n.health.CheckStore() != nil {
		current.Replica.DistrustStore()
	}
	current.PublishStatus()
	current.Scanner, current.Backlogs = n.ledger.NewScanner(), n.newBacklogWorker(current)
	workerContext, stopWorkers := context.WithCancel(ctx)
	n.copies.AttachChunkReader(workerContext, current)
	n.replicas.Store(current)
	n.replicas.HasOpened.Store(true)
	if n.peers.IsRemoved.Load() {
		n.handleRemoval()
	}

	var workers sync.WaitGroup
	workers.Go(func() { n.maintainReplica(workerContext, current, guard) })
	workers.Go(func() { n.archive.archiveLedger(workerContext, current) })
	workers.Go(func() { current.Deletions.Maintain(workerContext) })
	workers.Go(func() { current.Backlogs.Run(workerContext) })
	workers.Go(func() { ledgerread.ExpireScans(workerContext, current) })
	workers.Go(func() { n.security.LoadPrincipalsOfWaitingNode(workerContext, current) })
	err = current.RunLoop(ctx)
	n.replicas.SetUnavailableReason("reopening its data directory")
	n.replicas.Store(nil)
	stopWorkers()
	current.Replica.Stop()
	current.WaitForWorkers(&workers)
	return errors.Join(err, current.Close(err))
}
