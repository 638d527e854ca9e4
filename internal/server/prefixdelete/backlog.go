package prefixdelete

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

// The leader scans a prefix, and deletes the due keys that no cut removes in time. There are two kinds:
//
//   - The backlog of a policy is the keys that were put before it. They are in no bucket and not in the deletion index. HasBacklog is cleared once a pass leaves none.
//   - The keys of a bucket that is overdue. It is wider than its policy allows, or the record times stand still, or the cuts are withheld.
//
// Invariant: each delete is on condition of a ledger.TimeEvidence by which the key has outlived its policy. Wall clocks decide only when to look.

const (
	pollInterval = 500 * time.Millisecond
	retryDelay   = time.Second
	// For up to startupDuration a worker polls at startupPollInterval until it knows the leader and the time, since an upgrade may replace that leader at once.
	startupDuration, startupPollInterval = 5 * time.Second, 10 * time.Millisecond
	// A pass starts at most the duration of its policy over passesPerDuration after the last one, and sooner if it then takes at most one part in passDelayFactor of the time.
	passesPerDuration = 8
	passDelayFactor   = 10
	// One step deletes the keys of between stepRequestCount and twice as many full transactions, unless few keys are due.
	stepRequestCount = 8
	// Full transactions are bulk requests, which a busy leader admits at less than its rate of puts. So a pass uses
	// small ones whenever it has deleted fewer than minDeletesPerPut keys for each that was added under the prefix.
	minDeletesPerPut = 2
	// Clients' writes queue behind the lookups of the small requests in flight. So a pass has one for each
	// shortfallPerRequest deletes that it lacks to minDeletesPerPut, which settles at the fewest that reach that rate.
	shortfallPerRequest                                  = 1024
	minConcurrentRequestCount, maxConcurrentRequestCount = 2 * stepRequestCount, 128
	// doubtCheckInterval limits the searches of the ledger for the record times of a backlog.
	doubtCheckInterval = time.Minute
)

// Position is the applied state of a Replica.
type Position struct {
	Retention   *retention.State
	LastVersion ledger.Version
	// Time is that of the last batch.
	Time  ledger.Timestamp
	Clock ledgerclock.Status
	Term  ledger.Term
	// Leader is the build of the leader of Term, or zero if that is unknown.
	Leader cluster.Build
	// MayWrite is set on the leader of a ledger that has cluster version 3, and neither a fence nor a successor.
	MayWrite bool
}

// Replica is what a BacklogWorker needs of an open replica. Each call has its own timeout.
type Replica interface {
	GetPosition() Position
	// GetEntry reads the applied state.
	GetEntry(key []byte) (transaction.Entry, error)
	// WaitUntilCurrent waits until the applied state has every committed record.
	WaitUntilCurrent(ctx context.Context) error
	// FindLastVersion returns the last record at or before limit.
	FindLastVersion(ctx context.Context, limit ledger.Timestamp) (ledger.Version, error)
	// ScanItems is linearizable, and paced.
	ScanItems(ctx context.Context, scan transaction.ScanRange) (transaction.Page, error)
	SubmitRequest(ctx context.Context, request transaction.Request) transaction.Result
}

// BacklogWorker runs on every node. While that leads, it writes the time evidence and deletes the due keys. It continues its passes when the node leads again.
type BacklogWorker struct {
	Replica Replica
	Ages    *retention.Ages
	// GetTime reads the monotonic clock of Ages.
	GetTime func() time.Time
	// CreatedAt is the time of the ledger's first record.
	CreatedAt ledger.Timestamp
	Logger    *slog.Logger

	passes     map[policyID]*pass
	inherited  inheritedTime
	leadership leadership
	evidence   storedEvidence
	jumps      ledgerclock.JumpDetector
	status     atomic.Pointer[Status]
	// hasAgesToStore is set on a leader with keys under a policy. Run closes each channel from storeRequests after its write.
	hasAgesToStore atomic.Bool
	storeRequests  chan chan struct{}
}

// policyID differs after a policy was removed and set again.
type policyID struct {
	prefix string
	since  ledger.Version
}

