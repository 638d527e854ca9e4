package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// DataDirectory is the data directory on every node's disk.
	DataDirectory  = "/data"
	syncMarkerPath = "/witness"

	storeCacheBytes = 1 << 20
)

// process is one replica from Open to Close, with the loop and the supervisor
// that package node gives it. A crash replaces the node's disks by copies, so
// what an interrupted task does afterwards has no effect.
type process struct {
	// knowsOfRemoval is set by a refusal while the replica is closed.
	knowsOfRemoval bool

	cluster *Cluster
	node    *Node
	name    string

	// replica is nil while the process repairs its data directory.
	replica *replica.Replica
	// responder is set during a catch-up.
	responder *replica.Responder
	source    *catchup.Source
	status    replica.Status
	// stopCatchUp, unless nil, ends a suspended catch-up.
	stopCatchUp func()
	// catchUpSiteDelay is what the links between sites add to the exchange that a suspended catch-up waits for.
	catchUpSiteDelay time.Duration

	ended, paused, resigning, hasFullDisk bool
	// interruptible is set while product code runs, and not during checks.
	interruptible bool

	tasks, completions [stage.Count]actionQueue
	rounds             actionQueue
	inbox              []stage.Event
	links              map[ledger.NodeID]*meteredLink
	// wakeAt is the time of the armed timer, or zero.
	wakeAt time.Time

	// calls holds the clients that wait for an answer.
	calls           []*call
	checkedVersion  ledger.Version
	checkedSnapshot ledger.Version
}

func (n *Node) createProcess() *process {
	n.processCount++
	p := &process{cluster: n.cluster, node: n, name: fmt.Sprintf("process %d of %v", n.processCount, n)}
	for _, queue := range p.getQueues() {
		*queue = actionQueue{process: p, ordered: true}
	}
	p.tasks[stage.Prefetch].ordered, p.completions[stage.Prefetch].ordered = false, false
	p.status.Role, p.status.Detail = cluster.RoleRecovering, "repairing its data directory"
	n.process, n.disk.BeforeChange, n.volatileDisk.BeforeChange = p, p.countOperation, p.countOperation
	return p
}

// runInterruptibly runs product code that may use the disk, and reports whether the process survived.
func (p *process) runInterruptibly(run func()) bool {
	p.interruptible = true
	run()
	p.interruptible = false
	return !p.ended
}

func (p *process) getStoreOptions() store.Options {
	return store.Options{
		FS:            p.node.disk,
		DataDirectory: DataDirectory,
		Genesis:       p.cluster.Genesis,
		CacheBytes:    storeCacheBytes,
		FlushBytes:    p.cluster.config.FlushBytes,
		RequestLimits: p.cluster.config.RequestLimits,
		Deterministic: true,
		Shape:         engine.Shape{RunsPerTier: 2, StepBytes: 8 << 10, BottomRatio: 0.5},
		Logger:        slog.New(logHandler{p}),
	}
}

func (p *process) getReplicaOptions() replica.Options {
	c, n := p.cluster, p.node
	syncMarker, err := rejoin.OpenSyncMarker(n.volatileDisk, syncMarkerPath, fmt.Sprint(n.bootCount))
	c.check(err)
	return replica.Options{
		Signer:               n.signer,
		Store:                p.getStoreOptions(),
		WAL:                  wal.Options{CacheBytes: c.config.WALCacheBytes, MinSegmentBytes: c.config.WALSegmentBytes, MaxSegmentBytes: c.config.WALSegmentBytes, OnDroppedDamage: p.checkDroppedDamage},
		WALRetentionBytes:    c.config.WALRetentionBytes,
		WALRetentionDuration: c.config.WALRetentionDuration,
		HasSpaceForWAL:       func(int64) bool { return !c.config.LacksSpaceForWAL },
		GetCPUTime:           func() time.Duration { return 0 },
		MaxContactInterval:   c.config.MaxContactInterval,
		GetHostContention:    func() float64 { return c.config.HostContention },
		Clock:                n.clock,
		LookupCounters:       &c.Lookups,
		SyncMarker:           syncMarker,
		HasJoined:            n.hasJoined,
		OnJoined: func() error {
			n.hasJoined = n.hasJoined || !p.ended
			return nil
		},
		KnownMembership: n.knownMembership,
		OnKnownMembership: func(knownMembership rejoin.KnownMembership) error {
			if !p.ended {
				n.knownMembership = knownMembership
			}
			return nil
		},
		GetAddresses:    getAddresses,
		Placement:       n.getPlacement(),
		Network:         p,
		GetPeerBuild:    p.getPeerBuild,
		IsMemberLost:    func(id ledger.NodeID, _ time.Time) bool { return !c.GetNode(id).IsRunning() },
		ResetDataStream: p.resetDataStream,
		Build:           n.getBuild(),
		MinVersion:      p,
		Scheduler:       p,
		Random:          rand.New(rand.NewPCG(c.random.Uint64(), c.random.Uint64())),
		Logger:          slog.New(logHandler{p}),
	}
}

// checkDroppedDamage fails the run unless a fault explains the damage.
func (p *process) checkDroppedDamage(damage error) {
	if p.cluster.recordEvent("dropped WAL damage", p.node); !p.node.wasWALCorrupted {
		p.node.check(damage)
	}
}

