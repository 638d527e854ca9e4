package node

import (
	"context"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

const (
	// everyAdminName is no valid principal name. In a rejoinQuery, it selects the logged records of all admins.
	everyAdminName = "*"
	// loggedAdminsInterval limits the work that requests with unknown credentials cause.
	loggedAdminsInterval = time.Second
)

type loggedAdminCache struct {
	mutex    sync.Mutex
	items    []transaction.Item
	loadedAt time.Time
}

// ListLoggedAdmins implements service.MemberBackend.
func (b memberBackend) ListLoggedAdmins(ctx context.Context) []transaction.Item {
	cache := &b.loggedAdmins
	if current := b.replicas.Load(); current == nil || current.GetStatus().Rejoin == cluster.RejoinJoined || !cache.mutex.TryLock() {
		return nil
	}
	defer cache.mutex.Unlock()
	if time.Since(cache.loadedAt) >= loggedAdminsInterval {
		voterSets := b.getVoterSets()
		cache.items = nil
		for _, report := range b.queryRejoinNodes(ctx, voterSets[len(voterSets)-1], nil, everyAdminName) {
			cache.items = append(cache.items, report.PrincipalItems...)
		}
		cache.loadedAt = time.Now()
	}
	return cache.items
}