// pass is the current or the last scan of one prefix.
type pass struct {
	Deletion
	// policy is the one for which Through is due.
	policy               ledger.RetentionPolicy
	startedAt, steppedAt time.Time
	// firstKeptVersion is at or below the version of each key that the pass has left, or that was put after its start.
	firstKeptVersion ledger.Version
	// keptBacklogEnd is above each key of the backlog that the pass has left. endBefore, unless empty, is that of the previous pass.
	// A backlog gains no key, so a pass ends there.
	keptBacklogEnd, endBefore []byte
	// startKeyCount is the result of Policy.CountKeys at startedAt.
	startKeyCount uint64
	// isKeptKeyInDoubt is set if a kept key of the backlog was overdue by its record time at doubtCheckedAt.
	isKeptKeyInDoubt bool
	doubtCheckedAt   time.Time
}

// Run follows LoadEvidence, and returns when ctx ends.
func (w *BacklogWorker) Run(ctx context.Context) {
	startedAt := w.GetTime()
	for delay := startupPollInterval; w.waitForPoll(ctx, delay); {
		isStarting := w.GetTime().Sub(startedAt) < startupDuration && !w.Replica.GetPosition().hasLeaderAndTime()
		hasProgress, err := w.advancePasses(ctx)
		switch {
		case err != nil && ctx.Err() == nil:
			w.Logger.Warn("a step of the retention policies failed and will be retried", "error", err)
			delay = retryDelay
		case hasProgress:
			delay = 0
		case isStarting:
			delay = startupPollInterval
		default:
			delay = timing.GetTickDelay(pollInterval)
		}
	}
}

func (p Position) hasLeaderAndTime() bool {
	return p.Leader.MaxClusterVersion != 0 && !p.Clock.MajorityTime.IsZero()
}

// waitForPoll serves StoreAges during delay, and reports false once ctx has ended.
func (w *BacklogWorker) waitForPoll(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	case done := <-w.storeRequests:
		if err := w.writeFinalEvidence(ctx); err != nil && ctx.Err() == nil {
			w.Logger.Warn("could not write the time evidence before stopping, so keys under a retention policy may expire late", "error", err)
		}
		close(done)
		// A later poll would write after the final checkpoint.
		timing.SleepContext(ctx, pollInterval)
	}
	return ctx.Err() == nil
}

// advancePasses takes one step for each policy, so that a large backlog delays no other.
func (w *BacklogWorker) advancePasses(ctx context.Context) (hasProgress bool, err error) {
	defer w.publishStatus()
	position := w.Replica.GetPosition()
	policies := position.Retention.GetPolicies()
	maps.DeleteFunc(w.passes, func(id policyID, _ *pass) bool {
		return !slices.ContainsFunc(policies, func(policy retention.Policy) bool { return id == policyID{policy.Prefix, policy.Since} })
	})
	w.hasAgesToStore.Store(position.MayWrite && slices.ContainsFunc(policies, func(policy retention.Policy) bool { return policy.HasBacklog || policy.CountKeys() > 0 }))
	if err := w.readEvidence(position); err != nil || !position.MayWrite {
		w.observeLeader(position)
		// The monotonic clock of a follower can stop unnoticed, which would look like a jump.
		w.jumps = ledgerclock.JumpDetector{}
		return false, err
	}
	if err := w.writeDueEvidence(ctx, position); err != nil {
		return false, fmt.Errorf("write the time evidence: %w", err)
	}
	for index := range policies {
		isActive, stepErr := w.advancePass(ctx, position, index)
		if hasProgress = hasProgress || isActive; stepErr != nil {
			err = errors.Join(err, fmt.Errorf("prefix %q: %w", policies[index].Prefix, stepErr))
		}
	}
	return hasProgress, err
}

func (w *BacklogWorker) advancePass(ctx context.Context, position Position, policyIndex int) (isActive bool, _ error) {
	policy := &position.Retention.Policies[policyIndex]
	// A change of the policies refuses the transactions that were planned before it.
	unchanged := transaction.Condition{Kind: transaction.IDEquals, Key: []byte(ledger.RetentionKey), ID: position.Retention.PoliciesID}
	id := policyID{policy.Prefix, policy.Since}
	switch current := w.passes[id]; {
	case current == nil || current.policy != policy.RetentionPolicy:
		delete(w.passes, id)
		return w.startDuePass(ctx, position, policy, nil)
	case !current.IsComplete:
		current.Conditions = []transaction.Condition{unchanged, w.evidence.getCondition()}
		if policy.HasBacklog {
			// Keys become due during a long pass.
			current.Through = min(w.Ages.FindLastVersion(w.GetTime(), policy.GetDuration()), policy.Since)
		}
		current.Through = min(current.Through, w.evidence.FindLastVersion(policy.GetDuration()))
		return true, w.deleteNextKeys(ctx, current, policy)
	case policy.HasBacklog && current.firstKeptVersion > policy.Since:
		settings := position.Retention.GetSettings()
		settings.Policies[policyIndex].HasBacklog = false
		_, err := w.submitRequest(ctx, transaction.Request{Conditions: []transaction.Condition{unchanged}, Writes: []transaction.Write{{Key: []byte(ledger.RetentionKey), Value: settings.Encode()}}})
		return false, err
	default:
		w.checkKeptKeys(ctx, position, policy, current)
		return w.startDuePass(ctx, position, policy, current)
	}
}

