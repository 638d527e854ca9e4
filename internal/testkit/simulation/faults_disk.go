package simulation

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/replication/rejoin"
)

// loseDisk keeps to the fault model: at most a minority of disks lack promises at any time.
func (f *faultSchedule) loseDisk(target *Node) {
	c := f.cluster
	if !f.isWithinFaultModel(target) {
		return
	}
	if knownMembership := target.knownMembership; knownMembership.Current != nil && c.random.IntN(2) == 0 {
		// The configuration directory is restored too, so the node knows an outdated member list.
		target.KillProcess()
		if target.knownMembership = (rejoin.KnownMembership{}); f.isWithinFaultModel(target) {
			c.recordEvent("outdated member list", target)
		} else {
			target.knownMembership = knownMembership
		}
	}
	if c.random.IntN(2) == 0 {
		target.CutPower()
	}
	switch saved := f.savedDisks[target]; {
	case len(saved) > 0 && c.random.IntN(3) != 0:
		target.RestoreDisk(drawBiasedElement(c, saved))
	case c.random.IntN(3) == 0:
		target.CorruptWAL()
	default:
		target.WipeDisk()
	}
	f.scheduleStart(target)
	// The loss matters most while the other holders of the target's promises are unreachable.
	if holder := f.drawTarget(); c.random.IntN(2) == 0 && holder != target {
		side := slices.DeleteFunc(f.drawGroup(holder, len(c.Nodes)/2), func(node *Node) bool { return node == target })
		c.recordEvent("symmetric partition", side)
		f.scheduleAction(2*f.drawFaultDuration(), drawElement(c.random, c.DropMessages, c.HoldMessages)(Across(side...)).Remove)
	}
}

// loseDiskWithPromisesInFlight delays a follower's votes and acknowledgements
// for the target past the loss of that follower's disk, and then replaces the leader.
func (f *faultSchedule) loseDiskWithPromisesInFlight(target *Node) {
	c := f.cluster
	outsiders := c.GetOtherNodes(target)
	if len(outsiders) == 0 {
		return
	}
	shuffleElements(c.random, outsiders)
	follower, outsiders := outsiders[0], outsiders[1:]
	promises := c.HoldMessages(From(follower), To(target), OfType(raftpb.MsgAppResp, raftpb.MsgVoteResp))
	c.recordEvent("promises in flight", follower)
	// Only a bare majority, with the follower in it, receives the target's entries.
	partition := c.DropMessages(From(target), To(outsiders[:(len(c.Nodes)-1)/2]...), OfType(raftpb.MsgApp))
	f.workload.startBurst(0)
	f.scheduleAction(c.drawDuration(electionDuration), func() {
		f.loseDisk(follower)
		follower.StartProcess()
		f.scheduleAction(c.drawDuration(2*electionDuration), func() {
			promises.Remove()
			f.scheduleAction(c.drawDuration(electionDuration), func() {
				f.promoteNode(drawElement(c.random, append(outsiders, follower)...), 2*electionDuration)
				f.scheduleAction(f.drawFaultDuration(), partition.Remove)
			})
		})
	})
}

// rebootWithFullDisk lets the target append entries that no peer receives, and then reboots every node.
func (f *faultSchedule) rebootWithFullDisk(target *Node) {
	c := f.cluster
	loss := c.DropMessages(From(target), WithEntries())
	f.workload.startBurst(0)
	f.scheduleAction(c.drawDuration(electionDuration), func() {
		for _, node := range c.Nodes {
			node.CutPower()
		}
		loss.Remove()
		target.StartWithFullDisk(c.random.IntN(2) == 0)
		full := target.process
		for _, node := range c.Nodes {
			node.StartProcess()
		}
		f.scheduleAction(20*electionDuration+f.drawFaultDuration(), func() {
			if target.process == full {
				target.KillProcess()
				target.StartProcess()
			}
		})
	})
}
