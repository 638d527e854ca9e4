package supervisor

import (
	"context"

	"hubbard.example/ledgerkv/internal/replication/repair"
)

// refuseAfterRemoval keeps the status endpoint up, and nothing else, until ctx ends.
func (s *Supervisor) refuseAfterRemoval(ctx context.Context) {
	s.Peers.IsRemoved.Store(true)
	s.Peers.Transport.SetPeers(s.Peers.GetPeers())
	// The process may be killed once it reports its removal, and no peer sends it the principals after that.
	if err := s.SavePrincipals(); err != nil {
		s.Logger.Warn("cannot save the principals", "error", err)
	}
	// A marker without an owner gets none here, since it may be that of an earlier node.
	if !s.Config.IsRemoved {
		if err := s.Config.MarkRemoved(); err != nil {
			s.Logger.Warn("cannot record the removal beside config.toml", "error", err)
		}
	}
	s.Replicas.SetUnavailableReason("node %d was removed from the cluster, as %s records; stop it, and delete its keys and its data directory", s.Config.NodeID, s.Config.GetRemovedMarkerPath())
	s.Peers.ReportsRemoval.Store(true)
	s.Logger.Warn("not serving", "reason", s.Replicas.GetUnavailableReason())
	<-ctx.Done()
}

// refuseService keeps the status endpoint up, and nothing else, until ctx ends.
func (s *Supervisor) refuseService(ctx context.Context, reason string) {
	s.Logger.Error("not serving", "reason", reason)
	s.Replicas.SetUnavailableReason("%s. Keep the data directory as evidence, and restart this node with an empty one", reason)
	s.Health.UpdateState(func(state *repair.State) { state.IsDiverged = true })
	<-ctx.Done()
}

// refuseAfterDivergence still answers rejoin probes, because the WAL holds this node's promises whatever its ledger holds.
func (s *Supervisor) refuseAfterDivergence(ctx context.Context, reason string) {
	if err := s.runWithResponder(ctx, func(ctx context.Context) { s.refuseService(ctx, reason) }); err != nil {
		s.Logger.Error("cannot answer rejoining peers", "error", err)
	}
	<-ctx.Done()
}
