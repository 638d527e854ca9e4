// Package copies keeps enough copies of each old chunk in the cluster. It declares which chunks this node holds,
// copies those that a rebuild has deferred, and decides whether a member may be removed.
//
// Invariant: no member gives up a chunk, and none is removed, unless catchup.CopyCheck has verified other copies.
package copies

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiver"
)

// Service outlives a replica. Its exported fields are set before its first use.
type Service struct {
	Config   *config.Config
	Logger   *slog.Logger
	Disk     *volume.Disk
	Peers    *peerset.Set
	Replicas *instance.Holder
	// Archiver is nil for a node without an archive, which then calls neither function.
	Archiver         *archiver.Archiver
	DescribeReplica  func(*instance.Instance) archiver.Replica
	NewArchiveReader func(context.Context, *instance.Instance) *archive.Reader

	declarations       atomic.Pointer[declarations]
	pendingDeclaration pendingDeclaration
	// guard is that of the newest replica.
	guard atomic.Pointer[Guard]
}

// Guard is the Service of one open replica. Its exported fields are set before its workers start.
type Guard struct {
	*Service
	// ReportDamage and ReportMissingChunks are those of onlinerepair.Repairer.
	ReportDamage        func(error) bool
	ReportMissingChunks func(context.Context)
	NewCopyThrottle     func(context.Context) pacing.Throttle

	current *instance.Instance
	// hasConfirmedCopies is set once the deferred chunks have passed a catchup.CopyCheck.
	hasConfirmedCopies atomic.Bool
	surveyReads        atomic.Pointer[archiver.VerifiedChunks]
	// unreachableSince maps a ledger.NodeID to a time.Time, for isLost.
	unreachableSince   sync.Map
	interruptedRemoval atomic.Pointer[interruptedRemoval]
	lostMemberCheck    atomic.Pointer[lostMemberCheck]
	oldDiskCheck       atomic.Pointer[lostMemberCheck]
}

// NewGuard precedes the publication of current in Replicas.
func (s *Service) NewGuard(current *instance.Instance) *Guard {
	guard := &Guard{Service: s, current: current}
	s.guard.Store(guard)
	return guard
}

// GetGuard returns that of the open replica, or nil.
func (s *Service) GetGuard() *Guard {
	if current, guard := s.Replicas.Load(), s.guard.Load(); guard != nil && guard.current == current {
		return guard
	}
	return nil
}

// ListWorkers returns the tasks that run while the replica is open.
func (g *Guard) ListWorkers() []func(context.Context) {
	return []func(context.Context){g.copyDeferredChunks, g.confirmDeferredCopies, g.trackLostMembers, g.checkLostMembers, g.checkOldDisks, g.maintainDeclaration}
}

// ListAlarms describes a replaced member that cannot be removed.
func (s *Service) ListAlarms() []string {
	if guard := s.GetGuard(); guard != nil {
		for _, result := range []*lostMemberCheck{guard.lostMemberCheck.Load(), guard.oldDiskCheck.Load()} {
			if result != nil && result.alarm != "" {
				return []string{result.alarm}
			}
		}
	}
	return nil
}