// getCutDelay returns how long after its duration a key is left to the cuts. They can be a bucket late, and be withheld for most of another.
func getCutDelay(policy *retention.Policy) time.Duration {
	return 2*policy.GetBucketSpan() + time.Second
}

// startDuePass takes the last complete pass under the same policy, or nil.
func (w *BacklogWorker) startDuePass(ctx context.Context, position Position, policy *retention.Policy, previous *pass) (isStarted bool, _ error) {
	now, clockTime := w.GetTime(), getClockTime(position.Clock, position.Time)
	through := min(w.Ages.FindLastVersion(now, policy.GetDuration()), policy.Since)
	if !policy.HasBacklog {
		if through = w.Ages.FindLastVersion(now, policy.GetDuration()+getCutDelay(policy)); !w.mayHaveOverdueKeys(policy, through, clockTime) {
			return false, nil
		}
	}
	if previous != nil {
		delay := min(policy.GetDuration()/passesPerDuration, max(policy.GetBucketSpan(), passDelayFactor*previous.steppedAt.Sub(previous.startedAt)))
		if isLastPass := policy.HasBacklog && through == policy.Since; through < previous.firstKeptVersion || now.Sub(previous.startedAt) < delay && !isLastPass {
			return false, nil
		}
	}
	if err := w.writeEvidence(ctx, position, w.evidence.UncertainPeriods); err != nil {
		return false, fmt.Errorf("write the time evidence: %w", err)
	}
	// A cut that only a slow leader had delayed precedes that write.
	position = w.Replica.GetPosition()
	if !policy.HasBacklog && !slices.ContainsFunc(position.Retention.GetPolicies(), func(applied retention.Policy) bool {
		return applied.RetentionPolicy == policy.RetentionPolicy && w.mayHaveOverdueKeys(&applied, through, clockTime)
	}) {
		return false, nil
	}
	if w.passes == nil {
		w.passes = map[policyID]*pass{}
	}
	started := &pass{
		Deletion: Deletion{Prefix: []byte(policy.Prefix), Through: through}, policy: policy.RetentionPolicy,
		startedAt: now, firstKeptVersion: position.LastVersion + 1, startKeyCount: policy.CountKeys(),
	}
	if w.passes[policyID{policy.Prefix, policy.Since}] = started; policy.HasBacklog && previous != nil {
		started.endBefore = previous.keptBacklogEnd
	}
	return true, nil
}

// mayHaveOverdueKeys takes the last version that is overdue by its age. A bucket states no version of its first put, so that put's record time stands in, unless it is uncertain.
func (w *BacklogWorker) mayHaveOverdueKeys(policy *retention.Policy, through ledger.Version, clockTime ledger.Timestamp) bool {
	oldest, found := policy.FindOldestKeys()
	if !found || through <= policy.Since {
		return false
	}
	return oldest.LastVersion <= through || clockTime.Subtract(oldest.FirstTime) >= policy.GetDuration()+getCutDelay(policy) ||
		slices.ContainsFunc(w.evidence.UncertainPeriods, func(period ledger.UncertainPeriod) bool { return period.Overlaps(oldest.FirstTime, oldest.LatestTime) })
}

