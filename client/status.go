package client

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// TransactionStatus is a node's knowledge of a transaction ID.
type TransactionStatus string

// The statuses. Only StatusCommitted and StatusInvalid are final.
const (
	StatusCommitted TransactionStatus = "committed"
	StatusInvalid   TransactionStatus = "invalid"
	StatusPending   TransactionStatus = "pending"
	StatusUnknown   TransactionStatus = "unknown"
)

// Member is a cluster member as the reporting node sees it.
type Member struct {
	ID            ledger.NodeID `json:"id"`
	PeerAddress   string        `json:"peer_address"`
	ClientAddress string        `json:"client_address"`
	IsLearner     bool          `json:"learner"`
	Connected     bool          `json:"connected"`
	// BuildVersion and MaxClusterVersion describe the binary of a connected member.
	BuildVersion      string                `json:"build_version,omitempty"`
	MaxClusterVersion ledger.ClusterVersion `json:"max_cluster_version,omitempty"`
}

// BackupStatus describes the last backup that `ledgerkv backup` verified.
type BackupStatus struct {
	// Version is the last one that the backup restores.
	Version     ledger.Version `json:"version"`
	CompletedAt time.Time      `json:"completed_at"`
}

// NodeStatus is one node's local view of the cluster.
type NodeStatus struct {
	NodeID ledger.NodeID `json:"node_id"`
	// Role is leader, follower, candidate, learner, recovering or removed.
	Role string `json:"role"`
	// LeaderID is 0 if the node knows no leader.
	LeaderID      ledger.NodeID `json:"leader_id"`
	Term          ledger.Term   `json:"term"`
	RollbackEpoch uint64        `json:"rollback_epoch"`
	Committed     TransactionID `json:"committed"`
	Members       []Member      `json:"members"`
	ClusterName   string        `json:"cluster_name"`
	LedgerID      string        `json:"ledger_id"`
	// Site and LeaderPriority are those of the node's configuration.
	Site           string `json:"site,omitempty"`
	LeaderPriority uint8  `json:"leader_priority,omitempty"`
	// Replication is nil unless the node leads.
	Replication *ReplicationStatus `json:"replication,omitempty"`
	// BuildVersion is the node's release, which supports up to MaxClusterVersion.
	BuildVersion      string                `json:"build_version,omitempty"`
	MaxClusterVersion ledger.ClusterVersion `json:"max_cluster_version,omitempty"`
	ClusterVersion    ledger.ClusterVersion `json:"cluster_version"`
	// MinClusterVersion is the lowest that a binary must support to run this node.
	MinClusterVersion ledger.ClusterVersion `json:"min_cluster_version"`
	// Upgrade is none, in_progress, finalize_pending or finalizing.
	Upgrade string `json:"upgrade"`
	// Ready is set if the node can serve reads and writes; otherwise Detail says why not.
	Ready  bool   `json:"ready"`
	Detail string `json:"detail,omitempty"`
	// Alarms describes faults that need an operator, though the node may be ready.
	Alarms []string `json:"alarms,omitempty"`
	// UnusedAuthorities names the CAs in the node's ca.crt that could issue a member's certificate, but issued none of the current ones.
	UnusedAuthorities []string `json:"unused_cas,omitempty"`
	// Diverged is set if the node has stopped serving because its ledger differs from the cluster's.
	Diverged bool `json:"diverged,omitempty"`
	// DamagedChunkCount counts the damaged chunks, and the runs of missing ones, that wait for a copy.
	DamagedChunkCount int `json:"damaged_chunk_count,omitempty"`
	// Backup is nil before the first backup.
	Backup *BackupStatus `json:"backup,omitempty"`
	// Archive is nil on a node without one.
	Archive *ArchiveStatus `json:"archive,omitempty"`
	// CheckpointVersion and CheckpointRoot describe the newest signed checkpoint.
	CheckpointVersion ledger.Version `json:"checkpoint_version"`
	CheckpointRoot    string         `json:"checkpoint_root"`
}

// ReplicationStatus is a leader's view of its followers.
type ReplicationStatus struct {
	// HasSpareVoter is set if a majority would remain after the failure of one more voter.
	HasSpareVoter bool `json:"spare_voter"`
	// FailoverStallSeconds is how long commits would then wait for a lagging voter, at its present rate.
	FailoverStallSeconds float64          `json:"failover_stall_seconds"`
	Followers            []FollowerStatus `json:"followers,omitempty"`
}

// FollowerStatus describes one follower as its leader sees it.
type FollowerStatus struct {
	ID ledger.NodeID `json:"id"`
	// IsRemote is set if it is in another site than the leader.
	IsRemote bool `json:"remote"`
	// RelayID is the follower that passes the entries to it, or 0.
	RelayID ledger.NodeID `json:"relay_id,omitempty"`
	// LagSeconds is the time that it needs for the committed entries that it lacks or, while it takes none, the time for which it has not.
	LagSeconds float64 `json:"lag_seconds"`
}

// Checkpoint is a signed root of the ledger's Merkle tree.
type Checkpoint struct {
	Version ledger.Version `json:"version"`
	// Root is hexadecimal.
	Root string `json:"root"`
	// Note is the signed text. The client does not verify it; ledger.Verifier does.
	Note string `json:"note"`
}

const statusPath = "/v1/status"