func (p *process) openReplica() {
	if p.knowsOfRemoval {
		p.handleError(consensus.ErrRemoved)
		return
	}
	if p.responder != nil {
		p.node.check(p.responder.Close())
		p.responder = nil
	}
	options := p.getReplicaOptions()
	var err error
	if !p.runInterruptibly(func() { p.replica, err = replica.Open(options, p.cluster.GetTime()) }) {
		return
	}
	if err != nil {
		p.handleError(err)
		return
	}
	p.source, p.status = catchup.NewSource(p.replica.GetStore(), p.replica.GetChunks()), p.replica.GetStatus()
	p.checkLedgerEnd()
	p.checkNewSnapshots()
	p.requestRound()
	p.copyDeferredChunks()
}

// Send implements consensus.Network.
func (p *process) Send(peerID ledger.NodeID, streamType cluster.StreamType, payload []byte) bool {
	if !p.ended && p.node.knowsAddress(peerID) {
		p.cluster.GetNode(peerID).checkKindSupported(cluster.MessageKind(payload[0]))
		message := &Message{From: p.node.ID, To: peerID, StreamType: streamType, payload: payload, minVersion: p.GetMinClusterVersion()}
		p.meterMessage(message)
		p.cluster.network.sendMessage(message)
	}
	return true
}

func (p *process) postEvent(event stage.Event) {
	p.inbox = append(p.inbox, event)
	p.requestRound()
}

func (p *process) requestRound() {
	if p.rounds.pendingCount == 0 {
		p.rounds.addAction(p.cluster.drawLatency(p.cluster.config.TaskLatency/2), p.runRound)
	}
}

func (p *process) runRound() {
	c, events := p.cluster, p.inbox
	p.inbox = nil
	_, _ = c.traceHash.Write(binary.AppendUvarint(binary.AppendVarint(nil, int64(c.timeline.now)), uint64(p.node.ID)))
	wakeAt, err := p.replica.RunRound(c.GetTime(), ledger.Timestamp(c.GetTime().Add(p.node.wallClockOffset).UnixMicro()), events)
	if err != nil {
		if p.closeReplica(err) {
			p.node.createProcess().handleError(err)
		}
		return
	}
	p.observeStatus()
	if p.wakeAt.IsZero() || wakeAt.Before(p.wakeAt) {
		p.wakeAt = wakeAt
		delay := wakeAt.Sub(c.GetTime())
		if c.config.TimerDelay > 0 {
			delay += c.drawLatency(c.config.TimerDelay)
		}
		c.timeline.scheduleStep(delay, func() {
			if p.wakeAt.Equal(wakeAt) {
				p.wakeAt = time.Time{}
				p.requestRound()
			}
		})
	}
}

func (p *process) observeStatus() {
	c, previous := p.cluster, p.status
	p.status = p.replica.GetStatus()
	status := &p.status
	if c.config.Trace != nil && (status.State != previous.State || status.Applied != previous.Applied) {
		c.trace("%s", p.node.describeState())
	}
	if status.Role == cluster.RoleLeader && (previous.Role != cluster.RoleLeader || previous.Term != status.Term) {
		c.recordEvent("election", p.node)
		c.check(c.Checker.RecordLeader(status.Term, p.name))
	}
	c.maxCommitIndex = max(c.maxCommitIndex, status.CommitIndex)
	p.node.trackRecovery(status)
	p.node.checkBuildSupports(status.ClusterVersion)
}

// closeReplica stops the replica in order, and reports whether the process survived that.
func (p *process) closeReplica(cause error) bool {
	closing := p.replica
	p.replica = nil
	closing.Stop()
	p.source.Close()
	var err error
	if !p.runInterruptibly(func() { err = closing.Close(cause) }) {
		return false
	}
	if err != nil {
		p.cluster.check(fmt.Errorf("%v failed to close: %w", p.node, err))
	}
	p.endProcess()
	return true
}

// endProcess discards the queued work and breaks the clients' connections.
func (p *process) endProcess() {
	p.ended, p.node.process = true, nil
	for _, waiting := range p.calls {
		waiting.finishCall(true)
	}
}

// releaseResources stops the goroutines of a replica whose disk has been abandoned.
func (p *process) releaseResources() {
	p.ended = true
	if p.stopCatchUp != nil {
		p.stopCatchUp()
	}
	if p.replica != nil {
		_ = p.replica.Close(nil)
	}
}

// handleError does what the supervisor of package node does after a replica has stopped.
func (p *process) handleError(cause error) {
	c := p.cluster
	// The simulator injects no damage into a store, so it expects none.
	fault := repair.ClassifyFault(cause, true)
	switch action := repair.DecideAction(repair.State{}, fault); {
	case action == repair.ActionRepairFiles && fault.IsBehind:
		behind, _ := errors.AsType[*consensus.BehindError](cause)
		p.responder = replica.NewResponder(p.getReplicaOptions())
		c.recordEvent("replica behind the WAL", fmt.Sprintf("%v: %v", p.node, cause))
		p.rounds.addAction(c.drawLatency(c.config.DiskLatency), func() { p.startCatchUp(behind) })
	case action == repair.ActionRefuseAfterRemoval:
		p.node.retireNode()
	case action == repair.ActionRejoin && fault.IsWALCorrupt && p.node.wasWALCorrupted:
		c.recordEvent("WAL damage found by a read", p.node)
		p.rounds.addAction(c.drawLatency(c.config.DiskLatency), p.openReplica)
	case action == repair.ActionRejoin && fault.IsSuperseded:
		c.recordEvent("superseded incarnation", p.node)
		p.rounds.addAction(c.drawLatency(c.config.DiskLatency), p.openReplica)
	default:
		c.check(fmt.Errorf("%v stopped with an unexpected error (action: %s): %w", p.node, action, cause))
	}
}
