package replica

import (
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

// advanceClock runs in every role, so that a new leader already has the time.
func (r *Replica) advanceClock() {
	members := r.verifier.GetMembership()
	if number, isStarted := r.options.Clock.StartDueRound(members, r.applied.Time); isStarted {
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

func (r *Replica) exchangesClockMessages(peerID ledger.NodeID) bool {
	return min(r.options.Build.MaxClusterVersion, r.options.GetPeerBuild(peerID).MaxClusterVersion) >= ledger.ClusterVersion3
}

func (r *Replica) handleClockMessage(peerID ledger.NodeID, message ledgerclock.Message) {
	if message.IsAnswer {
		r.options.Clock.AddAnswer(r.verifier.GetMembership(), peerID, message.Round, message.WallTime)
	} else if r.exchangesClockMessages(peerID) {
		answer := ledgerclock.Message{Round: message.Round, IsAnswer: true, WallTime: r.options.Clock.GetLocalTime()}
		r.options.Network.Send(peerID, cluster.ControlStream, answer.Encode())
	}
}
