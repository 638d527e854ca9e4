package replica

// DistrustStore resigns, and keeps the replica from evaluating any request even if it is elected.
// It precedes the first round.
func (r *Replica) DistrustStore() {
	r.isStoreUntrusted.Store(true)
	r.Resign()
}

// CancelResignation lets a replica with an untrusted store win an election that no node with a
// shorter log can. It then replicates its log, and transfers the leadership at the next Resign.
func (r *Replica) CancelResignation() {
	r.consensus.CancelResignation()
}
