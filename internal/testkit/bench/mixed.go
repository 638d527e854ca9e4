package bench

import "context"

// The keys of WorkloadMixed. Counters and accounts are few, so that they are contended.
const (
	counterCount      = 16
	accountCount      = 256
	holdCount         = 1024
	manifestCount     = 256
	manifestBytes     = 16 << 10
	scanLimit         = 20
	maxTransferAmount = 100
)

// newMixedWorkload returns a mix of reads and writes. A write that follows a
// read waits from the operation's scheduled time, so its latency includes the read.
func newMixedWorkload(keys *keyspace, chooseContainer keyChooser) statelessWorkload {
	operations := []struct {
		percent int
		plan    statelessWorkload
	}{
		{25, newGetWorkload(chooseContainer)},
		{15, func(ctx context.Context, t *terminal, next *request) error {
			_, err := t.getKey(ctx, keys.counters.drawKey(t.random), readSession, next.scheduledTime)
			return err
		}},
		{1, newScanWorkload(keys.accounts)},
		{1, newScanWorkload(keys.holds)},
		{28, newPutWorkload(chooseContainer)},
		{2, newPutWorkload(keys.manifests.drawKey)},
		{10, planIncrement},
		{10, planTransfer},
		{8, planHoldToggle},
	}
	var byPercentile []statelessWorkload
	for _, operation := range operations {
		for range operation.percent {
			byPercentile = append(byPercentile, operation.plan)
		}
	}
	return func(ctx context.Context, t *terminal, next *request) error {
		return byPercentile[t.random.IntN(len(byPercentile))](ctx, t, next)
	}
}

func newScanWorkload(class *keyClass) statelessWorkload {
	return func(ctx context.Context, t *terminal, next *request) error {
		return t.scanClass(ctx, class, class.drawKey(t.random), next.scheduledTime)
	}
}

// planIncrement is a compare-and-set. A refusal is counted, not retried.
func planIncrement(ctx context.Context, t *terminal, next *request) error {
	key := next.keys.counters.drawKey(t.random)
	counter, err := t.getKey(ctx, key, readLinearizable, next.scheduledTime)
	next.addConditionalWrite(key, counter, counter.amount+1)
	return err
}

// planTransfer moves an amount between two accounts, on condition of both balances.
func planTransfer(ctx context.Context, t *terminal, next *request) error {
	accounts := next.keys.accounts
	source := accounts.drawKey(t.random)
	target := accounts.first + (source-accounts.first+1+keyIndex(t.random.IntN(accountCount-1)))%accountCount
	amount := 1 + t.random.Int32N(maxTransferAmount)
	for _, key := range []keyIndex{source, target} {
		balance, err := t.getKey(ctx, key, readLinearizable, next.scheduledTime)
		if err != nil {
			return err
		}
		amount = -amount
		next.addConditionalWrite(key, balance, balance.amount+amount)
	}
	return nil
}

// planHoldToggle deletes a hold that exists and creates one that does not.
func planHoldToggle(ctx context.Context, t *terminal, next *request) error {
	key := next.keys.holds.drawKey(t.random)
	hold, err := t.getKey(ctx, key, readSession, next.scheduledTime)
	if hold.writer == 0 {
		next.addConditionalWrite(key, hold, 0)
	} else {
		next.addConditionalWrite(key, hold, deletedAmount)
	}
	return err
}