// GetTransactionStatus returns one node's knowledge of id.
func (c *Client) GetTransactionStatus(ctx context.Context, id TransactionID) (TransactionStatus, error) {
	var body resultBody
	if failure := c.fetchJSON(ctx, request{target: "/v1/transactions/" + id.String(), class: classLocalRead}, &body); failure != nil {
		return "", failure
	}
	if body.TransactionID != id || body.Status == "" {
		return "", newError(ErrInvalidResponse, "response has transaction_id=%s status=%.32q, expected the status of %s", body.TransactionID, body.Status, id)
	}
	if body.Status == StatusCommitted {
		c.AdvanceSessionToken(id)
	}
	return body.Status, nil
}

// GetCheckpoint returns one node's newest checkpoint, or ErrNotFound if it has none yet.
func (c *Client) GetCheckpoint(ctx context.Context) (Checkpoint, error) {
	var checkpoint Checkpoint
	if failure := c.fetchJSON(ctx, request{target: "/v1/checkpoint", class: classLocalRead}, &checkpoint); failure != nil {
		return Checkpoint{}, failure
	}
	return checkpoint, nil
}

// GetStatus returns the status of any node that responds.
func (c *Client) GetStatus(ctx context.Context) (NodeStatus, error) {
	var status NodeStatus
	if failure := c.fetchJSON(ctx, request{target: statusPath, class: classLocalRead}, &status); failure != nil {
		return NodeStatus{}, failure
	}
	return status, nil
}

// GetNodeStatus returns the status of the node at endpointURL, which need not
// be in Options.Endpoints. Another address gets a request only if its certificate names a node of the
// client's ledger, once that is known, and no token without TLS. It makes a single attempt.
func (c *Client) GetNodeStatus(ctx context.Context, endpointURL string) (status NodeStatus, err error) {
	err = c.fetchFromNode(ctx, endpointURL, statusPath, &status, &status)
	return status, err
}

// ArchiveStatus describes a node's use of its archive.
type ArchiveStatus struct {
	// ArchivedVersion ends the chunks that the node has found in the archive.
	ArchivedVersion ledger.Version `json:"archived_version"`
	// PrunedVersion is the last version without a local copy, or 0.
	PrunedVersion   ledger.Version `json:"pruned_version"`
	SnapshotVersion ledger.Version `json:"snapshot_version"`
	// RestorableVersion ends the transactions that are archived with their signature. It is 0 while earlier records are missing, or it is unknown.
	RestorableVersion ledger.Version `json:"restorable_version"`
	// LagSeconds is how long the oldest record that the archive lacks has been committed. Behind is set if that exceeds max_lag.
	LagSeconds float64 `json:"lag_seconds"`
	Behind     bool    `json:"behind"`
	// Unreachable is set once the node has failed to read the location for longer than max_lag.
	Unreachable bool `json:"unreachable,omitempty"`
	// Failure is why archiving is being retried.
	Failure string `json:"failure,omitempty"`
	// Alarms describes the first of AlarmCount objects that differ or are missing.
	AlarmCount int      `json:"alarm_count"`
	Alarms     []string `json:"alarms,omitempty"`
}

// NodeStatusWithRoot adds the Merkle root that the node computed from its own ledger.
type NodeStatusWithRoot struct {
	NodeStatus
	RootVersion ledger.Version `json:"root_version,omitempty"`
	// Root is hexadecimal, or empty if the node cannot compute it.
	Root string `json:"root,omitempty"`
}

// GetNodeStatusWithRoot is GetNodeStatus with the root at version. Version 0
// selects the node's committed version.
func (c *Client) GetNodeStatusWithRoot(ctx context.Context, endpointURL string, version ledger.Version) (status NodeStatusWithRoot, err error) {
	rootAt := "committed"
	if version != 0 {
		rootAt = strconv.FormatUint(uint64(version), 10)
	}
	err = c.fetchFromNode(ctx, endpointURL, statusPath+"?root_at="+rootAt, &status, &status.NodeStatus)
	return status, err
}

// fetchFromNode makes a single attempt, and leaves no connection open. status is body, or a part of it.
func (c *Client) fetchFromNode(ctx context.Context, endpointURL, path string, body any, status *NodeStatus) error {
	target, err := parseEndpoint(endpointURL)
	if err == nil && (target.useTLS || c.options.isConfiguredAddress(target.address)) {
		err = target.setToken(c.options.Token)
	}
	if err != nil {
		return newError(ErrInvalidRequest, "%v", err)
	}
	if target.useTLS {
		target.tlsConfig.Store(c.options.newNodeTLSConfig(target.address, strings.TrimPrefix(c.getLedgerID(), anyLedgerID)))
	}
	a := attempt{endpoint: target, startTime: time.Now()}
	c.runAttempt(ctx, &a, &request{target: path, asksForMembers: c.discovery != nil})
	c.pool.closeConnections(target)
	if a.failure == nil {
		a.failure = decodeBody(a.body, body)
	}
	if a.failure != nil {
		return a.failure
	}
	c.recordStatusResponse(target.address, status.LedgerID, &a)
	return nil
}

// recordStatusResponse takes the ledger and the members from the status of an endpoint that other calls would use.
// A node reports its status whichever ledger it serves, and a client behind a proxy must not start to follow the members.
func (c *Client) recordStatusResponse(address, ledgerID string, a *attempt) {
	endpoints := c.balancer.listEndpoints()
	index := slices.IndexFunc(endpoints, func(source *endpoint) bool { return source.hasAddress(address) })
	if index >= 0 && ledgerID != "" && strings.Trim(ledgerID, "0123456789abcdef") == "" && c.checkLedgerID(endpoints[index], ledgerID) == nil {
		c.recordResponse(endpoints[index], ledgerID, http.StatusOK, a.membersHeader, a.successionHeader)
	}
}
