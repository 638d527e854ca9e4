package simulation

import (
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
	"hubbard.example/ledgerkv/ledger"
)

// leadershipTransferTimeout is how long a terminating process waits for a successor.
const leadershipTransferTimeout = time.Second

// Node is one machine: its disks, its clock and at most one process.
type Node struct {
	ID ledger.NodeID

	cluster *Cluster
	signer  *ledger.Signer
	// publicKey is set on a node that joined after genesis.
	publicKey string
	// configured holds the members in the node's configuration; known membership is the file beside that.
	configured      *ledger.Membership
	knownMembership rejoin.KnownMembership
	disk            *memdisk.Disk
	// volatileDisk holds the sync marker. It survives a process, but not a power loss.
	volatileDisk    *memdisk.Disk
	bootCount       int
	hasJoined       bool
	wallClockOffset time.Duration
	// clock lasts from StartProcess to the end of that process, across the replicas that it opens.
	clock       *ledgerclock.Clock
	degradation Degradation
	// wasWALCorrupted is never cleared, because a saved disk can return the damage.
	wasWALCorrupted bool
	// runsPreviousBuild makes the node state the build of the previous release. It still runs this build's code.
	runsPreviousBuild bool
	// staysIncomplete makes the node defer its old chunks even as a learner, as with an archive, and copy none of them.
	staysIncomplete bool
	// minVersion stands for the format version in identity.json, or is 0 for that of the genesis record.
	minVersion ledger.ClusterVersion

	// process is nil while the node is down.
	process      *process
	processCount int
	crashPoint   *crashPoint

	// lacksPromises is set from the loss of a disk until the node has applied
	// recoveryIndex, which is zero until the node follows a leader again.
	lacksPromises bool
	recoveryIndex cluster.LogIndex
}

func (n *Node) String() string {
	return fmt.Sprintf("node %d", n.ID)
}

func containsID(nodes []*Node, id ledger.NodeID) bool {
	return slices.ContainsFunc(nodes, func(node *Node) bool { return node.ID == id })
}

// IsRunning reports whether the node has a process.
func (n *Node) IsRunning() bool {
	return n.process != nil
}

// IsLeader reports whether the node believes that it leads.
func (n *Node) IsLeader() bool {
	return n.process != nil && n.process.status.Role == cluster.RoleLeader
}

// IsReady reports whether the node knows a leader and has applied an entry of its term.
func (n *Node) IsReady() bool {
	return n.process != nil && n.process.status.Detail == ""
}

// GetStatus returns the status after the node's last round. A node that is down has no role.
func (n *Node) GetStatus() replica.Status {
	if n.process == nil {
		return replica.Status{Detail: "down"}
	}
	return n.process.status
}

// GetReplica returns the open replica, or nil.
func (n *Node) GetReplica() *replica.Replica {
	if n.process == nil {
		return nil
	}
	return n.process.replica
}

func (n *Node) getProcess() *process {
	if n.process == nil {
		n.cluster.reporter.Fatalf("%v is down, expected a running process", n)
	}
	return n.process
}

// postAction runs action in the node's next round. Without an open replica it returns false.
func (n *Node) postAction(action func(*replica.Replica)) bool {
	open := n.GetReplica()
	if open != nil {
		n.process.postEvent(stage.NewEvent(func() { action(open) }))
	}
	return open != nil
}

// StartProcess starts a process on the node's disk, unless one is running.
func (n *Node) StartProcess() {
	if n.process != nil || n.IsRemoved() {
		return
	}
	n.cluster.recordEvent("process start", n)
	n.clock = ledgerclock.New(n.ID, ledgerclock.RoundNumber(n.processCount<<20))
	n.createProcess().openReplica()
	for _, peer := range n.cluster.GetOtherNodes(n) {
		if peer.IsRunning() {
			peer.process.restartSession(n.ID)
		}
		n.cluster.network.reportConnect(n, peer)
	}
}

// TerminateProcess begins what SIGTERM does: the node hands over leadership,
// answers its clients and closes its files. IsRunning reports the end.
func (n *Node) TerminateProcess() {
	c, terminating := n.cluster, n.getProcess()
	c.recordEvent("process termination", n)
	n.ResignLeadership()
	deadline := c.timeline.now + leadershipTransferTimeout
	var poll func()
	poll = func() {
		switch {
		case terminating.ended:
		case terminating.replica == nil:
			n.KillProcess()
		case terminating.paused || n.IsLeader() && c.timeline.now < deadline:
			c.timeline.scheduleStep(time.Millisecond, poll)
		case terminating.closeReplica(nil):
			c.network.reportExit(n)
		}
	}
	c.timeline.scheduleStep(time.Millisecond, poll)
}

// ResignLeadership makes the node hand over leadership. Its process never campaigns again.
func (n *Node) ResignLeadership() {
	n.getProcess().resigning = n.postAction((*replica.Replica).Resign)
}

// ForceRejoin is the operator's override of the rejoin rules.
func (n *Node) ForceRejoin() {
	n.postAction((*replica.Replica).ForceRejoin)
}

// ShiftWallClock moves the node's wall clock. Monotonic time is unaffected.
func (n *Node) ShiftWallClock(offset time.Duration) {
	n.cluster.recordEvent("wall clock jump", n)
	n.wallClockOffset += offset
	n.cluster.Checker.RecordWrongClock(n.ID)
	n.cluster.maxWallClockOffset = max(n.cluster.maxWallClockOffset, n.wallClockOffset)
}

func (n *Node) trackRecovery(status *replica.Status) {
	if !n.lacksPromises || status.Detail != "" {
		return
	}
	if n.recoveryIndex == 0 {
		n.recoveryIndex = n.cluster.maxCommitIndex
	}
	n.lacksPromises = status.Applied < n.recoveryIndex
}

func (n *Node) describeState() string {
	if n.process == nil {
		return fmt.Sprintf("%v: down", n)
	}
	status := &n.process.status
	return fmt.Sprintf("%v: %s term=%d leader_id=%d commit_index=%d applied_index=%d committed=%v checkpoint=%d known membership=%v %s",
		n, status.Role, status.Term, status.LeaderID, status.CommitIndex, status.Applied, status.Committed, status.Checkpoint.Version, n.knownMembership.GetVoterSets(), status.Detail)
}
