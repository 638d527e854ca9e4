package simulation

import (
	"slices"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/replica"
)

// answerProbe does what package node does with a probe for a closed replica.
func (p *process) answerProbe(message *Message) {
	// The queue of rounds would not do: a pending action there stands for a round.
	p.tasks[stage.Log].addAction(p.cluster.drawLatency(p.cluster.config.DiskLatency), func() {
		if p.responder == nil {
			return
		}
		var err error
		p.cluster.recordEvent("probe of a closed replica", message)
		if p.runInterruptibly(func() { err = p.responder.HandleMessage(message.From, message.payload) }) {
			p.node.check(err)
		}
	})
}

// StartWithFullDisk starts a process whose replica stays closed, unless one is running. Without its reserve, it cannot write at all.
func (n *Node) StartWithFullDisk(hasReserve bool) {
	if n.process != nil || n.IsRemoved() {
		return
	}
	n.cluster.recordEvent("start with a full disk", n)
	started := n.createProcess()
	started.hasFullDisk, started.responder = true, replica.NewResponder(started.getReplicaOptions())
	if !hasReserve {
		started.responder.StopWriting()
	}
}

// ConfirmDisks is "ledgerkv rejoin --confirm-no-disk-restored", sent to this node.
func (n *Node) ConfirmDisks() error {
	c := n.cluster
	voterSets := n.knownMembership.GetVoterSets()
	if len(voterSets) == 0 {
		voterSets = append(voterSets, c.Genesis.GetMemberIDs())
	}
	var voters []cluster.RejoinNode
	for _, id := range voterSets[len(voterSets)-1] {
		if open := c.GetNode(id).GetReplica(); open != nil {
			voters = append(voters, open.DescribeRejoin())
		}
	}
	rejoin.MarkWaitingNodes(voters)
	if err := rejoin.CheckConfirmation(voterSets, voters); err != nil {
		return err
	}
	for _, voter := range voters {
		if voter.State == cluster.RejoinWaiting {
			c.GetNode(voter.ID).postAction(func(open *replica.Replica) { open.ConfirmDisk(voter.StartID) })
		}
	}
	return nil
}

// cutSitePower reboots every node, and starts a minority late. Meanwhile an
// operator confirms the disks, provided that none is an undetected old copy.
func (f *faultSchedule) cutSitePower(target *Node) {
	c := f.cluster
	late := f.drawGroup(target, (len(c.Nodes)-1)/2)
	for _, node := range c.Nodes {
		node.CutPower()
	}
	for _, node := range c.Nodes {
		if containsID(late, node.ID) {
			f.scheduleAction(10*electionDuration+f.drawFaultDuration(), node.StartProcess)
		} else {
			node.StartProcess()
		}
	}
	f.scheduleAction(c.drawDuration(2*electionDuration), c.confirmDisksIfTrue)
}

// confirmDisksIfTrue is an operator who knows which disks are old copies.
func (c *Cluster) confirmDisksIfTrue() {
	mayBeOldCopy := func(node *Node) bool {
		if !node.lacksPromises || node.GetReplica() == nil {
			return false
		}
		described := node.GetReplica().DescribeRejoin()
		return described.State == cluster.RejoinWaiting || described.IsMinVoteWaivable && described.MinVote != described.LogEnd
	}
	if !slices.ContainsFunc(c.Nodes, mayBeOldCopy) {
		if err := drawElement(c.random, c.Nodes...).ConfirmDisks(); err != nil {
			c.recordEvent("refused disk confirmation", err)
		}
	}
}
