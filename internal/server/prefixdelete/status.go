package prefixdelete

import (
	"context"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/ledger"
)

// Status describes the retention policies at the last poll of a BacklogWorker.
type Status struct {
	// Lag is for how long the removal of some keys has been due, by their record times or by their ages.
	Lag time.Duration
	// Alarms names each policy that keeps keys because their age is in doubt. Only the leader has any, since its ages decide.
	Alarms []string
	// HasEvidenceKey is set if the store has ledger.TimeEvidenceKey.
	HasEvidenceKey bool
}

// GetStatus may be called by any goroutine after LoadEvidence.
func (w *BacklogWorker) GetStatus() Status {
	return *w.status.Load()
}

func (w *BacklogWorker) publishStatus() {
	position, now := w.Replica.GetPosition(), w.GetTime()
	clockTime := getClockTime(position.Clock, position.Time)
	status := Status{Lag: position.Retention.GetLag(clockTime), HasEvidenceKey: !w.evidence.id.IsZero()}
	for _, policy := range position.Retention.GetPolicies() {
		oldest, found := policy.FindOldestKeys()
		if !found {
			continue
		}
		age, recordAge := w.Ages.GetAge(now, oldest.LastVersion), clockTime.Subtract(oldest.LatestTime)
		status.Lag = max(status.Lag, age-policy.GetDuration())
		current := w.passes[policyID{policy.Prefix, policy.Since}]
		if !position.MayWrite || current != nil && current.policy != policy.RetentionPolicy {
			continue
		}
		if current != nil && !current.IsComplete && !policy.HasBacklog {
			status.Lag = max(status.Lag, now.Sub(current.startedAt))
		}
		if age < policy.GetDuration() && recordAge >= policy.GetDuration() && recordAge-age > getCutDelay(&policy) || current != nil && current.isKeptKeyInDoubt {
			status.Alarms = append(status.Alarms, fmt.Sprintf("keys under %q are due by their record times, but the nodes have not measured %v since their puts, "+
				"because the clocks have jumped or no node was running; the keys stay until that time has passed", policy.Prefix, policy.GetDuration()))
		}
	}
	w.status.Store(&status)
}

// checkKeptKeys looks up the record times of a backlog, which no bucket states. After a failed search the last result stands.
func (w *BacklogWorker) checkKeptKeys(ctx context.Context, position Position, policy *retention.Policy, completed *pass) {
	now := w.GetTime()
	if !policy.HasBacklog || now.Sub(completed.doubtCheckedAt) < doubtCheckInterval {
		return
	}
	completed.doubtCheckedAt = now
	overdueAge := policy.GetDuration() + policy.GetDuration()/passesPerDuration + time.Second
	if limit := getClockTime(position.Clock, position.Time) - ledger.Timestamp(overdueAge.Microseconds()); limit > w.CreatedAt {
		if version, err := w.Replica.FindLastVersion(ctx, limit); err == nil {
			completed.isKeptKeyInDoubt = version >= completed.firstKeptVersion && w.Ages.GetAge(now, completed.firstKeptVersion) < policy.GetDuration()
		}
	}
}
