package node

import (
	"context"
	"strings"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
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
	if current := b.instance.Load(); current == nil || current.getStatus().Rejoin == cluster.RejoinJoined || !cache.mutex.TryLock() {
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

// selectAdminItems returns the records of those principals that are admins of every key in the committed table.
func (s security) selectAdminItems(items []transaction.Item) (selected []transaction.Item) {
	for _, item := range items {
		name, isPrincipal := strings.CutPrefix(string(item.Key), transaction.PrincipalKeyPrefix)
		if principal := s.principals.GetPrincipal(name); isPrincipal && principal != nil && principal.Allows(access.Admin, nil) {
			selected = append(selected, item)
		}
	}
	return selected
}
