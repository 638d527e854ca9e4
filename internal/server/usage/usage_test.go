package usage

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/ledger"
)

func newPrincipal(name string, limit access.RateLimit) *access.Principal {
	return access.NewPrincipal(access.Record{Name: name, RateLimit: limit}, ledger.GenesisID)
}

func selectAll(metric Metric, rowLimit int) Selection {
	allowAll := func(string) bool { return true }
	return Selection{Metric: metric, RowLimit: rowLimit, AllowsPrincipal: allowAll, AllowsKey: allowAll}
}

func TestHeaviestKeyOfEachMetricIsFoundAndNoCountIsTooHigh(t *testing.T) {
	for seed := range uint64(2) {
		random, tracker, exact := rand.New(rand.NewPCG(seed, 1)), NewTracker(), map[string]Counts{}
		now := tracker.startedAt
		for index := range 200_000 {
			key, counts := fmt.Sprint("cold/", random.IntN(1_000_000)), Counts{Requests: 1, Bytes: 150}
			switch {
			case index%100 == 0:
				counts[Refusals] = 1
			case index%200 == 1:
				key = "busy"
			case index%2000 == 2:
				key, counts[Refusals] = "contended", 1
			case index%50_000 == 3:
				key, counts[Bytes] = "large", 1<<20
			}
			tracker.RecordKey(now, []byte(key), counts)
			counts.addCounts(exact[key])
			exact[key] = counts
		}
		for metric, expected := range []string{Requests: "busy", Refusals: "contended", Bytes: "large"} {
			rows := tracker.BuildReport(now, selectAll(Metric(metric), 10_000)).Keys
			require.Equal(t, expected, rows[0].Name)
			require.InEpsilon(t, exact[expected][metric], Counts{rows[0].Requests, rows[0].Refusals, rows[0].Bytes}[metric], 0.2)
			for _, row := range rows {
				if counts := exact[row.Name]; row.Requests > counts[Requests] || row.Refusals > counts[Refusals] || row.Bytes > counts[Bytes] {
					t.Fatalf("row %+v exceeds the true counts %v", row, counts)
				}
			}
		}
	}
}

func TestReportCoversTwoIntervals(t *testing.T) {
	tracker, gate := NewTracker(), newPrincipal("gate", access.RateLimit{})
	longKey := strings.Repeat("k", maxKeyBytes-1)
	for step, expectedCount := range []int64{1, 2, 2, 2, 1, 0} {
		now := tracker.startedAt.Add(time.Duration(step) * intervalDuration)
		if step < 4 {
			tracker.GetAccount(gate.Name).RecordRequests(now, gate.RateLimit, Counts{1, 1, 1}, 0)
			tracker.RecordKey(now, []byte(longKey+"ö"), Counts{1, 1, 1})
		}
		expected := Report{Principals: []Row{}, Keys: []Row{}}
		if expectedCount > 0 {
			expected.Principals = []Row{{"gate", expectedCount, expectedCount, expectedCount}}
			expected.Keys = []Row{{longKey + "\uFFFD", expectedCount, expectedCount, expectedCount}}
		}
		actual := tracker.BuildReport(now, selectAll(Bytes, 5))
		require.Less(t, actual.WindowSeconds, 2*intervalDuration.Seconds())
		actual.WindowSeconds = 0
		require.Equal(t, expected, actual, "step %d", step)
	}
}

