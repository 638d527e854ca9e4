package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// readErrorSeriesTimeout is the time without an unreadable segment on a leader that ends its readErrorSeries.
	readErrorSeriesTimeout    = time.Minute
	readErrorTransferInterval = time.Second
	// readErrorTransferDelay lets a brief error end before a transfer, since the successor's log may start after the entries.
	readErrorTransferDelay = time.Second
)

// readErrorSeries outlasts a term. A node transfers its leadership in only one term of
// a series, so that the leadership does not alternate between nodes that all have read errors.
type readErrorSeries struct {
	lastErrorAt time.Time
	// unreadableSince is zero while every segment is readable.
	unreadableSince time.Time
	// transferTerm is 0 until the first attempt.
	transferTerm   ledger.Term
	nextTransferAt time.Time
}

// startTransferAfterReadError lets a follower send the entries that this leader cannot read, if commits wait for a lagging voter.
func (s *succession) startTransferAfterReadError() {
	n, series := s.node, &s.node.readErrors
	if n.options.HasUnreadableSegment == nil || !n.options.HasUnreadableSegment() {
		series.unreadableSince = time.Time{}
		return
	}
	if n.now.Sub(series.lastErrorAt) >= readErrorSeriesTimeout {
		*series = readErrorSeries{}
	}
	series.lastErrorAt = n.now
	if series.unreadableSince.IsZero() {
		series.unreadableSince = n.now
	}
	if n.now.Sub(series.unreadableSince) < readErrorTransferDelay {
		return
	}
	if series.transferTerm != 0 && series.transferTerm != n.state.Term {
		return
	}
	if n.now.Before(series.nextTransferAt) || !n.detector.HasResponsiveMajority() {
		return
	}
	currentIDs := s.getCurrentFollowerIDs()
	if len(currentIDs) == 0 || len(currentIDs)+1 >= cluster.GetMajority(len(n.membership.GetVoterIDs())) || n.state.Transferring {
		return
	}
	series.transferTerm, series.nextTransferAt = n.state.Term, n.now.Add(readErrorTransferInterval)
	n.options.Logger.Warn("commits wait for a lagging voter while a log segment is unreadable", "term", n.state.Term)
	n.TransferLeadership(currentIDs[0])
}

// getCurrentFollowerIDs returns the responsive voters, apart from this leader, that hold every entry that it has applied.
func (s *succession) getCurrentFollowerIDs() (ids []ledger.NodeID) {
	n := s.node
	n.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := ledger.NodeID(raftID)
		if id != n.options.NodeID && n.membership.IsVoter(id) && n.detector.IsResponsive(id) && cluster.LogIndex(progress.Match) >= n.applied.index {
			ids = append(ids, id)
		}
	})
	return ids
}
