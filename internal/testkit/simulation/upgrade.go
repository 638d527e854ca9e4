package simulation

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

// meanUpgradeStepInterval separates the steps of an operator who upgrades.
const meanUpgradeStepInterval = 40 * time.Millisecond

// finalization is the change that finalizes the upgrade to this build.
var finalization = membership.Change{Kind: membership.FinalizeUpgrade, ClusterVersion: ledger.MaxClusterVersion}

// previousBuild is the release from which the simulation upgrades.
var previousBuild = cluster.Build{Release: "0.2.0", MaxClusterVersion: ledger.ClusterVersion2}

func (n *Node) getBuild() cluster.Build {
	if n.runsPreviousBuild {
		return previousBuild
	}
	return cluster.OwnBuild
}

// ReplaceBinary restarts a running node with the previous build or with this one, unless it
// has that build. It reports false, and changes nothing, if the binary refuses the data directory.
func (n *Node) ReplaceBinary(runsPreviousBuild bool) bool {
	if runsPreviousBuild && n.minVersion > previousBuild.MaxClusterVersion {
		n.cluster.recordEvent("old binary refuses the directory", n)
		return false
	}
	if runsPreviousBuild != n.runsPreviousBuild && n.IsRunning() {
		n.cluster.recordEvent("binary replaced", n)
		n.KillProcess()
		defer n.StartProcess()
	}
	n.runsPreviousBuild = runsPreviousBuild
	return true
}

// getPeerBuild counts a cut-off peer as connected, as a transport does until it notices.
func (p *process) getPeerBuild(id ledger.NodeID) cluster.Build {
	if peer := p.cluster.GetNode(id); peer.IsRunning() {
		return peer.getBuild()
	}
	return cluster.Build{}
}

// GetMinClusterVersion implements cluster.MinClusterVersion.
func (p *process) GetMinClusterVersion() ledger.ClusterVersion {
	return max(p.node.minVersion, p.cluster.config.ClusterVersion)
}

// RaiseMinClusterVersion implements cluster.MinClusterVersion.
func (p *process) RaiseMinClusterVersion(version ledger.ClusterVersion) error {
	if !p.ended && version > p.GetMinClusterVersion() {
		p.cluster.recordEvent("minimum cluster version raised", p.node)
		p.node.checkBuildSupports(version)
		p.node.minVersion = version
	}
	return nil
}

// negotiateVersion does what a handshake does, and reports whether it succeeds.
func (p *process) negotiateVersion(peer *Node, peerMin ledger.ClusterVersion) bool {
	required := max(peerMin, p.GetMinClusterVersion())
	return required <= min(peer.getBuild().MaxClusterVersion, p.node.getBuild().MaxClusterVersion) && p.RaiseMinClusterVersion(required) == nil
}

func (n *Node) checkBuildSupports(version ledger.ClusterVersion) {
	n.check(n.getBuild().CheckSupport(n.ID, version))
}

// checkKindSupported requires that the previous build is sent only the kinds that it decodes. It
// applies at the send: a binary that is replaced meanwhile drops an unknown kind.
func (n *Node) checkKindSupported(kind cluster.MessageKind) {
	if kind > cluster.LogEntriesMessage {
		n.checkBuildSupports(ledger.ClusterVersion3)
	}
}

// checkMessageSupported requires that no node receives an upgrade record while the previous build would open its directory.
func (n *Node) checkMessageSupported(message *Message) {
	if minVersion := n.process.GetMinClusterVersion(); minVersion <= previousBuild.MaxClusterVersion && WithUpgradeRecord()(message) {
		n.check(fmt.Errorf("message %v holds an upgrade record, and the minimum cluster version is %d", message, minVersion))
	}
}

// WithUpgradeRecord matches the messages that replicate an upgrade record.
func WithUpgradeRecord() Filter {
	return func(message *Message) bool {
		return message.Raft.GetType() == raftpb.MsgApp && slices.ContainsFunc(message.Raft.Entries, func(entry *raftpb.Entry) bool {
			var batch transaction.Batch
			payload, err := consensus.GetPayload(entry)
			// An upgrade record is the first of its batch.
			return err == nil && batch.Decode(payload) == nil && batch.RecordCount > 0 && ledger.RecordKind(batch.Frames[ledger.FrameHeaderBytes]) == ledger.KindUpgrade
		})
	}
}

// scheduleUpgradeStep replaces a binary or requests the finalization, in random order.
func (f *faultSchedule) scheduleUpgradeStep(delay time.Duration) {
	c := f.cluster
	f.scheduleAction(delay, func() {
		node, oldNodes := drawElement(c.random, c.Nodes...), c.selectNodes(func(node *Node) bool { return node.runsPreviousBuild })
		if len(oldNodes) > 0 && (node.runsPreviousBuild || c.random.IntN(2) == 0) {
			oldNodes[0].ReplaceBinary(false)
		} else {
			node.SubmitChange(finalization)
			f.armFault()
		}
		if c.random.IntN(3) == 0 {
			// This races with the check, the raise of the minimum and the commit.
			f.scheduleAction(c.drawDuration(6*c.config.NetworkLatency+2*c.config.DiskLatency), func() { f.drawTarget().ReplaceBinary(true) })
		}
		f.scheduleUpgradeStep(c.drawDuration(2 * meanUpgradeStepInterval))
	})
}

// finishUpgrade requires that the upgrade can be finalized once the faults have ended.
func (c *Cluster) finishUpgrade() {
	isUpgraded := func(node *Node) bool { return node.GetStatus().ClusterVersion == ledger.MaxClusterVersion }
	if slices.ContainsFunc(c.Nodes, isUpgraded) {
		c.recordEvent("upgrade finalized under faults", "")
	}
	c.HealFaults()
	call := &ChangeCall{}
	c.RunUntil("the upgrade is finalized", func() bool {
		leader := c.GetLeader()
		if leader != nil && call.IsDone() {
			call = leader.SubmitChange(finalization)
		}
		return leader != nil && isUpgraded(leader)
	})
}