func TestRateLimitHoldsForRequestsAndForBytesInBothDirections(t *testing.T) {
	for _, testCase := range []struct {
		limit                                      access.RateLimit
		requestBytes, responseBytes, expectedCount int
	}{
		{access.RateLimit{}, 1 << 20, 0, 10_000},
		{access.RateLimit{RequestsPerSecond: 50}, 1 << 20, 0, 550},
		{access.RateLimit{BytesPerSecond: 1000}, 100, 0, 110},
		{access.RateLimit{RequestsPerSecond: 50, BytesPerSecond: 1000}, 0, 100, 110},
		{access.RateLimit{BytesPerSecond: 1000}, 4000, 0, 3},
	} {
		tracker, gate, admittedCount := NewTracker(), newPrincipal("gate", testCase.limit), 0
		var now time.Time
		for step := range 10_000 {
			if now = tracker.startedAt.Add(time.Duration(step) * time.Millisecond); tracker.GetAccount(gate.Name).AdmitRequests(now, gate.RateLimit, 1, testCase.requestBytes) == 0 {
				tracker.GetAccount(gate.Name).RecordRequests(now, gate.RateLimit, Counts{}, testCase.responseBytes)
				admittedCount++
			}
		}
		require.Equal(t, testCase.expectedCount, admittedCount, "requests admitted in 10 s under %+v", testCase.limit)
		require.Zero(t, tracker.GetAccount("gate").AdmitRequests(now, access.RateLimit{BytesPerSecond: 2000}, 1, 1), "delay after a change of the limit")
	}
}

func TestSlowLogIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		log, trace := NewSlowLog(slog.New(slog.NewTextHandler(&output, nil))), Trace{StartedAt: time.Now()}
		time.Sleep(time.Second)
		trace.EndStage(StageCommit)
		for range 1000 {
			log.LogRequest(SlowRequest{ClientID: []byte("a\nb"), RequestNumber: 1, Traceparent: []byte("malformed")}, &trace)
		}
		time.Sleep(time.Second)
		log.LogRequest(SlowRequest{}, &trace)
		require.Equal(t, slowLineBurst+1, strings.Count(output.String(), "\n"))
		require.Contains(t, output.String(), "duration=1s commit=1s omitted_count=980")
		require.NotContains(t, output.String(), "malformed")
	})
}

// newHandoffRecorder returns a function that does all that this package does for one handoff of a terminal with a rate limit.
func newHandoffRecorder(tracker *Tracker, seed uint64) func() {
	var terminals []*access.Principal
	for index := range 800 {
		terminals = append(terminals, newPrincipal(fmt.Sprint("terminal-", index), access.RateLimit{RequestsPerSecond: 1e9, BytesPerSecond: 1e12}))
		tracker.GetAccount(terminals[index].Name).RecordRequests(time.Now(), terminals[index].RateLimit, Counts{}, 0)
	}
	random, startedAt := rand.New(rand.NewPCG(seed, 1)), time.Now()
	container, event := []byte("container/MSCU1234566"), []byte("event/MSCU1234566/0123456789abcdef")
	return func() {
		number, trace := random.Uint64(), Trace{StartedAt: startedAt}
		for index := range 4 {
			container[10+index], event[20+index] = byte(number>>(8*index)), byte(number>>(8*index))
		}
		terminal := terminals[number%uint64(len(terminals))]
		for _, stage := range []Stage{StageAuthorize, StageReceive, StageAdmit, StageCommit, StageRespond} {
			trace.EndStage(stage)
		}
		tracker.GetAccount(terminal.Name).AdmitRequests(trace.GetTime(), terminal.RateLimit, 1, 600)
		tracker.RecordKey(trace.GetTime(), container, Counts{Requests: 1, Bytes: 149})
		tracker.RecordKey(trace.GetTime(), event, Counts{Requests: 1, Bytes: 162})
		tracker.GetAccount(terminal.Name).RecordRequests(trace.GetTime(), terminal.RateLimit, Counts{Requests: 1, Bytes: 650}, 50)
	}
}

func TestRecordingAllocatesNothing(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(1000, newHandoffRecorder(NewTracker(), 1)))
}

func BenchmarkRecordHandoff(b *testing.B) {
	tracker := NewTracker()
	b.ReportAllocs()
	b.RunParallel(func(parallel *testing.PB) {
		for recordHandoff := newHandoffRecorder(tracker, rand.Uint64()); parallel.Next(); {
			recordHandoff()
		}
	})
}
