package prefixdelete

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// The backlog of a retention policy is the keys that were put before it. They are in no bucket and not in the deletion index,
// so no cut can remove them. The leader scans the prefix a few times, deletes the keys that are due, and clears HasBacklog once a pass leaves none.

const (
	pollInterval = 500 * time.Millisecond
	retryDelay   = time.Second
	// A key of the backlog is deleted at most the duration of its policy over passesPerDuration late, plus the time of one pass.
	passesPerDuration = 8
	// One step deletes the keys of between stepRequestCount and twice as many full transactions, unless few keys are due.
	stepRequestCount = 8
	// Full transactions are bulk requests, which a busy leader admits at less than its rate of puts. So a pass uses
	// small ones whenever it has deleted fewer than minDeletesPerPut keys for each that was added under the prefix.
	minDeletesPerPut          = 2
	maxConcurrentRequestCount = 128
)

// Replica is what a BacklogWorker needs of an open replica. Each call has its own timeout.
type Replica interface {
	IsLeader() bool
	// GetRetention returns the applied state, and the time of the last applied batch.
	GetRetention() (*retention.State, ledger.Timestamp)
	// AdvanceTime makes the time of the last applied batch the present one.
	AdvanceTime() error
	// FindLastVersion returns the last record at or before limit.
	FindLastVersion(ctx context.Context, limit ledger.Timestamp) (ledger.Version, error)
	// ScanItems is linearizable, and paced.
	ScanItems(ctx context.Context, scan transaction.ScanRange) (transaction.Page, error)
	SubmitRequest(ctx context.Context, request transaction.Request) transaction.Result
}

// BacklogWorker deletes the backlogs while its node leads. It continues its passes when the node leads again.
type BacklogWorker struct {
	Replica Replica
	Logger  *slog.Logger
	passes  map[policyID]*pass
}

// policyID differs after a policy was removed and set again.
type policyID struct {
	prefix string
	since  ledger.Version
}

// pass is the current or the last scan of one backlog.
type pass struct {
	Deletion
	// policy is the one for which Through was due at startTime.
	policy    ledger.RetentionPolicy
	startTime ledger.Timestamp
	// hasKeptKey is set if a key of the backlog was not yet due.
	hasKeptKey bool
	// startKeyCount is the result of Policy.CountKeys at startTime.
	startKeyCount uint64
}

// Run returns when ctx ends.
func (w *BacklogWorker) Run(ctx context.Context) {
	for delay := pollInterval; timing.SleepContext(ctx, delay); {
		hasProgress, err := w.advancePasses(ctx)
		switch {
		case err != nil && ctx.Err() == nil:
			w.Logger.Warn("the deletion of the keys that precede a retention policy failed and will be retried", "error", err)
			delay = retryDelay
		case hasProgress:
			delay = 0
		default:
			delay = timing.GetTickDelay(pollInterval)
		}
	}
}

// advancePasses takes one step for each policy, so that a large backlog delays no other.
func (w *BacklogWorker) advancePasses(ctx context.Context) (hasProgress bool, err error) {
	state, _ := w.Replica.GetRetention()
	policies := state.GetPolicies()
	maps.DeleteFunc(w.passes, func(id policyID, _ *pass) bool {
		return !slices.ContainsFunc(policies, func(policy retention.Policy) bool {
			return policy.HasBacklog && id == policyID{policy.Prefix, policy.Since}
		})
	})
	for index := range policies {
		if policies[index].HasBacklog && w.Replica.IsLeader() {
			isActive, stepErr := w.advancePass(ctx, state, index)
			if hasProgress = hasProgress || isActive; stepErr != nil {
				err = errors.Join(err, fmt.Errorf("prefix %q: %w", policies[index].Prefix, stepErr))
			}
		}
	}
	return hasProgress, err
}

