package bench

import (
	"math"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// A node is current if it is ready, and lacks at most the commits of maxCurrentLag and of one round trip.
const maxCurrentLag = 100 * time.Millisecond

// SiteResult holds the figures of a run across sites. Times are relative to the start of the measured window.
type SiteResult struct {
	Topology *sitenet.Topology `json:"topology"`
	// Periods starts with the whole window. An outage adds those of "calm", "outage", "catch-up" and "after" that occurred.
	Periods []SitePeriod `json:"periods"`
	// Leaders lists the first leader and each later one that a sample saw.
	Leaders []LeaderSpan `json:"leaders"`
	// SampleSeconds is the time between the elements of NodeLag.Versions.
	SampleSeconds float64   `json:"sample_seconds"`
	Lags          []NodeLag `json:"lags"`
	// Return is nil unless an outage ended within the window.
	Return *SiteReturn `json:"return,omitempty"`
	// ProxyLag is how much later than the model the proxies delivered.
	ProxyLag Percentiles `json:"proxy_lag"`
	// InvalidReasons is empty unless the measurement itself distorted the figures.
	InvalidReasons []string `json:"invalid,omitempty"`
}

// SitePeriod describes one part of the window. A wait belongs to the period in which its write was scheduled.
type SitePeriod struct {
	Name               string  `json:"name"`
	StartSeconds       float64 `json:"start_seconds"`
	EndSeconds         float64 `json:"end_seconds"`
	CommittedPerSecond float64 `json:"committed_per_second"`
	// Wait runs from a write's scheduled time. Request leaves out the time for which the write waited for its terminal's previous one.
	Wait             SiteLatencies `json:"wait"`
	Request          SiteLatencies `json:"request"`
	LongestCommitGap Milliseconds  `json:"longest_commit_gap_ms"`
	// ElectionCount is the increase of the term, so it includes failed elections and transfers.
	ElectionCount uint64 `json:"elections"`
	// RefusalCount counts the nodes' answers with status 429 or 503.
	RefusalCount uint64        `json:"refusals"`
	Paths        []PathTraffic `json:"paths"`
}

// SiteLatencies groups the writes by their terminals.
type SiteLatencies struct {
	All Percentiles `json:"all"`
	// LeaderSite covers, at each time, the terminals in the latest leader's site.
	LeaderSite Percentiles `json:"leader_site"`
	// Sites has the sites with terminals.
	Sites map[sitenet.Site]Percentiles `json:"sites"`
}

// PathTraffic includes packet headers, and the terminals that use a node of another site.
type PathTraffic struct {
	From           sitenet.Site `json:"from"`
	To             sitenet.Site `json:"to"`
	Mbit           float64      `json:"mbit"`
	BytesPerCommit float64      `json:"bytes_per_commit"`
}

// LeaderSpan lasts until the next one starts.
type LeaderSpan struct {
	StartSeconds float64       `json:"start_seconds"`
	NodeID       ledger.NodeID `json:"node_id"`
	Site         sitenet.Site  `json:"site"`
	Term         ledger.Term   `json:"term"`
}

// NodeLag counts, over time, the acknowledged versions that a node had not committed. It is -1 where the node did not answer.
type NodeLag struct {
	NodeID   ledger.NodeID `json:"node_id"`
	Versions []int64       `json:"versions"`
}

// SiteReturn describes what followed the end of an outage.
type SiteReturn struct {
	// CatchUpSeconds runs until all returned nodes are current. It is nil if the window ends first.
	CatchUpSeconds *float64 `json:"catch_up_seconds"`
	// The slowest returned node lacked StartLag versions at its return, and EndLag at the end of the catch-up or of the window.
	StartLag ledger.Version `json:"start_lag"`
	EndLag   ledger.Version `json:"end_lag"`
	// SpareMbit is what one copy of the live log leaves of the bandwidth from the leader's site. SpareShare is one copy of
	// the cleared lag as a share of that, so bytes that cross twice count once. Both are 0 if that bandwidth has no limit or no spare.
	SpareMbit  float64 `json:"spare_mbit"`
	SpareShare float64 `json:"spare_share"`
	// BestSites gives the terminals the lowest mean of round trips. BestSiteSeconds runs from the
	// end of the catch-up until one of them leads. It is nil if the window ends first.
	BestSites       []sitenet.Site `json:"best_sites"`
	BestSiteSeconds *float64       `json:"best_site_seconds"`
}

// siteTimeline derives figures from the samples of a run. Its indexes are those of the samples, and of the recorders' intervals.
type siteTimeline struct {
	*siteRun
	writes *Recorder
	// leaders holds the latest leader that the samples up to each index saw. Its NodeID is 0 before the first.
	leaders []LeaderSpan
}

func (r *siteRun) computeResult(writes *Recorder, schedulingLag Percentiles) *SiteResult {
	t := siteTimeline{siteRun: r, writes: writes}
	t.findLeaders()
	endIndex := len(r.samples) - 1
	result := &SiteResult{
		Topology: r.Topology, SampleSeconds: t.getSeconds(1), Lags: t.listLags(), ProxyLag: r.proxyLag.getPercentiles(),
		Leaders: slices.DeleteFunc(slices.Compact(slices.Clone(t.leaders)), func(span LeaderSpan) bool { return span.NodeID == 0 }),
	}
	result.InvalidReasons = listInvalidReasons(result.ProxyLag, schedulingLag)
	addPeriod := func(name string, start, end int) {
		if start < end {
			result.Periods = append(result.Periods, t.computePeriod(name, start, end))
		}
	}
	if addPeriod("whole", 0, endIndex); r.outage == nil {
		return result
	}
	lossIndex, returnIndex, currentIndex := t.findIndex(r.OutageStart), endIndex, endIndex
	if r.OutageDuration > 0 {
		returnIndex = t.findIndex(r.OutageStart + r.OutageDuration)
		result.Return, currentIndex = t.computeReturn(lossIndex, returnIndex)
	}
	addPeriod("calm", 0, lossIndex)
	addPeriod("outage", lossIndex, returnIndex)
	addPeriod("catch-up", returnIndex, currentIndex)
	addPeriod("after", currentIndex, endIndex)
	return result
}

func (t *siteTimeline) getSeconds(index int) float64 {
	return (time.Duration(index) * t.writes.intervalDuration).Seconds()
}

func (t *siteTimeline) findIndex(offset time.Duration) int {
	return int(offset / t.writes.intervalDuration)
}

func (t *siteTimeline) findLeaders() {
	var leader LeaderSpan
	for index, sample := range t.samples {
		for nodeIndex, node := range sample.nodes {
			if node.isLeader && node.term > leader.Term {
				leader = LeaderSpan{StartSeconds: t.getSeconds(index), NodeID: ledger.NodeID(nodeIndex + 1), Site: t.Topology.NodeSites[nodeIndex], Term: node.term}
			}
		}
		t.leaders = append(t.leaders, leader)
	}
}

func (t *siteTimeline) listLags() []NodeLag {
	lags := make([]NodeLag, len(t.Topology.NodeSites))
	for nodeIndex := range lags {
		lags[nodeIndex].NodeID = ledger.NodeID(nodeIndex + 1)
		for _, sample := range t.samples {
			versions := int64(-1)
			if node := sample.nodes[nodeIndex]; node.hasAnswered {
				versions = int64(node.lag)
			}
			lags[nodeIndex].Versions = append(lags[nodeIndex].Versions, versions)
		}
	}
	return lags
}

// getTermAt leaves out the sample at a boundary between periods, which races with the fault that starts there.
func (t *siteTimeline) getTermAt(index int) (term ledger.Term) {
	if index == len(t.samples)-1 {
		index++
	}
	for sampleIndex, sample := range t.samples {
		if sampleIndex >= index && term != 0 {
			break
		}
		for _, node := range sample.nodes {
			term = max(term, node.term)
		}
	}
	return term
}

func (t *siteTimeline) computePeriod(name string, start, end int) SitePeriod {
	seconds := t.getSeconds(end - start)
	commitCount := float64(t.samples[end].acknowledged - t.samples[start].acknowledged)
	period := SitePeriod{
		Name: name, StartSeconds: t.getSeconds(start), EndSeconds: t.getSeconds(end), CommittedPerSecond: commitCount / seconds,
		Wait: t.computeLatencies(t.siteWaits, start, end), Request: t.computeLatencies(t.siteRequests, start, end),
		LongestCommitGap: toMilliseconds(t.findLongestGap(start, end)),
		ElectionCount:    uint64(t.getTermAt(end) - t.getTermAt(start)),
	}
	for _, sample := range t.samples[start:end] {
		for _, node := range sample.nodes {
			period.RefusalCount += node.refusalCount
		}
	}
	for from, to := range t.Topology.ListPaths() {
		pathIndex := len(period.Paths)
		byteCount := float64(t.samples[end].sentBytes[pathIndex] - t.samples[start].sentBytes[pathIndex])
		period.Paths = append(period.Paths, PathTraffic{From: from, To: to, Mbit: byteCount * 8 / 1e6 / seconds, BytesPerCommit: byteCount / max(commitCount, 1)})
	}
	return period
}

func (t *siteTimeline) computeLatencies(recorders []*Recorder, start, end int) SiteLatencies {
	sites := map[sitenet.Site]Percentiles{}
	var all, leaderSite histogram
	for site, recorder := range recorders {
		var own histogram
		for index := start; index < end; index++ {
			latencies := &recorder.intervals[index].latencies
			if own.addHistogram(latencies); t.leaders[index].NodeID != 0 && t.leaders[index].Site == sitenet.Site(site) {
				leaderSite.addHistogram(latencies)
			}
		}
		if all.addHistogram(&own); own.getPercentiles().Count > 0 {
			sites[sitenet.Site(site)] = own.getPercentiles()
		}
	}
	return SiteLatencies{All: all.getPercentiles(), LeaderSite: leaderSite.getPercentiles(), Sites: sites}
}

// findLongestGap considers the gaps that end in the period, and one that covers its last interval and outlasts it.
func (t *siteTimeline) findLongestGap(start, end int) time.Duration {
	getTime := func(index int) time.Duration { return t.writes.start + time.Duration(index)*t.writes.intervalDuration }
	return max(t.writes.findLongestGap(getTime(start), getTime(end)), t.writes.findLongestGap(getTime(end-1), getTime(end)))
}

// computeReturn also returns the index at which the catch-up or the window ends.
func (t *siteTimeline) computeReturn(lossIndex, returnIndex int) (result *SiteReturn, currentIndex int) {
	var terminalSites []sitenet.Site
	for _, id := range t.homeIDs {
		terminalSites = append(terminalSites, t.Topology.GetSite(id))
	}
	result = &SiteReturn{BestSites: t.Topology.ListBestSites(terminalSites), StartLag: t.getLostLag(returnIndex)}
	endIndex := len(t.samples) - 1
	for currentIndex = returnIndex + 1; currentIndex < endIndex && !t.areLostNodesCurrent(currentIndex); {
		currentIndex++
	}
	result.EndLag = t.getLostLag(currentIndex)
	seconds := t.getSeconds(currentIndex - returnIndex)
	if t.areLostNodesCurrent(currentIndex) {
		result.CatchUpSeconds = &seconds
		if offset := slices.IndexFunc(t.leaders[currentIndex:], func(leader LeaderSpan) bool { return slices.Contains(result.BestSites, leader.Site) }); offset >= 0 {
			result.BestSiteSeconds = new(t.getSeconds(offset))
		}
	}
	if bytesPerCommit := t.getLogBytesPerCommit(lossIndex); bytesPerCommit > 0 {
		liveRate := float64(t.samples[currentIndex].acknowledged-t.samples[returnIndex].acknowledged) * bytesPerCommit / seconds
		if spareRate := t.getSpareRate(t.leaders[currentIndex-1].Site, liveRate); spareRate > 0 && !math.IsInf(spareRate, 1) {
			result.SpareMbit = spareRate * 8 / 1e6
			result.SpareShare = (float64(result.StartLag) - float64(result.EndLag)) * bytesPerCommit / seconds / spareRate
		}
	}
	return result, currentIndex
}

// getLostLag returns the lag of the slowest lost node, also while it does not answer.
func (t *siteTimeline) getLostLag(index int) (lag ledger.Version) {
	acknowledged := t.samples[index].acknowledged
	for _, id := range t.lostIDs {
		var committed ledger.Version
		for _, sample := range t.samples[:index+1] {
			committed = max(committed, sample.nodes[id-1].committed)
		}
		lag = max(lag, acknowledged-min(committed, acknowledged))
	}
	return lag
}

func (t *siteTimeline) areLostNodesCurrent(index int) bool {
	commitRate := float64(t.samples[index].acknowledged-t.samples[0].acknowledged) / t.getSeconds(index)
	return !slices.ContainsFunc(t.lostIDs, func(id ledger.NodeID) bool {
		node, link := t.samples[index].nodes[id-1], t.Topology.Links[t.leaders[index].Site][t.Topology.GetSite(id)]
		return !node.isReady || float64(node.lag) > commitRate*(maxCurrentLag+link.RoundTrip).Seconds()
	})
}

// getLogBytesPerCommit returns the size of one copy of the log: the least that the leader's site sent to another before the outage.
func (t *siteTimeline) getLogBytesPerCommit(lossIndex int) float64 {
	if lossIndex == 0 {
		return 0
	}
	bytesPerCommit := math.Inf(1)
	for _, path := range t.computePeriod("", 0, lossIndex).Paths {
		if path.From == t.leaders[lossIndex-1].Site {
			bytesPerCommit = min(bytesPerCommit, path.BytesPerCommit)
		}
	}
	return bytesPerCommit
}

// getSpareRate returns the bytes per second that liveRate leaves between leaderSite and the returned nodes, or +Inf.
func (t *siteTimeline) getSpareRate(leaderSite sitenet.Site, liveRate float64) float64 {
	spareRate := math.Inf(1)
	for _, id := range t.lostIDs {
		if site := t.Topology.GetSite(id); site != leaderSite {
			uplinkRate := sitenet.Conditions{Mbit: t.Topology.UplinkMbit}.GetBytesPerSecond()
			spareRate = min(spareRate, t.Topology.Links[leaderSite][site].GetBytesPerSecond()-liveRate, uplinkRate-liveRate*float64(t.Topology.GetSiteCount()-1))
		}
	}
	return spareRate
}
