package node

import (
	"context"

	"hubbard.example/ledgerkv/ledger"
)

// FetchUnusedAuthorities implements service.MemberBackend.
func (b memberBackend) FetchUnusedAuthorities(ctx context.Context) map[ledger.NodeID][]string {
	return b.peers.FetchUnusedAuthorities(ctx)
}

// FetchUnusedAuthorities implements service.MemberBackend. A standby has no member to ask.
func (*standbyNode) FetchUnusedAuthorities(context.Context) map[ledger.NodeID][]string {
	return nil
}
