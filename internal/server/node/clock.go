package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

// deploy/alerts.yml repeats maxClockOffset.
const maxClockOffset = 2 * time.Second

func listClockAlarms(status ledgerclock.Status) (alarms []string) {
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
		if alarms := listClockAlarms(m.replicas.GetStatus().Clock); len(alarms) > 0 {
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
