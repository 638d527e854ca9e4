package node

import (
	"context"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
)

// checkKnownMemberships compares each known membership with the committed ledger. The
// members.json of an earlier release has no checksum, and its content spreads to all peers.
func (m *maintainer) checkKnownMemberships(ctx context.Context) {
	var confirmed atomic.Pointer[memberView]
	for timing.SleepUntilTick(ctx, pollInterval) {
		view := m.members.view.Load()
		if view.knownMembership.Current == nil || view == confirmed.Load() {
			continue
		}
		readContext, cancel := context.WithTimeout(ctx, peerStallTimeout)
		_, err := m.waitUntilCurrent(readContext)
		if cancel(); err != nil {
			continue
		}
		readIndex := m.current.replica.GetStore().GetPosition().Log.Index
		m.current.postAction(func() {
			if m.current.replica.CheckKnownMembership(view.knownMembership, readIndex, m.members.replaceRefutedMembership) {
				confirmed.Store(view)
				if m.members.fileLacksChecksum.Swap(false) {
					m.members.saveKnownMembership()
				}
			}
		})
	}
}

// replaceRefutedMembership is updatePeers for a known membership that need not be newer.
func (m *memberState) replaceRefutedMembership(committed rejoin.KnownMembership) {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	m.logger.Warn("the committed ledger contradicts the known membership, which came from a damaged members.json; using that of the ledger")
	m.adoptKnownMembershipLocked(committed)
}
