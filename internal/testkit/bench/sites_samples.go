package bench

import (
	"context"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// refusalScrapeInterval is longer than that of the statuses, since a scrape costs a node far more.
const refusalScrapeInterval = time.Second

// siteSample describes the cluster at the start of one interval of a Recorder. One more sample follows the last interval.
type siteSample struct {
	// acknowledged is the highest version that a terminal has seen.
	acknowledged ledger.Version
	// sentBytes is in the order of sitenet.Topology.ListPaths.
	sentBytes []uint64
	nodes     []nodeSample
}

// nodeSample has only refusalCount if the node did not answer.
type nodeSample struct {
	hasAnswered, isReady, isLeader bool
	term                           ledger.Term
	// committed is the highest that the node has reported so far, since one that starts or copies files reports less than it holds.
	committed ledger.Version
	// lag counts the versions above committed that terminals had seen before the query.
	lag ledger.Version
	// refusalCount is the increase that a scrape found during this sample's interval.
	refusalCount uint64
}

// siteSampler fills samples. Each field of a sample has one goroutine that writes it.
type siteSampler struct {
	samples         []siteSample
	windowStart     time.Time
	interval        time.Duration
	getAcknowledged func() ledger.Version
}

// sampleSites uses only /v1/status and /metrics, which every release has. It returns after the window of writes.
func sampleSites(ctx context.Context, local *localcluster.Cluster, getAcknowledged func() ledger.Version, windowStart time.Time, writes *Recorder) []siteSample {
	s := &siteSampler{samples: make([]siteSample, len(writes.intervals)+1), windowStart: windowStart, interval: writes.intervalDuration, getAcknowledged: getAcknowledged}
	for index := range s.samples {
		s.samples[index].nodes = make([]nodeSample, len(local.Nodes))
	}
	var group sync.WaitGroup
	for nodeIndex, node := range local.Nodes {
		group.Go(func() { s.sampleStatuses(ctx, node, nodeIndex) })
		group.Go(func() { s.sampleRefusals(ctx, node, nodeIndex) })
	}
	sites := local.Network.Sites
	for index := 0; index < len(s.samples) && sleepUntil(ctx, s.getSampleTime(index)); index++ {
		sample := &s.samples[index]
		sample.acknowledged = getAcknowledged()
		for from, to := range sites.Topology.ListPaths() {
			sample.sentBytes = append(sample.sentBytes, sites.GetPath(from, to).GetSentBytes())
		}
	}
	group.Wait()
	return s.samples
}

func (s *siteSampler) getSampleTime(index int) time.Time {
	return s.windowStart.Add(time.Duration(index) * s.interval)
}

func (s *siteSampler) getCurrentIndex() int {
	return min(int(time.Since(s.windowStart)/s.interval), len(s.samples)-1)
}

// sampleStatuses skips the samples that pass while the node is slow to answer.
func (s *siteSampler) sampleStatuses(ctx context.Context, node *localcluster.Node, nodeIndex int) {
	httpClient := localcluster.NewHTTPClient(node.GetClientOptions(), true)
	defer httpClient.CloseIdleConnections()
	var committed ledger.Version
	for index := 0; index < len(s.samples) && sleepUntil(ctx, s.getSampleTime(index)); index = max(index+1, s.getCurrentIndex()) {
		acknowledged := s.getAcknowledged()
		if status, err := node.FetchStatus(ctx, httpClient); err == nil {
			sample := &s.samples[index].nodes[nodeIndex]
			sample.hasAnswered, sample.isReady, sample.isLeader = true, status.Ready, status.Role == cluster.RoleLeader
			committed = max(committed, status.Committed.Version)
			sample.term, sample.committed, sample.lag = status.Term, committed, acknowledged-min(committed, acknowledged)
		}
	}
}

// sampleRefusals reads the node's own counts, because the Go client does not expose its attempts.
func (s *siteSampler) sampleRefusals(ctx context.Context, node *localcluster.Node, nodeIndex int) {
	const startTimeMetric = "process_start_time_seconds"
	countRefusals := func(values metricValues) uint64 {
		return uint64(values["ledgerkv_http_requests_total{code=429}"] + values["ledgerkv_http_requests_total{code=503}"])
	}
	var previous metricValues
	windowEnd := s.getSampleTime(len(s.samples) - 1)
	for due := s.windowStart; sleepUntil(ctx, due); due = due.Add(min(refusalScrapeInterval, windowEnd.Sub(due))) {
		if values, err := scrapeMetrics(ctx, node.GetClientOptions(), node.Endpoint); err == nil {
			increase := countRefusals(values)
			if values[startTimeMetric] == previous[startTimeMetric] {
				increase -= min(countRefusals(previous), increase)
			}
			if previous = values; due.After(s.windowStart) {
				// A scrape at the start of an interval counts for the one before.
				s.samples[(due.Sub(s.windowStart)-1)/s.interval].nodes[nodeIndex].refusalCount += increase
			}
		}
		if !due.Before(windowEnd) {
			return
		}
	}
}
