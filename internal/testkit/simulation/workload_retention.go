package simulation

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/simulation/checker"
	"hubbard.example/ledgerkv/ledger"
)

const (
	expiringPrefix = checker.CounterPrefix + "r/"
	// The puts visit the slots in a circle, so that a key is written again at about the time at which it expires.
	expiringSlotCount    = 14
	expiringSlotDuration = 100 * time.Millisecond
	maxPolicyInterval    = 200 * time.Millisecond
	// retentionPhaseDuration lets several generations of keys expire during the faults.
	retentionPhaseDuration = 5 * time.Second
	// deferredHashValueBytes makes the leader hash a value in the background.
	deferredHashValueBytes = 64 << 10
)

// RunRetentionSeed is RunExpirySeed with keys that expire, and an operator who sets, changes and removes their policy.
func RunRetentionSeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return runSeed(seed, trace, operatorTasks{expiresRows: seed%4 != 0, expiresKeys: true})
}

// PutRetention replaces all retention policies.
func PutRetention(policies ...ledger.RetentionPolicy) RequestPart {
	return Put(ledger.RetentionKey, string(ledger.RetentionSettings{Policies: policies}.Encode()))
}

// drawExpiringKey selects one of the slotCount slots whose turn is next.
func (w *workload) drawExpiringKey(slotCount int) string {
	slot := int(w.cluster.GetTime().Sub(startTime)/expiringSlotDuration) + w.cluster.random.IntN(slotCount)
	return fmt.Sprintf("%s%02d/%d", expiringPrefix, slot%expiringSlotCount, w.cluster.random.IntN(2))
}

func (w *workload) drawExpiringRequest(clientID string, number uint64, value string) transaction.Request {
	random := w.cluster.random
	// This put makes the request's record unique.
	parts := []RequestPart{Put(fmt.Sprintf("log/%d", w.valueCount%4), value)}
	switch key := w.drawExpiringKey(4); random.IntN(4) {
	case 0:
		parts = append(parts, drawElement(random, IfPrefixAbsent, IfPrefixExists)(key[:len(key)-1]))
	case 1, 2:
		parts = append(parts, w.drawCondition(key))
	}
	switch key := w.drawExpiringKey(2); random.IntN(12) {
	case 0:
		parts = append(parts, Delete(key))
	case 1:
		parts = append(parts, Create(key, value))
	case 2, 3:
		parts = append(parts, Add(key+"/sum", transaction.Addition{Delta: 1, Min: 0, Max: 2}))
	case 4, 5, 6:
		if random.IntN(40) == 0 {
			value += strings.Repeat(".", deferredHashValueBytes)
		}
		parts, w.submittedValues[key] = append(parts, Put(key, value)), value
	}
	return NewRequest(clientID, number, parts...)
}

// schedulePolicyChange also plays the part of the worker that deletes a backlog.
func (w *workload) schedulePolicyChange() {
	w.scheduleAction(maxPolicyInterval, func() {
		defer w.schedulePolicyChange()
		model := w.cluster.Checker
		settings, since := model.GetRetention(expiringPrefix)
		policy := settings.GetPolicy(expiringPrefix)
		w.valueCount++
		parts := []RequestPart{Put("log/policy", fmt.Sprint(w.valueCount)), IfAbsent(ledger.RetentionKey)}
		if stored := model.GetEntry([]byte(ledger.RetentionKey)); stored.HasValue() {
			parts[1] = IfID(ledger.RetentionKey, stored.ID)
		}
		backlog := slices.DeleteFunc(w.cluster.listExpiringItems(), func(item transaction.Item) bool { return item.ID.Version > since })
		switch draw := w.cluster.random.IntN(50); {
		case policy.Seconds == 0:
			parts = append(parts, PutRetention(ledger.RetentionPolicy{Prefix: expiringPrefix, Seconds: 1, HasBacklog: true}))
		case len(backlog) > 0:
			for _, item := range backlog {
				parts = append(parts, Delete(string(item.Key)))
			}
		case draw == 0:
			parts = append(parts, PutRetention())
		case policy.HasBacklog || policy.Seconds > 1 || draw < 4:
			parts = append(parts, PutRetention(ledger.RetentionPolicy{Prefix: expiringPrefix, Seconds: drawElement[int64](w.cluster.random, 1, 1, 2)}))
		default:
			return
		}
		w.submitGroup([]transaction.Request{NewRequest("", 0, parts...)}, false, maxAttemptCount)
	})
}

func (c *Cluster) listExpiringItems() []transaction.Item {
	return c.Checker.ScanItems(transaction.ScanRange{Prefix: []byte(expiringPrefix), Limit: math.MaxInt}, c.Checker.GetLastID().Version).Items
}

// checkKeysExpire follows CheckInvariants. Without a further request, every key under a policy must expire.
func (c *Cluster) checkKeysExpire() {
	if settings, _ := c.Checker.GetRetention(expiringPrefix); len(settings.Policies) == 0 || settings.Policies[0].HasBacklog {
		return
	}
	// A record time from a clock that was ahead delays every cut until the clocks have passed it.
	if c.maxWallClockOffset > 0 || c.Coverage["wall clock jump"] > 0 {
		offset := c.maxWallClockOffset + time.Hour
		for _, node := range c.Nodes {
			node.ShiftWallClock(offset - node.wallClockOffset)
		}
	}
	c.RunUntil("every key under the retention policy has expired", func() bool { return len(c.listExpiringItems()) == 0 })
}
