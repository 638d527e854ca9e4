package client

import (
	"context"
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
)

const (
	minConflictBackoff = 2 * time.Millisecond
	maxConflictBackoff = 100 * time.Millisecond
)

// Update is an atomic read-modify-write. It reads keys at one version, passes
// those that exist to modify, and commits the returned writes on condition that
// none of keys has changed. After a conflict it starts again, so modify may run
// several times. An error from modify is returned as is. If modify returns no
// writes, nothing is committed and the Result is zero. After OutcomeUnknown, commit
// Error.Transaction to learn the outcome; another Update could apply the change twice.
func (c *Client) Update(ctx context.Context, keys []string, modify func(items map[string]Item) ([]Write, error)) (Result, error) {
	ctx, cancel := context.WithDeadline(ctx, c.getDeadline(ctx))
	defer cancel()
	for conflictCount := 0; ; conflictCount++ {
		page, failure := c.readKeys(ctx, keys, "", classLinearizableRead, nil)
		if failure != nil {
			return Result{}, failure.attributeToWrite(RequestID{}, false)
		}
		items := make(map[string]Item, len(page.Items))
		for _, item := range page.Items {
			items[item.Key] = item
		}
		conditions := make([]Condition, len(keys))
		for index, key := range keys {
			conditions[index] = RequireAbsent(key)
			if item, exists := items[key]; exists {
				conditions[index] = RequireTransactionID(key, item.TransactionID)
			}
		}
		writes, err := modify(items)
		if err != nil || len(writes) == 0 {
			return Result{}, err
		}
		result, err := c.Commit(ctx, Transaction{Conditions: conditions, Writes: writes})
		if !errors.Is(err, ErrConditionFailed) {
			return result, err
		}
		if !timing.SleepContext(ctx, computeBackoff(minConflictBackoff, maxConflictBackoff, conflictCount)) {
			conflict := newError(ErrConditionFailed, "%d consecutive conflicts", conflictCount+1)
			return Result{}, newContextError(ctx.Err(), conflict).attributeToWrite(RequestID{}, false)
		}
	}
}
