package peerset

import (
	"context"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/instance"
)

// CheckKnownMemberships compares each known membership with the committed ledger. The
// members.json of an earlier release has no checksum, and its content spreads to all peers.
func (s *Set) CheckKnownMemberships(ctx context.Context, replicas *instance.Holder, current *instance.Instance) {
	var confirmed atomic.Pointer[memberView]
	for timing.SleepUntilTick(ctx, repair.PollInterval) {
		view := s.view.Load()
		if view.knownMembership.Current == nil || view == confirmed.Load() {
			continue
		}
		readContext, cancel := context.WithTimeout(ctx, StallTimeout)
		_, err := replicas.WaitUntilCurrent(readContext)
		if cancel(); err != nil {
			continue
		}
		readIndex := current.Replica.GetStore().GetPosition().Log.Index
		current.PostAction(func() {
			if current.Replica.CheckKnownMembership(view.knownMembership, readIndex, s.replaceRefutedMembership) {
				confirmed.Store(view)
				if s.fileLacksChecksum.Swap(false) {
					s.saveKnownMembership()
				}
			}
		})
	}
}
