// Package replica is one node without its sockets, goroutines and clock. It
// connects forwarding, the sequencer, consensus and storage:
//
//	Submit -> forwarder -> (leader) sequencer -> consensus -> WAL
//	                                                 |commit
//	                          Apply stage: store, ledger -> Flush stage: snapshots
//
// One loop calls RunRound, and owns everything but the storage. Package node
// drives it in production, and package simulation under a seeded scheduler.
package replica

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/replication/lookup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/sequencer"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// Options configures a Replica.
type Options struct {
	// Signer holds the member's key, and thereby its node ID.
	Signer *ledger.Signer
	// Store also names the file system, the data directory and the genesis record.
	Store store.Options
	// WAL is completed with the file system, the directory, the Timer and the callbacks.
	WAL               wal.Options
	WALRetentionBytes int64
	// WALRetentionDuration of recent entries are kept for a lagging member even beyond WALRetentionBytes.
	WALRetentionDuration time.Duration
	// HasSpaceForWAL reports whether a WAL of sizeBytes may exceed WALRetentionBytes. It may block.
	HasSpaceForWAL func(sizeBytes int64) bool
	// BatchInterval and BulkBudget are those of sequencer.Options.
	BatchInterval time.Duration
	BulkBudget    *pacing.Budget
	// OnStarved, unless nil, runs on the loop when the clients should move to nodes with more CPU time.
	OnStarved func()
	// OnWriteSample, unless nil, runs on the loop about once a second, and says whether some writers should move to faster nodes.
	OnWriteSample func(isShedding bool)
	// GetCPUTime, ProcessorCount and MaxContactInterval are those of detector.Options.
	GetCPUTime         func() time.Duration
	ProcessorCount     int
	MaxContactInterval time.Duration
	// GetHostContention is host.GetContention.
	GetHostContention func() float64

	// Clock keeps the time from the earlier replicas of this process. None of them may still use it.
	Clock *ledgerclock.Clock
	// SyncMarker, HasJoined and OnJoined are those of consensus.Options.
	SyncMarker *rejoin.SyncMarker
	HasJoined  bool
	OnJoined   func() error
	// KnownMembership is the last one that OnKnownMembership received, on any disk.
	KnownMembership   rejoin.KnownMembership
	OnKnownMembership func(rejoin.KnownMembership) error
	// GetAddresses returns the configured addresses of a member of the genesis record.
	GetAddresses func(ledger.NodeID) (peerAddress, clientAddress string)

	Placement cluster.Placement

	Network consensus.Network
	// GetPeerBuild returns the zero Build for a peer that is not connected.
	GetPeerBuild func(ledger.NodeID) cluster.Build
	// IsMemberLost reports whether member id is lost, and its chunks have other verified copies. It must not block.
	IsMemberLost func(id ledger.NodeID, now time.Time) bool
	// MayHoldUndeclaredChunks, if set, keeps the replaced member id while it reports true. It must not block.
	MayHoldUndeclaredChunks func(id ledger.NodeID, now time.Time) bool
	// ResetDataStream discards the undelivered data to a peer. HandleConnect follows when the stream is replaced.
	ResetDataStream func(ledger.NodeID)
	Build           cluster.Build
	// MinVersion must be the one that Network passes to the peers.
	MinVersion cluster.MinClusterVersion
	Scheduler  stage.Scheduler
	Timer      stage.Timer
	// IsFenced, unless nil, reports whether the applied entries leave succession.FenceKey in force. It must not block.
	IsFenced func() bool
	// IsSuspended is that of sequencer.Options.
	IsSuspended func() bool
	// LookupCounters may be nil.
	LookupCounters *lookup.Counters
	// IsStateUnconfirmed, unless nil, reports whether the store serves rows whose comparison with the voters is outstanding. It must not block.
	IsStateUnconfirmed func() bool
	// Random must be unpredictable, and seeded differently at each start.
	Random *rand.Rand
	Logger *slog.Logger
	// OnDamage, unless nil, receives the damage to the WAL or the ledger that the replica corrects itself. Any goroutine may call it.
	OnDamage func(error)
}

