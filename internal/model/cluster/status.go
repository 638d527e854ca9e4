package cluster

import (
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/ledger"
)

// Role is a node's part in consensus.
type Role string

// The roles.
const (
	RoleLeader    Role = "leader"
	RoleFollower  Role = "follower"
	RoleCandidate Role = "candidate"
	// RoleLearner copies the log and serves clients, but does not count towards a majority.
	RoleLearner Role = "learner"
	// RoleStandby is no member. It follows the signed records, and serves reads.
	RoleStandby Role = "standby"
	// RoleRemoved is no longer a member, and serves nothing.
	RoleRemoved Role = "removed"
	// RoleRecovering neither votes, acknowledges nor answers.
	RoleRecovering Role = "recovering"
)

// MemberStatus describes one member as the reporting node sees it.
type MemberStatus struct {
	ID            ledger.NodeID `json:"id"`
	PeerAddress   string        `json:"peer_address"`
	ClientAddress string        `json:"client_address"`
	IsLearner     bool          `json:"learner"`
	Connected     bool          `json:"connected"`
	Build
}

// BackupStatus describes the last backup that the command verified.
type BackupStatus struct {
	// Version is the last one that the backup restores.
	Version     ledger.Version `json:"version"`
	CompletedAt time.Time      `json:"completed_at"`
}

// StandbyStatus describes how far a standby node has come.
type StandbyStatus struct {
	// SuccessorID is the ledger that a promotion starts.
	SuccessorID string `json:"successor_id"`
	// BaseVersion is that of the snapshot from which the node's store started, or 0.
	BaseVersion ledger.Version `json:"base_version"`
	// LagSeconds bounds the age of the oldest write that the node lacks.
	LagSeconds float64 `json:"lag_seconds"`
	// Failure is why the node does not read its cluster, or empty.
	Failure string `json:"failure,omitempty"`
	// IsUnregistered is set if the cluster's settings no longer name this node, so that neither a member nor a client would ask it for a successor.
	IsUnregistered bool `json:"unregistered,omitempty"`
	// UnreachablePeerIDs are the running siblings whose peer ports the node does not reach.
	UnreachablePeerIDs []ledger.NodeID `json:"unreachable_peer_ids,omitempty"`
}

// Status is the body of GET /v1/status.
type Status struct {
	NodeID        ledger.NodeID        `json:"node_id"`
	Role          Role                 `json:"role"`
	LeaderID      ledger.NodeID        `json:"leader_id"`
	Term          ledger.Term          `json:"term"`
	RollbackEpoch uint64               `json:"rollback_epoch"`
	Committed     ledger.TransactionID `json:"committed"`
	Members       []MemberStatus       `json:"members"`
	// SlowMemberIDs holds the other members whose writes are slow, and whose writers may be moving to this node.
	SlowMemberIDs []ledger.NodeID `json:"-"`

	Placement
	// Replication is nil unless the node leads.
	Replication *ReplicationStatus `json:"replication,omitempty"`

	ClusterName string `json:"cluster_name"`
	LedgerID    string `json:"ledger_id"`
	// ClusterVersion is the highest that this node knows to be active.
	ClusterVersion ledger.ClusterVersion `json:"cluster_version"`
	// MinClusterVersion is the lowest that a binary must support to run this node.
	MinClusterVersion ledger.ClusterVersion `json:"min_cluster_version"`
	Upgrade           UpgradeState          `json:"upgrade"`
	Build
	// Ready is set if the node can serve reads and writes.
	Ready bool `json:"ready"`
	// Detail says why the node is not ready, and what it waits for.
	Detail string `json:"detail,omitempty"`
	// Alarms describes faults that need an operator, though the node may be ready.
	Alarms []string `json:"alarms,omitempty"`
	// UnusedAuthorities names the CAs in ca.crt that could issue a member's certificate, but issued none of the current ones.
	UnusedAuthorities []string `json:"unused_cas,omitempty"`
	// Diverged is set if the node has stopped serving because its ledger differs from the cluster's.
	Diverged bool `json:"diverged,omitempty"`
	// DamagedChunkCount counts the damaged chunks, and the runs of missing ones, that wait for a copy.
	DamagedChunkCount int `json:"damaged_chunk_count,omitempty"`
	// Backup is nil before the first backup.
	Backup *BackupStatus `json:"backup,omitempty"`
	// Standby is nil on a member.
	Standby *StandbyStatus `json:"standby,omitempty"`
	// Successor is set once the node serves no client, because its ledger has one.
	Successor *succession.Statement `json:"successor,omitempty"`
	// Archive is nil on a node without one.
	Archive *ArchiveStatus `json:"archive,omitempty"`
	// CheckpointVersion and CheckpointRoot (hexadecimal) are those of the
	// newest majority-signed checkpoint that matched this node's ledger.
	CheckpointVersion ledger.Version `json:"checkpoint_version"`
	CheckpointRoot    string         `json:"checkpoint_root"`
	// Root is that of this node's own ledger at RootVersion. Both are set on request only.
	RootVersion ledger.Version `json:"root_version,omitempty"`
	Root        string         `json:"root,omitempty"`
}

// DescribeUnusedAuthorities explains the Status.UnusedAuthorities of node id.
func DescribeUnusedAuthorities(id ledger.NodeID, subjects []string) string {
	return fmt.Sprintf("ca.crt of node %d lets %.128q issue members' certificates, though no member has one from there; move a CA of clients to client-ca.crt, and remove any other", id, subjects)
}
