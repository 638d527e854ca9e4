package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxSimulatedMembers = 7
	operatorPollDelay   = 5 * time.Millisecond
	// maxMessageDelay exceeds the longest fault duration.
	maxMessageDelay = 1100 * time.Millisecond
)

// operator requests random membership changes. Additions and removals overlap,
// and each is repeated on any node until it has an answer.
type operator struct {
	// removals holds the nodes that a request may remove, now or later.
	removals     map[ledger.NodeID]bool
	requestCount int
	isAdding     bool
}

func (f *faultSchedule) scheduleNextChange(meanInterval time.Duration) {
	f.scheduleAction(f.cluster.drawDuration(2*meanInterval), func() {
		if f.operator.requestCount < 2 {
			f.requestRandomChange()
		}
		f.scheduleNextChange(meanInterval)
	})
}

func (f *faultSchedule) requestRandomChange() {
	c := f.cluster
	current := c.Checker.GetMembership()
	target := c.GetNode(drawElement(c.random, current.Nodes...).ID)
	if leader := c.GetLeader(); leader != nil && c.random.IntN(4) == 0 {
		target = leader
	}
	switch draw := c.random.IntN(8); {
	case draw < 3:
		f.requestAddition(0)
	case draw < 5:
		f.requestAddition(target.ID)
	case draw < 7:
		f.requestRemoval(target)
	default:
		f.repeatChange("transfer of leadership", target.GetTransfer(), func(error, bool) {})
	}
	switch c.random.IntN(4) {
	case 0:
		// The steps of a change take a few commits.
		f.scheduleAction(c.drawDuration(8*(2*c.config.NetworkLatency+c.config.DiskLatency)), f.armFault)
	case 1:
		f.armHandoverFault()
	}
}

func containsHandover(message *Message) bool {
	return message.Raft != nil && slices.ContainsFunc(message.Raft.Entries, func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange })
}

// armHandoverFault keeps a group of nodes from applying the next handover, or
// from receiving it, and injects a fault while the nodes disagree on the members.
func (f *faultSchedule) armHandoverFault() {
	c := f.cluster
	trigger := c.WatchMessages(OfType(raftpb.MsgApp), containsHandover)
	trigger.onMatch = func(message *Message) {
		if trigger.Remove(); f.stopped || c.GetNode(message.To).IsRemoved() {
			return
		}
		c.recordEvent("fault at a handover", message)
		group := f.drawGroup(c.GetNode(message.To), len(c.Nodes)/2+1)
		for _, node := range group {
			f.savedDisks[node] = append(f.savedDisks[node], node.SaveDisk())
			if c.random.IntN(2) == 0 {
				f.scheduleAction(f.drawFaultDuration(), c.DropMessages(To(node), OfType(raftpb.MsgApp)).Remove)
			} else if node.IsRunning() {
				f.suspendProcess(node, f.drawFaultDuration(), func() { node.HoldStage(stage.Apply) }, func() { node.ReleaseStage(stage.Apply) })
			}
		}
		f.workload.startBurst(electionDuration)
		f.scheduleAction(c.drawDuration(electionDuration), func() {
			if target := f.drawTarget(); target.IsRunning() {
				drawElement(c.random, (*faultSchedule).loseDisk, (*faultSchedule).crashNodes, (*faultSchedule).cutLinks, (*faultSchedule).forceElection)(f, target)
			}
		})
	}
}

func (f *faultSchedule) requestAddition(replacedID ledger.NodeID) {
	c := f.cluster
	if f.operator.isAdding || len(c.Checker.GetMembership().Nodes) >= maxSimulatedMembers || replacedID != 0 && !f.allowRemoval(replacedID) {
		return
	}
	f.operator.isAdding = true
	node := c.CreateNode()
	// A repeated request is refused if the node has been removed meanwhile.
	wasAdded := func() bool { return node.ID <= c.Checker.GetMembership().HighestID }
	f.scheduleAction(c.drawDuration(drawMultiple(c.random, time.Millisecond, 1, 50, 300)), node.StartProcess)
	f.repeatChange("addition", node.GetAddition(replacedID), func(err error, _ bool) {
		if f.operator.isAdding = err != nil && !wasAdded(); f.operator.isAdding {
			// The replaced node has left, or has another replacement.
			f.repeatChange("addition", node.GetAddition(0), func(err error, _ bool) {
				if f.operator.isAdding = false; !wasAdded() {
					node.check(fmt.Errorf("it was not added: %w", err))
				}
			})
		}
	})
}

