package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestPercentilesNeverUnderstate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var recorded histogram
	durations := make([]time.Duration, 10_000)
	for index := range durations {
		durations[index] = time.Duration(math.Pow(10, 8*random.Float64())) * time.Microsecond
		recorded.recordDuration(durations[index])
	}
	slices.Sort(durations)
	percentiles := recorded.getPercentiles()
	for rank, actual := range map[int]Milliseconds{
		5000: percentiles.P50, 9000: percentiles.P90, 9900: percentiles.P99, 9990: percentiles.P999, 10_000: percentiles.Max,
	} {
		expected := toMilliseconds(durations[rank-1])
		require.GreaterOrEqual(t, actual, expected)
		require.LessOrEqual(t, actual, expected*1.008)
	}
	recorded.recordDuration(24 * time.Hour)
	require.Equal(t, toMilliseconds(24*time.Hour), recorded.getPercentiles().Max)
}

func TestRecorderExcludesWarmupAndAttributesGaps(t *testing.T) {
	const ms = time.Millisecond
	recorder := NewRecorder(1000*ms, 1000*ms)
	recorder.RecordOperation(0, 900*ms, AnswerSuccess, 5)
	for _, endTime := range []time.Duration{1010 * ms, 1100 * ms, 1400 * ms, 1500 * ms, 1650 * ms, 1800 * ms} {
		recorder.RecordOperation(endTime-2*ms, endTime, AnswerSuccess, 1)
	}
	recorder.RecordOperation(1200*ms, 1250*ms, AnswerRefused, 0)

	statistics := recorder.GetStatistics()
	require.EqualValues(t, 6, statistics.SuccessPerSecond)
	require.EqualValues(t, 6, statistics.RetryCount)
	require.EqualValues(t, 7, statistics.Latency.Count)
	require.EqualValues(t, 50, statistics.Latency.Max)
	require.EqualValues(t, 50, statistics.Intervals[2].Latency.Max)
	require.Equal(t, 300*ms, recorder.GetLongestGap(), "a refusal does not end a gap")

	// Each fault follows the last success before its gap by 1 ms.
	faults := []FaultRecord{{StartSeconds: 0.101}, {StartSeconds: 0.501}, {StartSeconds: 0.801}}
	median, worst := recorder.SetFaultGaps(faults)
	require.Equal(t, []Milliseconds{300, 150, 200}, []Milliseconds{faults[0].CommitGap, faults[1].CommitGap, faults[2].CommitGap})
	require.Equal(t, []Milliseconds{200, 300}, []Milliseconds{median, worst})
}

func TestMetricsUsageSurvivesARestart(t *testing.T) {
	cpuSeconds := make(chan int, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		seconds := <-cpuSeconds
		fmt.Fprintf(writer, "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total %d\n"+
			"# TYPE process_resident_memory_bytes gauge\nprocess_resident_memory_bytes %d\n", seconds, 100*seconds)
	}))
	defer server.Close()
	node := scrapedNode{}
	for _, seconds := range []int{5, 7, 1} {
		cpuSeconds <- seconds
		node.addSample(scrapeNodes(t.Context(), client.Options{Endpoints: []string{server.URL}})[0])
	}
	require.Equal(t, localcluster.Usage{CPUTime: 8 * time.Second, PeakResidentBytes: 700}, node.usage)
}

// BenchmarkTimerLag reports how late 4,000 sleeping goroutines wake, and the
// cores that the process uses. Each iteration lasts one second.
func BenchmarkTimerLag(b *testing.B) {
	getCPUSeconds := func() float64 {
		var rusage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &rusage))
		return time.Duration(rusage.Utime.Nano() + rusage.Stime.Nano()).Seconds()
	}
	for _, rate := range []int{1000, 30_000} {
		for _, isRaised := range []bool{false, true} {
			b.Run(fmt.Sprintf("rate=%d/raised=%t", rate, isRaised), func(b *testing.B) {
				if isRaised {
					defer raiseTimerResolution()()
				}
				var lag histogram
				var group sync.WaitGroup
				startTime, startCPUSeconds := time.Now(), getCPUSeconds()
				for index := range uint64(4000) {
					arrivals := arrivalProcess{random: rand.New(rand.NewPCG(1, mixBits(index))), meanInterval: getMeanInterval(4000, rate)}
					group.Go(func() {
						for due := arrivals.drawArrivalTime(); due < time.Duration(b.N)*time.Second; due = arrivals.drawArrivalTime() {
							time.Sleep(due - time.Since(startTime))
							lag.recordDuration(time.Since(startTime) - due)
						}
					})
				}
				group.Wait()
				b.ReportMetric(float64(lag.getPercentiles().P50), "p50-ms")
				b.ReportMetric(float64(lag.getPercentiles().P99), "p99-ms")
				b.ReportMetric((getCPUSeconds()-startCPUSeconds)/float64(b.N), "cores")
			})
		}
	}
}