// deleteNextKeys commits several transactions at once, since one at a time would delete fewer keys than a busy cluster adds.
func (w *BacklogWorker) deleteNextKeys(ctx context.Context, current *pass, policy *retention.Policy) error {
	defer func() { current.steppedAt = w.GetTime() }()
	due, err := w.listDueKeys(ctx, current, policy.Since)
	if err != nil {
		return err
	}
	shortfall := minDeletesPerPut*(int(policy.CountKeys())-int(current.startKeyCount)) - current.DeletedCount
	pages := splitPage(due, current.GetScan().Limit, shortfall > 0)
	requests, areCommitted := make([]transaction.Request, len(pages)), make([]bool, len(pages))
	var submissions errgroup.Group
	submissions.SetLimit(min(max(shortfall/shortfallPerRequest, minConcurrentRequestCount), maxConcurrentRequestCount))
	for index, page := range pages {
		if requests[index], areCommitted[index] = current.BuildRequest(page), true; len(requests[index].Writes) > 0 {
			submissions.Go(func() (err error) {
				areCommitted[index], err = w.submitRequest(ctx, requests[index])
				return err
			})
		}
	}
	err = submissions.Wait()
	// The next scan starts at the first transaction that has failed.
	for index, hasFailed := 0, false; index < len(pages); index++ {
		if hasFailed = hasFailed || !areCommitted[index]; !hasFailed {
			current.CompletePage(pages[index], &requests[index])
		} else if areCommitted[index] {
			current.DeletedCount += len(requests[index].Writes)
		}
	}
	if current.IsComplete && current.DeletedCount > 0 && policy.HasBacklog {
		w.Logger.Info("deleted keys that precede a retention policy", "prefix", current.policy.Prefix, "key_count", current.DeletedCount, "has_more", current.firstKeptVersion <= policy.Since)
	}
	return err
}

// splitPage returns at least one page, and each for one transaction.
func splitPage(whole transaction.Page, maxKeyCount int, needsSmallRequests bool) (pages []transaction.Page) {
	// The allowance covers the IDs in the conditions, and the conditions on the policies and the evidence.
	const allowanceCost = 6 * transaction.OperationCost
	first, cost := 0, allowanceCost
	for index, item := range whole.Items {
		keyCost := 2 * (transaction.OperationCost + transaction.Cost(len(item.Key)))
		if cost += keyCost; index-first == maxKeyCount || needsSmallRequests && cost.IsBulk() {
			pages, first, cost = append(pages, transaction.Page{Items: whole.Items[first:index], HasMore: true}), index, allowanceCost+keyCost
		}
	}
	return append(pages, transaction.Page{Items: whole.Items[first:], HasMore: whole.HasMore})
}

// listDueKeys omits the keys that are not due, but for the last of each scan.
func (w *BacklogWorker) listDueKeys(ctx context.Context, current *pass, lastBacklogVersion ledger.Version) (transaction.Page, error) {
	scan := current.GetScan()
	scan.EndBefore = current.endBefore
	scan.Limit, scan.MaxBytes = stepRequestCount*scan.Limit, stepRequestCount*scan.MaxBytes
	var items []transaction.Item
	hasMore := true
	for scanCount := 0; hasMore && len(items) < scan.Limit && scanCount < passesPerDuration; scanCount++ {
		page, err := w.Replica.ScanItems(ctx, scan)
		if err != nil {
			return page, err
		}
		for index, item := range page.Items {
			if item.ID.Version > current.Through {
				current.firstKeptVersion = min(current.firstKeptVersion, item.ID.Version)
				// A step that follows a failed one passes keys again.
				if item.ID.Version <= lastBacklogVersion && bytes.Compare(item.Key, current.keptBacklogEnd) >= 0 {
					current.keptBacklogEnd = append(append(current.keptBacklogEnd[:0], item.Key...), 0)
				}
			}
			if item.ID.Version <= current.Through || index == len(page.Items)-1 {
				// The copy releases the page's values.
				scan.StartAfter = bytes.Clone(item.Key)
				items = append(items, transaction.Item{Key: scan.StartAfter, ID: item.ID})
			}
		}
		hasMore = page.HasMore
	}
	return transaction.Page{Items: items, HasMore: hasMore}, nil
}

// submitRequest returns no error for a failed condition.
func (w *BacklogWorker) submitRequest(ctx context.Context, request transaction.Request) (isCommitted bool, _ error) {
	request.Principal = []byte(ledger.RetentionPrincipal)
	result := w.Replica.SubmitRequest(ctx, request)
	if failure, _ := transaction.SplitConditionIndex(result.ConditionIndex); result.Code != transaction.Committed && (result.Code != transaction.ConditionFailed || failure != 0) {
		return false, fmt.Errorf("a transaction with %d writes has result_code=%d write_failure=%d", len(request.Writes), result.Code, failure)
	}
	return result.Code == transaction.Committed, nil
}