// Replica is one member of a cluster. Unless a method says otherwise, only an
// event of RunRound may call it.
type Replica struct {
	// isStoreUntrusted is set by DistrustStore.
	isStoreUntrusted atomic.Bool
	// isVerificationCanceled is set by Stop, and ends verifyStoreFiles.
	isVerificationCanceled atomic.Bool

	options Options
	nodeID  ledger.NodeID
	genesis *ledger.Genesis

	log    *wal.Log
	chunks *chunkstore.Store
	store  *store.Store

	consensus *consensus.Node
	detector  *detector.Detector
	sequencer *sequencer.Sequencer
	forwarder *forward.Forwarder
	preparer  *lookup.Preparer
	// history is written by the Apply stage and by the sequencer.
	history lookup.History
	// ages ends with the replica, since the next one can have other records at the same versions.
	ages retention.Ages

	now     time.Time
	wakeAt  time.Time
	stopped bool

	// observed is the consensus state that the sequencer's fence reflects.
	observed     consensus.State
	loggedLeader leaderTerm
	routing      routing
	replies      map[ledger.NodeID][]forward.Reply
	// originIDs holds the keys of replies, in a reproducible order.
	originIDs  []ledger.NodeID
	replyCount uint64
	heldOffers []heldOffer

	// applied, checkpoint and verifier trail the Apply stage by its completion events.
	verifier   *ledger.Verifier
	applied    store.Position
	checkpoint ledger.Checkpoint

	applier       applier
	walTruncation walTruncationState
	logHolds      logHoldState
	reads         readQueue
	signatures    signatureCollector

	heldChanges []*MemberChange
	coordinator changeCoordinator
	// refusals keeps a delayed copy of a refused request from being executed.
	refusals []membership.Refusal
}

// leaderTerm is one node's leadership in one term.
type leaderTerm struct {
	term     ledger.Term
	leaderID ledger.NodeID
}

// Open recovers a replica from its data directory. Errors that the caller can
// repair are *consensus.BehindError, store.ErrDamaged and ledger.ErrCorrupt; RunRound returns them too.
func Open(options Options, now time.Time) (_ *Replica, err error) {
	options.WAL.Timer = options.Timer
	r := &Replica{
		options:   options,
		nodeID:    options.Signer.GetNodeID(),
		genesis:   options.Store.Genesis,
		forwarder: forward.NewForwarder(options.Random),
		now:       now,
		wakeAt:    now,
		routing:   routing{returnRelayIDs: map[ledger.NodeID]ledger.NodeID{}},
		replies:   map[ledger.NodeID][]forward.Reply{},
	}
	r.forwarder.Timer = options.Timer
	defer func() {
		if err != nil {
			err = errors.Join(err, r.Close(err))
		}
	}()
	recovery, err := r.openStorage()
	if err != nil {
		return nil, err
	}
	r.ages.AddSample(now, r.applied.LastID.Version, 0)
	r.walTruncation = walTruncationState{appliedAt: now, flushIndex: r.applied.Log.Index, flushAt: now}
	r.detector = detector.New(detector.Options{
		NodeID: r.nodeID, Send: options.Network.Send, GetPeerBuild: options.GetPeerBuild, GetLinkEstimate: options.Network.GetLinkEstimate,
		GetCPUTime: options.GetCPUTime, ProcessorCount: options.ProcessorCount, MaxContactInterval: options.MaxContactInterval,
	}, now)
	consensusOptions := options.getConsensusOptions(r.log, recovery)
	consensusOptions.Detector, consensusOptions.Clock = r.detector, options.Clock
	consensusOptions.Placement, consensusOptions.GetPeerBuild = options.Placement, options.GetPeerBuild
	consensusOptions.Membership = r.verifier.GetMembership()
	consensusOptions.KnownMemberships = append(consensusOptions.KnownMemberships, r.getAppliedKnownMembership())
	consensusOptions.OnKnownMembership = r.handleKnownMembership
	consensusOptions.Applied, consensusOptions.Apply = r.applied.Log, r.scheduleApply
	consensusOptions.IsLedgerIncomplete = r.chunks.IsIncomplete
	consensusOptions.HasUnreadableSegment = r.log.HasUnreadableSegment
	consensusOptions.OnReadIndex = r.reads.confirmRound
	r.consensus, err = consensus.NewNode(consensusOptions, now)
	if err != nil {
		return nil, err
	}
	var saltSeed [32]byte
	for index := range saltSeed {
		saltSeed[index] = byte(options.Random.Uint32())
	}
	r.sequencer = sequencer.New(sequencer.Options{
		BatchInterval:   options.BatchInterval,
		BulkBudget:      options.BulkBudget,
		Ages:            &r.ages,
		SaltSeed:        saltSeed,
		Genesis:         r.genesis,
		Committed:       r.store,
		ScanKeys:        r.store.ScanKeys,
		Validator:       r.openLookups(),
		Scheduler:       options.Scheduler,
		Timer:           options.Timer,
		Propose:         r.consensus.Propose,
		ProposeHandover: r.proposeHandover,
		Reply:           r.queueReply,
		IsSuspended:     options.IsSuspended,
		RecordRead:      r.detector.RecordRead,
		GetLoopTime:     func() time.Time { return r.now },
	})
	return r, nil
}

