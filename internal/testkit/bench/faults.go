package bench

import (
	"context"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// Fault chooses the next fault, such as by finding the leader, without
// injecting it. ctx ends with the measured window.
type Fault func(ctx context.Context, controls Controls) (Injection, error)

// Controls give a Fault access to the generator.
type Controls struct {
	// ReconnectHalf makes every second terminal replace its connection.
	ReconnectHalf func()
	// GetCommittedVersion returns the highest version that a terminal has seen.
	GetCommittedVersion func() ledger.Version
}

// Injection is one fault and its repair.
type Injection struct {
	Description string
	Inject      func() error
	// Undo may be nil.
	Undo func() error
	// WaitForRecovery, unless nil, follows Undo. It returns nil if the window ends first.
	WaitForRecovery func() *Recovery
}

// FaultRecord is one injected fault. Times are relative to the start of the measured window.
type FaultRecord struct {
	Description  string  `json:"description"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	// CommitGap is the longest gap between this fault and the next.
	CommitGap Milliseconds `json:"commit_gap_ms"`
	// Recovery is nil unless the fault restarted a node, and the node was current within the window.
	Recovery *Recovery `json:"recovery,omitempty"`
}

const (
	maxFaultDuration = time.Second
	minFaultInterval = 100 * time.Millisecond
)

// injectFaults injects a fault a third into each interval, and undoes it a
// third of an interval, or maxFaultDuration, later.
func injectFaults(ctx context.Context, target Target, load *generator, windowStart, windowEnd time.Time) ([]FaultRecord, error) {
	if err := CheckRange("fault-interval", target.FaultInterval, minFaultInterval, maxDuration); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, windowEnd)
	defer cancel()
	var records []FaultRecord
	faultDuration := min(target.FaultInterval/3, maxFaultDuration)
	for due := windowStart.Add(target.FaultInterval / 3); sleepUntil(ctx, due); due = due.Add(target.FaultInterval) {
		injection, err := target.Fault(ctx, Controls{ReconnectHalf: load.reconnectHalf, GetCommittedVersion: load.getCommittedVersion})
		if ctx.Err() != nil {
			break
		} else if err != nil {
			return nil, fmt.Errorf("choose a fault: %w", err)
		}
		startTime := time.Now()
		if err = injection.Inject(); err == nil && injection.Undo != nil {
			sleepUntil(ctx, startTime.Add(faultDuration))
			err = injection.Undo()
		}
		if err != nil {
			return nil, fmt.Errorf("fault %q: %w", injection.Description, err)
		}
		records = append(records, FaultRecord{
			Description:  injection.Description,
			StartSeconds: startTime.Sub(windowStart).Seconds(), EndSeconds: time.Since(windowStart).Seconds(),
		})
		if injection.WaitForRecovery != nil {
			records[len(records)-1].Recovery = injection.WaitForRecovery()
		}
		// A fault that overran skips the intervals that it covered.
		due = due.Add(time.Since(due).Truncate(target.FaultInterval))
	}
	return records, nil
}

// ChooseReconnectHalf is the Fault of FaultReconnectHalf. It works with any Target.
func ChooseReconnectHalf(_ context.Context, controls Controls) (Injection, error) {
	return Injection{Description: string(FaultReconnectHalf), Inject: wrapInfallible(controls.ReconnectHalf)}, nil
}

func wrapInfallible(action func()) func() error {
	return func() error {
		action()
		return nil
	}
}
