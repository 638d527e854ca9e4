// Package usage attributes a node's requests to principals and keys, applies the
// principals' rate limits, and logs slow requests.
//
// Invariants:
//   - Recording a request allocates nothing, apart from the first requests of a principal and of the node.
//   - Memory is fixed for keys, and one account for each principal, of which a cluster has a bounded number.
//   - A reported count is never above the true one. Those of principals are exact.
package usage

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
)

// intervalDuration divides the wall clock, so that all nodes count over the same times. A report covers the current interval and the one before.
const intervalDuration = 30 * time.Second

// Metric is what a report is ordered by.
type Metric int

// The metrics.
const (
	Requests Metric = iota
	Refusals
	Bytes
	metricCount
)

// MetricNames is indexed by Metric.
var MetricNames = []string{"requests", "refusals", "bytes"}

// Counts is indexed by Metric.
type Counts [metricCount]int64

func (c *Counts) addCounts(other Counts) {
	for metric := range c {
		c[metric] += other[metric]
	}
}

// Tracker counts the requests of one node. It is safe for concurrent use.
type Tracker struct {
	startedAt time.Time
	// startOffset is the time from the start of its interval to startedAt.
	startOffset time.Duration
	// accounts maps the name of a principal to its *Account.
	accounts sync.Map
	keys     keyCounter
}

// NewTracker returns a Tracker without requests.
func NewTracker() *Tracker {
	now := time.Now()
	return &Tracker{startedAt: now, startOffset: now.Sub(now.Truncate(intervalDuration)), keys: keyCounter{seed: maphash.MakeSeed()}}
}

// getInterval counts from the interval in which the tracker started.
func (t *Tracker) getInterval(now time.Time) int64 {
	return int64((max(now.Sub(t.startedAt), 0) + t.startOffset) / intervalDuration)
}

// Account is a principal's state in one Tracker. A caller may keep it, which saves a lookup per request.
type Account struct {
	tracker *Tracker

	mutex sync.Mutex
	// counts and intervals are indexed by the parity of an interval.
	counts    [2]Counts
	intervals [2]int64
	limiter   limiter
}

// GetAccount returns the same account for every version of a principal.
func (t *Tracker) GetAccount(principalName string) *Account {
	stored, found := t.accounts.Load(principalName)
	if !found {
		stored, _ = t.accounts.LoadOrStore(principalName, &Account{tracker: t})
	}
	return stored.(*Account)
}

// RecordRequests counts answered requests. unchargedBytes is the part of their bytes that the rate limit must still be charged.
func (a *Account) RecordRequests(now time.Time, limit access.RateLimit, counts Counts, unchargedBytes int) {
	interval := a.tracker.getInterval(now)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.intervals[interval%2] < interval {
		a.intervals[interval%2], a.counts[interval%2] = interval, Counts{}
	}
	a.counts[interval%2].addCounts(counts)
	if limit.BytesPerSecond != 0 && limit == a.limiter.limit {
		a.limiter.chargeRequests(now.Sub(a.tracker.startedAt), 0, unchargedBytes)
	}
}

// RecordKey counts a request for key. It keeps no reference to key.
func (t *Tracker) RecordKey(now time.Time, key []byte, counts Counts) {
	t.keys.addKey(t.getInterval(now), key, counts)
}

// Row is the counts of one principal or key.
type Row struct {
	Name     string `json:"name"`
	Requests int64  `json:"requests"`
	Refusals int64  `json:"refusals"`
	Bytes    int64  `json:"bytes"`
}

// Report is the busiest principals and keys of the last WindowSeconds.
type Report struct {
	WindowSeconds float64 `json:"window_seconds"`
	Principals    []Row   `json:"principals"`
	Keys          []Row   `json:"keys"`
}

// Selection chooses the rows of a Report.
type Selection struct {
	Metric   Metric
	RowLimit int
	// The functions report whether a row may be disclosed. A key is cut off at maxKeyBytes.
	AllowsPrincipal, AllowsKey func(string) bool
}

// BuildReport returns the rows that have the highest counts of the selected metric.
func (t *Tracker) BuildReport(now time.Time, selection Selection) Report {
	interval, age := t.getInterval(now), now.Sub(t.startedAt)
	principals, keys := map[string]Counts{}, map[string]Counts{}
	t.accounts.Range(func(name, stored any) bool {
		locked, total := stored.(*Account), Counts{}
		locked.mutex.Lock()
		defer locked.mutex.Unlock()
		for parity, counts := range locked.counts {
			if locked.intervals[parity] >= interval-1 {
				total.addCounts(counts)
			}
		}
		principals[name.(string)] = total
		return true
	})
	for counted := max(interval-1, 0); counted <= interval; counted++ {
		for key, counts := range t.keys.computeBounds(counted) {
			counts.addCounts(keys[key])
			keys[key] = counts
		}
	}
	return Report{
		WindowSeconds: min(age, intervalDuration+(age+t.startOffset)%intervalDuration).Seconds(),
		Principals:    selection.selectRows(principals, selection.AllowsPrincipal),
		Keys:          selection.selectRows(keys, selection.AllowsKey),
	}
}

func (s *Selection) selectRows(countsByName map[string]Counts, isAllowed func(string) bool) []Row {
	type candidate struct {
		name  string
		count int64
	}
	var candidates []candidate
	for name, counts := range countsByName {
		if counts[s.Metric] > 0 && isAllowed(name) {
			candidates = append(candidates, candidate{name, counts[s.Metric]})
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(right.count, left.count), strings.Compare(left.name, right.name))
	})
	rows := []Row{}
	for _, selected := range candidates[:min(len(candidates), s.RowLimit)] {
		counts := countsByName[selected.name]
		// A key that is cut off, or the prefix of a scan, can end inside a character.
		rows = append(rows, Row{Name: strings.ToValidUTF8(selected.name, "\uFFFD"), Requests: counts[Requests], Refusals: counts[Refusals], Bytes: counts[Bytes]})
	}
	return rows
}
