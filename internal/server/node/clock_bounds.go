package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A peer that has just connected is asked within clockPollDelay, because a leader may be waiting for its clock.
	clockPollDelay, clockPollInterval = 100 * time.Millisecond, time.Second
	clockRequestTimeout               = 2 * time.Second
)

// pollClocksOfFirstRelease bounds the clocks of the peers that run release 0.1.0, whose
// messages carry no reading. Each of their HTTP responses has a Date header.
func (m *maintainer) pollClocksOfFirstRelease(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	askedAt := map[ledger.NodeID]time.Time{}
	for m.current.replica.GetStore().GetPosition().ClusterVersion == ledger.ClusterVersion1 && timing.SleepContext(ctx, clockPollDelay) {
		for _, member := range m.members.list() {
			if m.transport.GetPeerBuild(member.ID).MaxClusterVersion != ledger.ClusterVersion1 || time.Since(askedAt[member.ID]) < clockPollInterval {
				continue
			}
			askedAt[member.ID] = time.Now()
			requests.Go(func() {
				if bounds, err := m.requestClockBounds(ctx, member.ID); err == nil {
					m.current.postAction(func() { m.current.replica.SetClockBounds(member.ID, bounds) })
				}
			})
		}
	}
}

func (n *Node) requestClockBounds(ctx context.Context, peerID ledger.NodeID) (ledgerclock.Bounds, error) {
	ctx, cancel := context.WithTimeout(ctx, clockRequestTimeout)
	defer cancel()
	sentAt := time.Now()
	response, err := n.transport.Get(ctx, peerID, "/", nil)
	if err != nil {
		return ledgerclock.Bounds{}, err
	}
	defer response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	receivedAt := time.Now()
	return ledgerclock.Bounds{Earliest: ledger.NewTimestamp(date), Width: time.Second + receivedAt.Sub(sentAt), At: receivedAt}, errors.Join(err, ctx.Err())
}
