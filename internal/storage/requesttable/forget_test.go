package requesttable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestForgottenDatesIgnoreClockJumpsAndRecoverIdleTime(t *testing.T) {
	const hour, start = ledger.Timestamp(3600e6), ledger.Timestamp(1_800_000_000e6)
	limits := Limits{MaxTimeStep: time.Hour, DatedLifetime: 720 * time.Hour}
	dates := ForgottenDates{}.ApplyBatchTime(limits, start, start+100_000*hour)
	require.Equal(t, ForgottenDates{Start: start - 720*hour, End: start - 716*hour}, dates)

	dates = ForgottenDates{}.ApplyBatchTime(limits, start, start+16*hour)
	for now := start + 16*hour; now < start+24*hour; now += hour {
		dates = dates.ApplyBatchTime(limits, now, now+hour)
	}
	require.Equal(t, start+(24-720)*hour, dates.End)
	require.Zero(t, ForgottenDates{}.ApplyBatchTime(DefaultLimits, start, start+hour))
}
