package replica

// CountHeldRequests returns the number of this node's unanswered writes and reads. The loop may call it between rounds.
func (r *Replica) CountHeldRequests() int {
	return r.forwarder.GetHeldCount() + r.reads.heldCount
}
