package ledgerread

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxFutureTime is how far a requested time may be ahead of the cluster's. The request waits until it has passed.
	maxFutureTime = time.Second
	// maxStatusAge allows for the time since the replica published its status, which it has done for the last time barrier.
	maxStatusAge = maxFutureTime - 2*ledger.TimeTolerance
	// timeBarrierTimeout covers an election.
	timeBarrierTimeout = 3 * time.Second
)

// FindLastID implements service.LedgerBackend.
func (s *Service) FindLastID(ctx context.Context, limit ledger.Timestamp) (ledger.TransactionID, error) {
	current, err := s.Replicas.GetInstance()
	if err != nil {
		return ledger.TransactionID{}, err
	}
	position, err := s.waitUntilTimePassed(ctx, current, limit)
	if err != nil {
		return ledger.TransactionID{}, err
	}
	source, release := s.newSourceFactory(ctx, current)()
	defer release()
	// A time in the local chunks needs no archive.
	genesis, lastVersion, firstLocal := current.Replica.GetGenesis(), position.LastID.Version, current.Replica.GetChunks().GetFirstLocalVersion()
	id, err := history.FindLastID(source, firstLocal, lastVersion, limit)
	if err == nil && id.IsZero() {
		id, err = history.FindLastID(source, genesis.GetFirstAvailableVersion(), min(firstLocal-1, lastVersion), limit)
	}
	if err == nil {
		err = checkTimeIsCertain(current, source, position, id.Version, limit)
	}
	switch {
	case err != nil || id.Version > ledger.GenesisID.Version:
		return id, err
	case genesis.GetFirstAvailableVersion() > ledger.GenesisID.Version || genesis.GetCopiedParent() != nil:
		// The first chunk's header has the time of the record before it, but not the bound of that time.
		return id, fmt.Errorf("%w: the restore that created this ledger had no records as early as %s", cluster.ErrHistoryUnavailable, limit.GetTime().Format(time.RFC3339Nano))
	default:
		return ledger.GenesisID, nil
	}
}

// checkTimeIsCertain fails if a jump of the clocks may have put a record on the wrong side of limit. version is the last one at or before limit, or 0.
func checkTimeIsCertain(current *instance.Instance, source history.Source, position store.Position, version ledger.Version, limit ledger.Timestamp) error {
	var evidence ledger.TimeEvidence
	if err := current.ReadStore(func(committed *store.Store) error {
		entry, err := committed.GetEntry([]byte(ledger.TimeEvidenceKey))
		if err == nil && entry.HasValue() {
			evidence, err = ledger.DecodeTimeEvidence(entry.Value, entry.ID.Version)
		}
		return err
	}); err != nil {
		return err
	}
	// The leader has not yet stored this period, or cannot before cluster version 3.
	genesis := current.Replica.GetGenesis()
	if period, isAhead := current.GetStatus().Clock.GetOpenPeriod(position.Time, genesis.GetGenesisAt(ledger.GenesisID.Version).CreatedAt); isAhead {
		evidence.UncertainPeriods = append(evidence.UncertainPeriods, period)
	}
	nextVersion := max(version+1, genesis.GetFirstAvailableVersion())
	return history.CheckUncertainPeriods(source, evidence.UncertainPeriods, nextVersion, position.LastID.Version, limit)
}

