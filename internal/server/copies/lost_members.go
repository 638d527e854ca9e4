package copies

import (
	"context"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

// isLost reports whether no member has been connected to member id for membership.SilentMemberTimeout. Its disk may
// be intact, so its range still needs other copies. Only the wait for it ends, and its claim to an accepted loss.
func (g *Guard) isLost(id ledger.NodeID) bool {
	value, _ := g.unreachableSince.Load(id)
	since, isUnreachable := value.(time.Time)
	return isUnreachable && time.Since(since) >= membership.SilentMemberTimeout
}

// trackLostMembers supplies isLost while this node copies old chunks, or a replaced member awaits its removal.
func (g *Guard) trackLostMembers(ctx context.Context) {
	for timing.SleepUntilTick(ctx, catchup.SurveyInterval) {
		members := g.current.GetStatus().Membership
		isReplacing := members != nil && slices.ContainsFunc(members.Nodes, func(node ledger.Node) bool { return node.ReplacedID != 0 })
		if !isReplacing && !g.current.Replica.GetChunks().IsIncomplete() {
			g.unreachableSince.Clear()
			continue
		}
		for _, member := range g.Peers.List() {
			if g.Peers.IsConnectedToAnyMember(ctx, member.ID) {
				g.unreachableSince.Delete(member.ID)
			} else {
				g.unreachableSince.LoadOrStore(member.ID, time.Now())
			}
		}
	}
}
