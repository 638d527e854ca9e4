package bench

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

func TestTerminalTriesItsOwnSiteFirst(t *testing.T) {
	topology := sitenet.NewTopology([]int{2, 2, 1}, sitenet.Conditions{})
	require.Equal(t, []ledger.NodeID{4, 3, 1, 2, 5}, orderNodes(topology, 4, 0))
	require.Equal(t, []ledger.NodeID{4, 3, 5, 1, 2}, orderNodes(topology, 4, 2))
	require.Equal(t, []ledger.NodeID{5, 2, 3, 4, 1}, orderNodes(topology, 5, 1))
}

func TestRequestLatencyLeavesOutTheWaitForThePreviousWrite(t *testing.T) {
	site := siteTerminal{waits: NewRecorder(0, time.Second), requests: NewRecorder(0, time.Second)}
	site.recordWrite(0, 10*time.Millisecond, AnswerSuccess)
	site.recordWrite(time.Millisecond, 20*time.Millisecond, AnswerSuccess)
	require.EqualValues(t, 19, site.waits.GetStatistics().Latency.Max)
	require.EqualValues(t, 10, site.requests.GetStatistics().Latency.Max)
}

// computeScriptedResult describes 10 s at 1,000 commits a second, with 100 bytes per copy of the log on links of 500 kB/s. Site a, which has the
// terminals and the leader, is down from 2 to 4 s, and node 3 leads from 2.1 s until node 1 does again at 9 s. Site a clears clearedPerSample versions per 100 ms.
func computeScriptedResult(clearedPerSample int) *SiteResult {
	const duration, interval = 10 * time.Second, 100 * time.Millisecond
	topology := sitenet.NewTopology([]int{2, 2, 1}, sitenet.Conditions{RoundTrip: time.Millisecond, Mbit: 4})
	run := &siteRun{
		SiteOptions: SiteOptions{Topology: topology, OutageStart: 2 * time.Second, OutageDuration: 2 * time.Second},
		homeIDs:     []ledger.NodeID{1, 2}, lostIDs: []ledger.NodeID{1, 2}, outage: &FaultRecord{},
	}
	writes := NewRecorder(0, duration)
	for range 3 {
		run.siteWaits, run.siteRequests = append(run.siteWaits, NewRecorder(0, duration)), append(run.siteRequests, NewRecorder(0, duration))
	}
	for index := range int(duration/interval) + 1 {
		acknowledged, term, leaderIndex := ledger.Version(100*index+100), ledger.Term(1), 0
		if index >= 90 && clearedPerSample > 0 {
			term = 3
		} else if index > 20 {
			term, leaderIndex = 2, 2
		}
		copyBytes := uint64(100 * 100 * index)
		sample := siteSample{acknowledged: acknowledged, sentBytes: []uint64{2 * copyBytes, copyBytes, 0, 0, 0, 0}, nodes: make([]nodeSample, 5)}
		for nodeIndex := range sample.nodes {
			var lag ledger.Version
			if nodeIndex < 2 && index > 20 {
				lag = ledger.Version(max(2000-(index-40)*clearedPerSample, 0))
			}
			if isDown := nodeIndex < 2 && index > 20 && index <= 40; !isDown {
				sample.nodes[nodeIndex] = nodeSample{hasAnswered: true, isReady: true, isLeader: nodeIndex == leaderIndex, term: term, committed: acknowledged - lag, lag: lag}
			}
		}
		if index == 25 {
			sample.nodes[4].refusalCount = 7
		}
		run.samples = append(run.samples, sample)
		for site, waits := range run.siteWaits[:2] {
			waits.RecordOperation(time.Duration(index)*interval, time.Duration(index)*interval+time.Duration(site+1)*time.Millisecond, AnswerSuccess, 0)
		}
		if index < 21 || index > 23 {
			writes.RecordOperation(0, time.Duration(index)*interval, AnswerSuccess, 0)
		}
	}
	return run.computeResult(writes, Percentiles{})
}

func TestSiteResultDividesTheRunAtTheOutageAndTheCatchUp(t *testing.T) {
	result := computeScriptedResult(200)
	type periodFigures struct {
		name                        string
		start, end                  float64
		gap, leaderSiteWait         Milliseconds
		electionCount, refusalCount uint64
	}
	var actual []periodFigures
	for _, p := range result.Periods {
		actual = append(actual, periodFigures{p.Name, p.StartSeconds, p.EndSeconds, p.LongestCommitGap, p.Wait.LeaderSite.P99, p.ElectionCount, p.RefusalCount})
	}
	require.Equal(t, []periodFigures{
		{"whole", 0, 10, 400, 2, 2, 7}, {"calm", 0, 2, 100, 1, 0, 0}, {"outage", 2, 4, 400, 2, 1, 7}, {"catch-up", 4, 5, 100, 2, 0, 0}, {"after", 5, 10, 100, 2, 1, 0},
	}, actual)
	require.Equal(t, []LeaderSpan{{0, 1, 0, 1}, {2.1, 3, 1, 2}, {9, 1, 0, 3}}, result.Leaders)
	require.Len(t, result.Periods[0].Wait.Sites, 2)
	require.Equal(t, PathTraffic{From: 0, To: 1, Mbit: 1.6, BytesPerCommit: 200}, result.Periods[1].Paths[0])
	require.Equal(t, "0 0 0 - 1800 0 0 0 0 0", result.Lags[0].formatPeaks())
	// 2,000 versions of 100 bytes in 1 s are half of the 400 kB/s that the live log leaves.
	require.Equal(t, &SiteReturn{CatchUpSeconds: new(1.0), StartLag: 2000, SpareMbit: 3.2, SpareShare: 0.5, BestSites: []sitenet.Site{0}, BestSiteSeconds: new(4.0)}, result.Return)

	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	var decoded SiteResult
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, result, &decoded)
}

func TestUnfinishedCatchUpHasNoDuration(t *testing.T) {
	result := computeScriptedResult(-10)
	require.Nil(t, result.Return.CatchUpSeconds)
	require.Nil(t, result.Return.BestSiteSeconds)
	require.Negative(t, result.Return.SpareShare)
	require.Equal(t, "catch-up", result.Periods[len(result.Periods)-1].Name)
	require.Contains(t, result.Return.getSummary()[0].Text, "not current within the run: 2000 versions behind at the return, 2600 at the end")
}

func TestLaggingProxiesOrGeneratorMakeTheRunInvalid(t *testing.T) {
	checkLags := func(proxyLag, schedulingLag Milliseconds) error {
		return (&Result{Sites: &SiteResult{InvalidReasons: listInvalidReasons(Percentiles{P99: proxyLag}, Percentiles{P99: schedulingLag})}}).CheckSites()
	}
	require.NoError(t, checkLags(maxProxyLag, maxSchedulingLag))
	require.ErrorContains(t, checkLags(maxProxyLag+0.01, 0), "the proxies lagged")
	require.ErrorContains(t, checkLags(0, maxSchedulingLag+0.01), "the generator lagged")
}