// waitUntilTimePassed returns a committed position after which every record, present or future, has a time above limit.
func (s *Service) waitUntilTimePassed(ctx context.Context, current *instance.Instance, limit ledger.Timestamp) (store.Position, error) {
	for barrierStart := (time.Time{}); ctx.Err() == nil; {
		position, err := readBarrierPosition(current)
		if err != nil || position.Time > limit {
			return position, err
		}
		if !barrierStart.IsZero() {
			remaining := limit.Subtract(position.Time) - time.Since(barrierStart)
			if remaining > maxFutureTime && !isFutureTime(limit.GetTime(), current.GetStatus().Clock, position.ClusterVersion) {
				return store.Position{}, fmt.Errorf("%w: the cluster's time is %s, and the true time can be as late as %s", ledger.ErrTimeUncertain,
					position.Time.GetTime().Format(time.RFC3339Nano), limit.GetTime().Format(time.RFC3339Nano))
			} else if remaining > maxFutureTime {
				return store.Position{}, fmt.Errorf("%w: it is %s, and the cluster's time is %s", cluster.ErrFutureTime,
					limit.GetTime().Format(time.RFC3339Nano), position.Time.GetTime().Format(time.RFC3339Nano))
			}
			timing.SleepContext(ctx, max(remaining, time.Millisecond))
		}
		select {
		case result := <-s.timeBarriers.DoChan("", func() (any, error) { return time.Now(), s.CommitTimeBarrier() }):
			if barrierStart = result.Val.(time.Time); result.Err != nil {
				return store.Position{}, result.Err
			}
		case <-ctx.Done():
		}
	}
	return store.Position{}, fmt.Errorf("%w: this node has not committed through %s", cluster.ErrTimeout, limit.GetTime().Format(time.RFC3339Nano))
}

// readBarrierPosition returns the store's position, whose time no later record precedes. A standby's store has no time barriers, so its Follower keeps the last.
func readBarrierPosition(current *instance.Instance) (position store.Position, err error) {
	var barrierTime ledger.Timestamp
	if current.Follower != nil {
		barrierTime = current.Follower.GetProgress().BarrierTime
	}
	err = current.ReadStore(func(committed *store.Store) error {
		position = committed.GetPosition()
		return nil
	})
	position.Time = max(position.Time, barrierTime)
	return position, err
}

// ReadBarrierTime commits a time barrier for a standby, and returns the store's time after it.
func (s *Service) ReadBarrierTime(ctx context.Context) (ledger.Timestamp, error) {
	select {
	case result := <-s.timeBarriers.DoChan("", func() (any, error) { return time.Now(), s.CommitTimeBarrier() }):
		current, err := s.Replicas.GetInstance()
		if err = cmp.Or(result.Err, err); err != nil {
			return 0, err
		}
		position, err := readBarrierPosition(current)
		return position.Time, err
	case <-ctx.Done():
		return 0, fmt.Errorf("%w: no time barrier has committed", cluster.ErrTimeout)
	}
}

// isFutureTime reports whether instant, which is well ahead of the leader's time, is also ahead of the true time.
// Only this node's interval shows that, because the leader's time can lag by a bound that no time barrier states.
func isFutureTime(instant time.Time, clock ledgerclock.Status, version ledger.ClusterVersion) bool {
	if clock.TimeBound == 0 {
		// A follower among peers of release 0.2.0 never has an interval, and times before cluster version 3 are trusted.
		return version < ledger.ClusterVersion3
	}
	return instant.After(clock.MajorityTime.Add(clock.TimeBound + maxStatusAge))
}

// CommitTimeBarrier raises the store's time to the present, without a record. It submits a request that
// is always refused: a refusal commits in a batch, and no leader's later batch has an earlier time.
func (s *Service) CommitTimeBarrier() error {
	ctx, cancel := context.WithTimeout(context.Background(), timeBarrierTimeout)
	defer cancel()
	if current := s.Replicas.Load(); current != nil && current.Follower != nil {
		return current.Follower.RequestTimeBarrier(ctx)
	}
	key := []byte(transaction.SystemKeyPrefix + "time-barrier")
	contradiction := []transaction.Condition{{Kind: transaction.KeyExists, Key: key}, {Kind: transaction.KeyAbsent, Key: key}}
	var results [1]transaction.Result
	s.Replicas.SubmitRequests(ctx, []transaction.Request{{Conditions: contradiction}}, results[:], false)
	if results[0].Code != transaction.ConditionFailed {
		return fmt.Errorf("%w: the time is later than its newest record, and no majority confirmed that it has passed", cluster.ErrUnavailable)
	}
	_, err := s.Replicas.WaitUntilCurrent(ctx)
	return err
}
