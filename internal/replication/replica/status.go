package replica

import (
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/detector"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

// Status is a replica's state at the end of a round.
type Status struct {
	consensus.State
	RollbackEpoch  uint64
	Applied        cluster.LogIndex
	Committed      ledger.TransactionID
	ClusterVersion ledger.ClusterVersion
	KeyCount       uint64
	Checkpoint     ledger.Checkpoint
	CheckpointNote []byte
	// Membership is the applied one. IsChanging is set until the last change is settled.
	Membership *ledger.Membership
	IsChanging bool
	// Chain holds the handovers, which lead from trust.json to the signers of Checkpoint.
	Chain        []ledger.Handover
	HeldRequests int
	WALBytes     int64
	// RelayID is the peer through which this node sends its writes, or 0.
	RelayID ledger.NodeID
	// SlowPeerIDs holds the peers whose writes are slow. It must not be modified.
	SlowPeerIDs []ledger.NodeID
	// Replication is nil unless this node leads.
	Replication *cluster.ReplicationStatus
	// LeaderTimeout is the silence after which this node suspects a leader.
	LeaderTimeout time.Duration
	Clock         ledgerclock.Status
	Rejoin        cluster.RejoinState
	// RefusesForcedRejoin is set if ForceRejoin would have no effect. Detail then says why.
	RefusesForcedRejoin bool
	// Detail is empty if the replica can serve, and otherwise says why not.
	Detail string
}

// GetStatus may also be called by the loop between rounds.
func (r *Replica) GetStatus() Status {
	status := Status{
		State:          r.consensus.GetState(),
		RollbackEpoch:  r.sequencer.GetFence().RollbackEpoch,
		Applied:        r.applied.Log.Index,
		Committed:      r.applied.LastID,
		ClusterVersion: r.applied.ClusterVersion,
		KeyCount:       r.applied.KeyCount,
		Checkpoint:     r.checkpoint,
		CheckpointNote: r.applied.CheckpointNote,
		Membership:     r.verifier.GetMembership(),
		Chain:          r.applied.Chain,
		IsChanging:     r.applied.PendingMembership != nil || !r.isMembershipSettled(),
		HeldRequests:   r.preparer.GetHeldCount() + r.forwarder.GetHeldCount(),
		WALBytes:       r.log.GetSizeBytes(),
		RelayID:        r.routing.usedRoute.RelayID,
		SlowPeerIDs:    r.detector.GetSlowPeerIDs(),
		Replication:    r.consensus.GetReplicationStatus(),
		LeaderTimeout:  r.detector.GetLeaderTimeout(),
		Clock:          r.options.Clock.GetStatus(r.applied.Time),
		Rejoin:         r.consensus.GetRejoiner().GetRejoinState(),
	}
	switch {
	case status.Role == cluster.RoleRecovering:
		status.Detail, status.RefusesForcedRejoin = r.consensus.GetRejoiner().DescribeRecovery(), r.consensus.GetRejoiner().LacksRestoredData()
	case status.LeaderID == 0 && r.routing.reachability != detector.RelayOnly:
		status.Detail = "no leader is known"
	case r.describeRefusal() != "":
		status.Detail = r.describeRefusal()
	case r.applied.Log.Term != status.Term:
		status.Detail = "applying the log up to the current term"
	case r.consensus.CountLaggingEntries() > 0:
		status.Detail = fmt.Sprintf("its state is %d log entries behind", r.consensus.CountLaggingEntries())
	case r.detector.HasShedWriters():
		status.Detail = slowWritesReason
	}
	return status
}
