// Package usage attributes a node's requests to principals and keys, applies the
// principals' rate limits, and logs slow requests.
//
// Invariants:
//   - Recording a request allocates nothing, apart from the first request of a principal.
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
	// accounts maps the name of a principal to its *account.
	accounts sync.Map
	seed     maphash.Seed
	// sketches is indexed by the parity of an interval, and by the Metric that decides which keys it keeps.
	sketches [2][metricCount]sketch
}

// account is the state of one principal.
type account struct {
	mutex sync.Mutex
	// counts and intervals are indexed by the parity of an interval.
	counts    [2]Counts
	intervals [2]int64
	limiter   limiter
}

// NewTracker returns a Tracker without requests.
func NewTracker() *Tracker {
	now := time.Now()
	return &Tracker{startedAt: now, startOffset: now.Sub(now.Truncate(intervalDuration)), seed: maphash.MakeSeed()}
}

// getInterval counts from the interval in which the tracker started.
func (t *Tracker) getInterval(now time.Time) int64 {
	return int64((max(now.Sub(t.startedAt), 0) + t.startOffset) / intervalDuration)
}

// lockAccount returns the locked account of principal.
func (t *Tracker) lockAccount(principal *access.Principal) *account {
	stored, found := t.accounts.Load(principal.Name)
	if !found {
		stored, _ = t.accounts.LoadOrStore(principal.Name, new(account))
	}
	locked := stored.(*account)
	locked.mutex.Lock()
	return locked
}

// RecordPrincipal counts answered requests. unchargedBytes is the part of their bytes that the rate limit must still be charged.
func (t *Tracker) RecordPrincipal(now time.Time, principal *access.Principal, counts Counts, unchargedBytes int) {
	interval, locked := t.getInterval(now), t.lockAccount(principal)
	defer locked.mutex.Unlock()
	if locked.intervals[interval%2] < interval {
		locked.intervals[interval%2], locked.counts[interval%2] = interval, Counts{}
	}
	locked.counts[interval%2].addCounts(counts)
	if principal.RateLimit.BytesPerSecond != 0 && principal.RateLimit == locked.limiter.limit {
		locked.limiter.chargeRequests(now.Sub(t.startedAt), 0, unchargedBytes)
	}
}

// RecordKey counts a request for key. It keeps no reference to key.
func (t *Tracker) RecordKey(now time.Time, key []byte, counts Counts) {
	key = key[:min(len(key), maxKeyBytes)]
	interval, hash := t.getInterval(now), maphash.Bytes(t.seed, key)
	for metric, weight := range counts {
		if weight > 0 {
			t.sketches[interval%2][metric].addKey(interval, key, hash, weight, counts)
		}
	}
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
		locked, total := stored.(*account), Counts{}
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
		// Each sketch has a lower bound of every count of its keys.
		bounds := map[string]Counts{}
		for metric := range metricCount {
			t.sketches[counted%2][metric].raiseBounds(counted, bounds)
		}
		for key, counts := range bounds {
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