func (w *BacklogWorker) advancePass(ctx context.Context, state *retention.State, policyIndex int) (isActive bool, _ error) {
	policy := &state.Policies[policyIndex]
	// A change of the policies refuses the transactions that were planned before it.
	unchanged := []transaction.Condition{{Kind: transaction.IDEquals, Key: []byte(ledger.RetentionKey), ID: state.PoliciesID}}
	switch current := w.passes[policyID{policy.Prefix, policy.Since}]; {
	case current == nil || current.policy != policy.RetentionPolicy:
		return true, w.startPass(ctx, policy)
	case !current.IsComplete:
		current.Conditions = unchanged
		return true, w.deleteNextKeys(ctx, current, policy)
	case !current.hasKeptKey:
		settings := state.GetSettings()
		settings.Policies[policyIndex].HasBacklog = false
		_, err := w.submitRequest(ctx, transaction.Request{Conditions: unchanged, Writes: []transaction.Write{{Key: []byte(ledger.RetentionKey), Value: settings.Encode()}}})
		return false, err
	// The local clock decides only when to look at the ledger's time.
	case time.Since(current.startTime.GetTime()) >= policy.GetDuration()/passesPerDuration || time.Since(policy.SinceTime.GetTime()) >= policy.GetDuration():
		return false, w.startPass(ctx, policy)
	}
	return false, nil
}

func (w *BacklogWorker) startPass(ctx context.Context, policy *retention.Policy) error {
	if err := w.Replica.AdvanceTime(); err != nil {
		return err
	}
	_, now := w.Replica.GetRetention()
	id, through := policyID{policy.Prefix, policy.Since}, policy.Since
	if now.Subtract(policy.SinceTime) < policy.GetDuration() {
		if previous := w.passes[id]; previous != nil && previous.policy == policy.RetentionPolicy && now.Subtract(previous.startTime) < policy.GetDuration()/passesPerDuration {
			return nil
		}
		// Without the record of that time, the keys wait for a later pass.
		version, err := w.Replica.FindLastVersion(ctx, max(now-ledger.Timestamp(policy.GetDuration().Microseconds()), 0))
		if err != nil && !errors.Is(err, cluster.ErrHistoryUnavailable) && !errors.Is(err, ledger.ErrTimeUncertain) {
			return err
		} else if through = min(version, policy.Since); err != nil {
			through = 0
		}
	}
	if w.passes == nil {
		w.passes = map[policyID]*pass{}
	}
	w.passes[id] = &pass{Deletion: Deletion{Prefix: []byte(policy.Prefix), Through: through}, policy: policy.RetentionPolicy, startTime: now, startKeyCount: policy.CountKeys()}
	return nil
}

// deleteNextKeys commits several transactions at once, since one at a time would delete fewer keys than a busy cluster adds.
func (w *BacklogWorker) deleteNextKeys(ctx context.Context, current *pass, policy *retention.Policy) error {
	due, err := w.listDueKeys(ctx, current, policy.Since)
	if err != nil {
		return err
	}
	pages := splitPage(due, current.GetScan().Limit, current.startKeyCount+uint64(current.DeletedCount)/minDeletesPerPut < policy.CountKeys())
	requests, areCommitted := make([]transaction.Request, len(pages)), make([]bool, len(pages))
	var submissions errgroup.Group
	submissions.SetLimit(maxConcurrentRequestCount)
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
	if current.IsComplete && current.DeletedCount > 0 {
		w.Logger.Info("deleted keys that precede a retention policy", "prefix", current.policy.Prefix, "key_count", current.DeletedCount, "has_more", current.hasKeptKey)
	}
	return err
}

// splitPage returns at least one page, and each for one transaction.
func splitPage(whole transaction.Page, maxKeyCount int, needsSmallRequests bool) (pages []transaction.Page) {
	// The allowance covers the IDs in the conditions, and the condition on the policies.
	const allowanceCost = 4 * transaction.OperationCost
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
func (w *BacklogWorker) listDueKeys(ctx context.Context, current *pass, since ledger.Version) (transaction.Page, error) {
	scan := current.GetScan()
	scan.Limit, scan.MaxBytes = stepRequestCount*scan.Limit, stepRequestCount*scan.MaxBytes
	var items []transaction.Item
	hasMore := true
	for scanCount := 0; hasMore && len(items) < scan.Limit && scanCount < passesPerDuration; scanCount++ {
		page, err := w.Replica.ScanItems(ctx, scan)
		if err != nil {
			return page, err
		}
		for index, item := range page.Items {
			current.hasKeptKey = current.hasKeptKey || current.Through < item.ID.Version && item.ID.Version <= since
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
