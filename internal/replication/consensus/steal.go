package consensus

import "time"

// A busy leader leaves a machine whose hypervisor withholds CPU time. Unlike a
// queue length or a latency, steal time distinguishes a slow machine from an
// overload, which would follow the leadership. Nodes on one host have equal steal
// time and never hand over. See journal/46-latency-between-machines.md.
const (
	minHandoverStealPercent = 15
	// The successor must have at most the leader's steal time divided by minStealRatio.
	minStealRatio = 3
	// Both conditions must hold throughout stealHandoverDelay.
	stealHandoverDelay = 10 * time.Second
	// A process makes at most one attempt per stealHandoverInterval.
	stealHandoverInterval = 10 * time.Minute
)

// SetGrantedCPUPercent reports the share of the requested CPU time that this machine receives, or 0 if unknown.
func (n *Node) SetGrantedCPUPercent(percent int) {
	n.grantedCPUPercent = percent
}

// checkStealTime runs before each heartbeat.
func (n *Node) checkStealTime() {
	state := &n.leadership
	successorID := state.succession.successorID
	own, successor := n.grantedCPUPercent, state.followers[successorID].grantedCPUPercent
	isSlower := own != 0 && successor != 0 && 100-own >= max(minHandoverStealPercent, minStealRatio*(100-successor))
	if !isSlower || state.heartbeatInterval != busyHeartbeatInterval {
		state.stealHandoverAt = n.now.Add(stealHandoverDelay)
	} else if !n.now.Before(state.stealHandoverAt) && !n.now.Before(n.nextStealHandoverAt) && !n.state.Transferring {
		n.nextStealHandoverAt = n.now.Add(stealHandoverInterval)
		n.options.Logger.Warn("the hypervisor withholds CPU time from the leader", "steal_percent", 100-own, "successor_steal_percent", 100-successor)
		n.startTransfer(successorID, false)
	}
}
