package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

const (
	// maxProxyLag bounds the p99 of SiteResult.ProxyLag in a valid run.
	maxProxyLag = Milliseconds(1)
	// lagColumnCount is the number of parts of the window for which the summary gives a node's highest lag.
	lagColumnCount = 10
	// maxListedLeaderCount bounds the summary's list. The JSON form has all.
	maxListedLeaderCount = 8
)

func listInvalidReasons(proxyLag, schedulingLag Percentiles) (reasons []string) {
	if proxyLag.P99 > maxProxyLag {
		reasons = append(reasons, fmt.Sprintf("the proxies lagged: the p99 of their lag is %.2f ms, expected at most %.0f ms", proxyLag.P99, maxProxyLag))
	}
	if schedulingLag.P99 > maxSchedulingLag {
		reasons = append(reasons, fmt.Sprintf("the generator lagged: the p99 of its send lag is %.2f ms, expected at most %.0f ms", schedulingLag.P99, maxSchedulingLag))
	}
	return reasons
}

// CheckSites reports why a run across sites is invalid.
func (r *Result) CheckSites() error {
	if r.Sites == nil || len(r.Sites.InvalidReasons) == 0 {
		return nil
	}
	return errors.New(strings.Join(r.Sites.InvalidReasons, "; ") + "; use an idle machine with more cores and open files, or lower --rate or --terminals")
}

func (o SiteOptions) describeSites() string {
	var sizes, links []string
	for site := range o.Topology.Links {
		sizes = append(sizes, fmt.Sprint(len(o.Topology.ListNodes(sitenet.Site(site)))))
	}
	for from, to := range o.Topology.ListPaths() {
		if conditions := o.Topology.Links[from][to]; len(links) == 0 {
			links = append(links, conditions.String())
		} else if from < to && conditions != o.Topology.Links[0][1] {
			links = append(links, fmt.Sprintf("%s-%s:%s", from, to, conditions))
		}
	}
	description := fmt.Sprintf("sites %s with links %s", strings.Join(sizes, "+"), strings.Join(links, " "))
	if o.Topology.UplinkMbit > 0 {
		description += fmt.Sprintf(", uplinks of %v Mbit/s", o.Topology.UplinkMbit)
	}
	if len(o.TerminalSites) > 0 {
		description += ", terminals in " + strings.Join(o.TerminalSites, " and ")
	}
	if len(o.OutageTargets) > 0 {
		description += fmt.Sprintf(", %s outage of %s", o.OutageKind, strings.Join(o.OutageTargets, " and "))
	}
	if o.StallDuration > 0 {
		description += fmt.Sprintf(", stalls of %s every %s", o.StallDuration, o.StallInterval)
	}
	return description
}

func (r *SiteResult) getSummary() (rows []SummaryRow) {
	// With an outage, the rows above already describe the whole window.
	for _, period := range r.Periods[min(1, len(r.Periods)-1):] {
		rows = append(rows, period.getSummary()...)
	}
	var leaders []string
	for _, leader := range r.Leaders[:min(len(r.Leaders), maxListedLeaderCount)] {
		leaders = append(leaders, fmt.Sprintf("node %d (%s) at %.1f s", leader.NodeID, leader.Site, leader.StartSeconds))
	}
	if omittedCount := len(r.Leaders) - len(leaders); omittedCount > 0 {
		leaders = append(leaders, fmt.Sprintf("and %d more", omittedCount))
	}
	rows = append(rows, SummaryRow{"leaders", strings.Join(leaders, ", ")})
	if r.Return != nil {
		rows = append(rows, r.Return.getSummary()...)
	}
	rows = append(rows, SummaryRow{"lag", "most versions behind in each tenth of the run"})
	for _, lag := range r.Lags {
		rows = append(rows, SummaryRow{fmt.Sprintf("  node %d", lag.NodeID), lag.formatPeaks()})
	}
	return append(rows, SummaryRow{"proxy lag", r.ProxyLag.String()})
}

func (l SiteLatencies) formatP99() string {
	figures := []string{fmt.Sprintf("all %.1f", l.All.P99)}
	if l.LeaderSite.Count > 0 {
		figures = append(figures, fmt.Sprintf("leader's site %.1f", l.LeaderSite.P99))
	}
	for _, site := range slices.Sorted(maps.Keys(l.Sites)) {
		figures = append(figures, fmt.Sprintf("%s %.1f", site, l.Sites[site].P99))
	}
	return "p99 " + strings.Join(figures, ", ") + " ms"
}

func (p SitePeriod) getSummary() []SummaryRow {
	var paths []string
	for _, path := range p.Paths {
		paths = append(paths, fmt.Sprintf("%s>%s %.0f", path.From, path.To, path.BytesPerCommit))
	}
	return []SummaryRow{
		{p.Name, fmt.Sprintf("%.1f to %.1f s: %.0f committed/s, longest gap %.1f ms, %d elections, %d refusals",
			p.StartSeconds, p.EndSeconds, p.CommittedPerSecond, p.LongestCommitGap, p.ElectionCount, p.RefusalCount)},
		{"  wait", p.Wait.formatP99()},
		{"  request", p.Request.formatP99()},
		{"  links", strings.Join(paths, ", ") + " bytes per commit"},
	}
}

func (r *SiteReturn) getSummary() []SummaryRow {
	text := fmt.Sprintf("not current within the run: %d versions behind at the return, %d at the end", r.StartLag, r.EndLag)
	if r.CatchUpSeconds != nil {
		text = fmt.Sprintf("current after %.1f s, from %d versions behind", *r.CatchUpSeconds, r.StartLag)
	}
	if r.SpareMbit > 0 {
		text += fmt.Sprintf("; %.0f%% of the spare %.0f Mbit/s", 100*r.SpareShare, r.SpareMbit)
	}
	leadership := "not within the run"
	if r.BestSiteSeconds != nil {
		leadership = fmt.Sprintf("%.1f s after the catch-up", *r.BestSiteSeconds)
	}
	rows := []SummaryRow{{"return", text}}
	if r.CatchUpSeconds != nil {
		rows = append(rows, SummaryRow{"best site", fmt.Sprintf("one of %v leads: %s", r.BestSites, leadership)})
	}
	return rows
}

// formatPeaks gives "-" for a part in which the node never answered.
func (l NodeLag) formatPeaks() string {
	var peaks []string
	for column := range lagColumnCount {
		start, end := column*len(l.Versions)/lagColumnCount, (column+1)*len(l.Versions)/lagColumnCount
		if peak := slices.Max(l.Versions[start:max(end, start+1)]); peak >= 0 {
			peaks = append(peaks, fmt.Sprint(peak))
		} else {
			peaks = append(peaks, "-")
		}
	}
	return strings.Join(peaks, " ")
}