func (f *faultSchedule) requestRemoval(target *Node) {
	if !f.allowRemoval(target.ID) {
		return
	}
	f.repeatChange("removal", target.GetRemoval(), func(err error, isFirstAttempt bool) {
		if err == nil && !f.cluster.Checker.GetMembership().IsRetired(target.ID) {
			target.check(errors.New("its removal was acknowledged, and it is a member"))
		}
		if err != nil && isFirstAttempt {
			delete(f.operator.removals, target.ID)
		}
	})
}

// allowRemoval adds id to the removals unless the disks that are lost would then exceed the fault model.
func (f *faultSchedule) allowRemoval(id ledger.NodeID) bool {
	if f.operator.removals[id] {
		return false
	}
	if f.operator.removals[id] = true; !f.isWithinFaultModel(nil) {
		delete(f.operator.removals, id)
	}
	return f.operator.removals[id]
}

// repeatChange calls onAnswer with nil or a refusal. It goes on after the schedule has stopped.
func (f *faultSchedule) repeatChange(name string, change membership.Change, onAnswer func(err error, isFirstAttempt bool)) {
	c := f.cluster
	f.operator.requestCount++
	call, isFirstAttempt := drawElement(c.random, c.Nodes...).SubmitChange(change), true
	var poll func()
	poll = func() {
		switch {
		case !call.IsDone():
		case call.Err == nil || errors.Is(call.Err, membership.ErrRefused):
			f.operator.requestCount--
			c.recordEvent(fmt.Sprintf("%s (refused: %t)", name, call.Err != nil), fmt.Sprintf("node %d: %v", change.Node.ID, call.Err))
			onAnswer(call.Err, isFirstAttempt)
			return
		default:
			call, isFirstAttempt = drawElement(c.random, c.Nodes...).SubmitChange(change), false
		}
		c.timeline.scheduleStep(operatorPollDelay, poll)
	}
	poll()
}

// finishChanges heals the cluster, requires every change to complete, and checks that no refused removal was made.
func (f *faultSchedule) finishChanges() {
	c := f.cluster
	c.HealFaults()
	c.RunUntil("every membership request has an answer", func() bool { return f.operator.requestCount == 0 })
	c.RunFor(maxMessageDelay)
	c.WaitUntilMembersSettle()
	current := c.Checker.GetMembership()
	for _, node := range c.allNodes {
		if current.IsRetired(node.ID) && !f.operator.removals[node.ID] {
			node.check(errors.New("it was removed, although every request for that was refused"))
		}
	}
	c.Coverage["membership record"] = len(c.Checker.GetMemberships()) - 1
	c.Coverage[fmt.Sprintf("run that ends with %d voters", len(current.Nodes))]++
}

// isWithinFaultModel reports whether fewer than half of the voters lack promises,
// counting target, in every membership from the oldest that one of those knows,
// and in every membership that the outstanding requests may lead to.
func (f *faultSchedule) isWithinFaultModel(target *Node) bool {
	c := f.cluster
	lost := c.selectNodes(func(node *Node) bool { return node == target || node.lacksPromises })
	countLost := func(isCounted func(ledger.NodeID) bool) int {
		return len(slices.DeleteFunc(slices.Clone(lost), func(node *Node) bool { return !isCounted(node.ID) }))
	}
	current := c.Checker.GetMembership()
	oldestVersion := current.Version
	if c.Checker.IsMembershipSettling() {
		oldestVersion = current.PreviousVersion
	}
	for _, node := range lost {
		oldestVersion = min(oldestVersion, node.getOldestKnownVersion())
	}
	for _, earlier := range c.Checker.GetMemberships() {
		if earlier.Version >= oldestVersion && countLost(earlier.IsVoter) > getToleratedCount(len(earlier.GetVoterIDs())) {
			return false
		}
	}
	remaining := slices.DeleteFunc(current.GetVoterIDs(), func(id ledger.NodeID) bool { return f.operator.removals[id] })
	return countLost(func(id ledger.NodeID) bool { return !current.IsRetired(id) }) <= getToleratedCount(len(remaining))
}

func (n *Node) getOldestKnownVersion() ledger.Version {
	switch knownMembership := n.knownMembership; {
	case knownMembership.Previous != nil:
		return knownMembership.Previous.Version
	case knownMembership.Current != nil:
		return knownMembership.Current.Version
	}
	return ledger.GenesisID.Version
}

func getToleratedCount(voterCount int) int {
	return max(voterCount-cluster.GetMajority(voterCount), 0)
}