// getConsensusOptions returns the options that need no open store.
func (o *Options) getConsensusOptions(log *wal.Log, recovery wal.Recovery) consensus.Options {
	return consensus.Options{
		NodeID:           o.Signer.GetNodeID(),
		KnownMemberships: []rejoin.KnownMembership{o.KnownMembership},
		Log:              log,
		Recovery:         recovery,
		SyncMarker:       o.SyncMarker,
		HasJoined:        o.HasJoined,
		IsRestored:       o.Store.Genesis.Parent != nil,
		OnJoined:         o.OnJoined,
		Network:          o.Network,
		Scheduler:        o.Scheduler,
		Random:           o.Random,
		Logger:           o.Logger,
	}
}

// GetStore returns the committed store, which any goroutine may read until Close.
func (r *Replica) GetStore() *store.Store {
	return r.store
}

// GetAges returns the ages of the committed versions, which any goroutine may use.
func (r *Replica) GetAges() *retention.Ages {
	return &r.ages
}

// GetChunks returns the ledger, which any goroutine may read until Close.
func (r *Replica) GetChunks() *chunkstore.Store {
	return r.chunks
}

// Resign hands over leadership and keeps this node from campaigning.
func (r *Replica) Resign() {
	r.consensus.Resign()
}

// ForceRejoin is the operator's override of the rejoin rules.
func (r *Replica) ForceRejoin() {
	r.consensus.GetRejoiner().ForceRejoin()
}

// ConfirmDisk is ConfirmDisk of consensus.Rejoiner before the node has rejoined, and WaiveMinVotePosition afterwards.
func (r *Replica) ConfirmDisk(startID uint64) {
	r.consensus.GetRejoiner().ConfirmDisk(startID)
	r.consensus.GetRejoiner().WaiveMinVotePosition(startID)
}

// DescribeRejoin is that of consensus.Rejoiner.
func (r *Replica) DescribeRejoin() cluster.RejoinNode {
	return r.consensus.GetRejoiner().DescribeRejoin()
}

// Stop answers every held request. Submit and Read then refuse at once, and no
// other event may run.
func (r *Replica) Stop() {
	r.isVerificationCanceled.Store(true)
	r.stopped = true
	r.preparer.ForwardAll()
	r.forwarder.AbandonAll()
	r.reads.failAll(errStopped)
	r.completeChanges(errStopped, func(*MemberChange) bool { return true })
}

// GetGenesis returns the parameters of the ledger. Any goroutine may call it.
func (r *Replica) GetGenesis() *ledger.Genesis {
	return r.genesis
}
