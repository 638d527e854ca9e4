package instance

import (
	"context"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/service"
)

// waitForFollower is WaitUntilReadable on a standby.
func (i *Instance) waitForFollower(ctx context.Context, consistency service.Consistency) error {
	if !consistency.Session || consistency.MinID.Version > i.Follower.GetProgress().LastID.Version {
		reactor.GetTask(ctx).Detach()
	}
	if consistency.Session {
		return i.Follower.WaitUntilDecided(ctx, consistency.MinID)
	}
	return i.Follower.WaitUntilCurrent(ctx)
}

// getFollowerStatus is GetStatus on a standby.
func (i *Instance) getFollowerStatus() replica.Status {
	progress := i.Follower.GetProgress()
	status := replica.Status{
		Committed: progress.LastID, ClusterVersion: progress.ClusterVersion, KeyCount: progress.KeyCount,
		Checkpoint: progress.Checkpoint, CheckpointNote: progress.Note, Chain: progress.Handovers, Membership: progress.Membership,
	}
	status.Role, status.Term = cluster.RoleStandby, progress.LastID.Term
	if i.Follower.IsHeld() {
		status.Detail = "a promotion has stopped it from following; finish that with `ledgerkv standby promote`, or end it with `ledgerkv standby cancel`"
	} else if err := progress.CheckCurrent(); err != nil {
		status.Detail = err.Error()
	}
	return status
}

// WaitForError replaces the loop on a standby. It returns the first argument of StopWithError, or nil when ctx ends.
func (i *Instance) WaitForError(ctx context.Context) error {
	if !timing.Signal(i.events.Signal).Wait(ctx) {
		return nil
	}
	return i.events.Drain(nil)[0]()
}
