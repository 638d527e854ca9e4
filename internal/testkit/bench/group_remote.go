package bench

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"
)

// TimelineStep is the length of one element of MemberResult.Timeline.
const TimelineStep = 5 * time.Second

// MemberResult holds the figures of one member that passed the checks of its answers and its final state.
type MemberResult struct {
	Name   string      `json:"name"`
	Rate   int         `json:"rate"`
	Writes *Statistics `json:"writes"`
	// Timeline is the p99 of each TimelineStep of the window.
	Timeline         []Milliseconds `json:"timeline_p99_ms"`
	LongestCommitGap Milliseconds   `json:"longest_commit_gap_ms"`
	// ElectionCount includes the warm-up, and leadership transfers.
	ElectionCount uint64      `json:"elections"`
	SchedulingLag Percentiles `json:"scheduling_lag"`
	// Acknowledged is what SumLedgerTransactions must find under RunID in each replica's ledger.
	RunID        string         `json:"run_id"`
	Acknowledged TransactionSum `json:"acknowledged"`
}

// MeasureEach runs the members from startTime on, checks their answers, and reports each
// separately. It uses only their drivers, so the clusters may run on other hosts.
func (g Group) MeasureEach(ctx context.Context, startTime time.Time) ([]MemberResult, error) {
	err := g.RunEach(ctx, runtime.NumCPU(), func(ctx context.Context, member *GroupMember) error { return member.load.connectLoadTerminals(ctx) })
	if err != nil {
		return nil, err
	}
	// A late generator shortens its warm-up, so that all generators measure the same window.
	delay := max(time.Since(startTime), 0)
	if warmup := g[0].Options.Warmup; delay > warmup {
		return nil, fmt.Errorf("the terminals connected %s after the start time, expected at most the warm-up of %s", delay.Round(time.Millisecond), warmup)
	}
	defer raiseTimerResolution()()
	phases := make([]*phase, len(g))
	for index, member := range g {
		phases[index] = newPhase(member.Options.Warmup-delay, member.Options.Duration)
		phases[index].startTime = startTime.Add(delay)
	}
	sleepUntil(ctx, startTime)
	err = g.RunEach(ctx, len(g), func(ctx context.Context, member *GroupMember) error {
		return member.runPhase(ctx, phases[slices.Index(g, member)])
	})
	if err != nil {
		return nil, err
	}
	// The checks are heavy reads, which must not delay the last answers to other generators.
	sleepUntil(ctx, time.Now().Add(time.Second))
	results := make([]MemberResult, len(g))
	return results, g.RunEach(ctx, runtime.NumCPU(), func(ctx context.Context, member *GroupMember) (err error) {
		index := slices.Index(g, member)
		results[index], err = member.checkAndSummarize(ctx, phases[index])
		return err
	})
}

func (m *GroupMember) checkAndSummarize(ctx context.Context, measured *phase) (MemberResult, error) {
	if err := m.CheckAnswers(ctx); err != nil {
		return MemberResult{}, err
	}
	result := MemberResult{
		Name: m.Name, Rate: m.Options.Rate, Writes: measured.writes.GetStatistics(),
		LongestCommitGap: toMilliseconds(measured.writes.GetLongestGap()), SchedulingLag: measured.schedulingLag.getPercentiles(),
		RunID: m.load.history.clientIDPrefix, Acknowledged: sumAcknowledgedTransactions(m.load.history),
	}
	if result.Writes == nil {
		return result, fmt.Errorf("no request was scheduled in %s at a rate of %d", m.Options.Duration, m.Options.Rate)
	}
	result.Writes.Intervals = nil
	_, result.ElectionCount = m.load.countTerms()
	for start := time.Duration(0); start < m.Options.Duration; start += TimelineStep {
		result.Timeline = append(result.Timeline, measured.writes.getLatencyBetween(start, start+TimelineStep-1).P99)
	}
	return result, nil
}
