package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// deploy/alerts.yml repeats maxClockOffset.
	maxClockOffset = 2 * time.Second
	// A reading travels one way, so its delay adds to the clock offset. An offset above maxReadingDelay is not attributed to that.
	maxReadingDelay          = time.Minute
	clockConfirmationTimeout = 15 * time.Second
)

// needsClockConfirmation reports whether offset would raise an alarm, although delayed readings can explain it.
func needsClockConfirmation(offset time.Duration) bool {
	return offset > maxClockOffset && offset <= maxReadingDelay
}

// isClockAheadOfPeer reports whether a round trip to one of members proves that the local clock is ahead of that member's.
func isClockAheadOfPeer(ctx context.Context, members []ledger.Node, requestBounds func(context.Context, ledger.NodeID, time.Duration) (ledgerclock.Bounds, error)) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var requests sync.WaitGroup
	var isAhead atomic.Bool
	for _, member := range members {
		requests.Go(func() {
			bounds, err := requestBounds(ctx, member.ID, clockConfirmationTimeout)
			if err == nil && ledger.NewTimestamp(bounds.At).Subtract(bounds.Earliest) > bounds.Width+ledgerclock.Tolerance {
				isAhead.Store(true)
				cancel()
			}
		})
	}
	requests.Wait()
	return isAhead.Load()
}

func listClockAlarms(status replica.Status) (alarms []string) {
	if status.ClockOffset.Abs() > maxClockOffset {
		alarms = append(alarms, fmt.Sprintf("the clock of this node differs from that of the majority by %s; record times follow the majority",
			status.ClockOffset.Round(time.Second)))
	}
	if status.LedgerTimeLead > maxClockOffset {
		alarms = append(alarms, fmt.Sprintf("the newest record time is %s ahead of the majority's clocks; new records repeat that time until the clocks reach it",
			status.LedgerTimeLead.Round(time.Second)))
	}
	return alarms
}

func (m *maintainer) logClockAlarms(ctx context.Context) {
	limiter := rate.Sometimes{Interval: time.Minute}
	for timing.SleepUntilTick(ctx, maxClockOffset) {
		m.current.isClockOffsetConfirmed.Store(needsClockConfirmation(m.current.getStatus().ClockOffset) && isClockAheadOfPeer(ctx, m.members.list(), m.requestClockBounds))
		if alarms := listClockAlarms(m.getReplicaStatus()); len(alarms) > 0 {
			limiter.Do(func() { m.logger.Error("clock alarm", "alarms", alarms) })
		}
	}
}

// checkCreationTime keeps a ledger from starting with a time that no record could fall below.
// The creation time is the only one that comes from a single clock.
func checkCreationTime(genesis *ledger.Genesis, now time.Time) error {
	if lead := genesis.CreatedAt.Subtract(ledger.NewTimestamp(now)); lead > maxClockOffset {
		return fmt.Errorf("created_at in trust.json is %s, which is %s ahead of this machine's clock, and no record could have an earlier time: "+
			"correct the wrong clock; if that is the clock of the machine that ran init, run init again",
			genesis.CreatedAt.GetTime().Format(time.RFC3339), lead.Round(time.Second))
	}
	return nil
}
