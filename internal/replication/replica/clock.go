package replica

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

// advanceClock runs in every role, so that a new leader already has the time.
func (r *Replica) advanceClock() {
	members := r.getClockMembership()
	r.options.Clock.SetMembership(members)
	if number, isStarted := r.options.Clock.StartDueRound(r.applied.Time); isStarted {
		for _, id := range members.GetVoterIDs() {
			switch {
			case id == r.nodeID:
			case r.exchangesClockMessages(id):
				r.options.Network.Send(id, cluster.ControlStream, ledgerclock.Message{Round: number}.Encode())
			default:
				r.consensus.RequestClockInHeartbeat(id, number)
			}
		}
	}
	r.wakeBy(r.options.Clock.GetNextRoundTime())
}

// getClockMembership returns the membership whose voters give the time. A leader uses the one that commits its records.
// Any other node may be far behind, and uses the newest that it knows, so that former voters cause no alarm and refuse no certificate.
func (r *Replica) getClockMembership() *ledger.Membership {
	applied, known := r.verifier.GetMembership(), r.consensus.GetRejoiner().GetKnownMembership().Current
	if r.observed.Role != cluster.RoleLeader && known != nil && known.Version > applied.Version {
		return known
	}
	return applied
}

func (r *Replica) exchangesClockMessages(peerID ledger.NodeID) bool {
	return min(r.options.Build.MaxClusterVersion, r.options.GetPeerBuild(peerID).MaxClusterVersion) >= ledger.ClusterVersion3
}

func (r *Replica) handleClockMessage(peerID ledger.NodeID, message ledgerclock.Message) {
	if message.IsAnswer {
		r.options.Clock.AddAnswer(peerID, message.Round, message.WallTime)
	} else if r.exchangesClockMessages(peerID) {
		answer := ledgerclock.Message{Round: message.Round, IsAnswer: true, WallTime: r.options.Clock.GetLocalTime()}
		r.options.Network.Send(peerID, cluster.ControlStream, answer.Encode())
	}
}
