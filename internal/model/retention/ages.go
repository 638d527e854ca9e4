package retention

import (
	"slices"
	"sort"
	"sync"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// A monotonic clock gains at most one part in driftDivisor.
	driftDivisor = 2000
	// Thinning understates an age by about one part in samplesPerAge, and that of the last put of a bucket not at all.
	samplesPerAge, storedSamplesPerAge = 1024, 16
	minSampleInterval                  = 10 * time.Millisecond
	minStoredSampleInterval            = time.Second
	// thinningInterval samples are added between two thinnings.
	thinningInterval = 4096
	// A leader of release 0.3.0 writes a cut within maxCutLag of its time.
	maxCutLag = time.Second
)

// Ages bounds the age of each version from below. It is safe for concurrent use, and its zero value knows no age.
//
// Invariant: an age is a sum of intervals that monotonic clocks have measured since the version was written. No wall clock contributes,
// so time during which no node ran does not count. Ages pass to other nodes and processes in a ledger.TimeEvidence.
// Every instant is of the monotonic clock.
type Ages struct {
	mutex  sync.Mutex
	origin time.Time
	// samples ascend by both fields.
	samples      []ageSample
	thinnedCount int
}

// ageSample states that version was written by the instant offset after Ages.origin.
type ageSample struct {
	version ledger.Version
	offset  time.Duration
}

// AddSample notes that the committed version had at least age at now.
func (a *Ages) AddSample(now time.Time, version ledger.Version, age time.Duration) {
	if version == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.samples) == 0 {
		a.origin = now
	}
	added := ageSample{version, now.Sub(a.origin) - age}
	end := a.findSample(version)
	if end < len(a.samples) && a.samples[end].offset <= added.offset {
		return
	}
	start := end
	for start > 0 && a.samples[start-1].offset >= added.offset {
		start--
	}
	if end < len(a.samples) && a.samples[end].version == version {
		end++
	}
	a.samples = slices.Replace(a.samples, start, end, added)
}

// findSample returns the index of the first sample that covers version.
func (a *Ages) findSample(version ledger.Version) int {
	return sort.Search(len(a.samples), func(index int) bool { return a.samples[index].version >= version })
}

// GetAge returns 0 for a version without a sample.
func (a *Ages) GetAge(now time.Time, version ledger.Version) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index := a.findSample(version); index < len(a.samples) {
		return now.Sub(a.origin) - a.samples[index].offset
	}
	return 0
}

// FindLastVersion returns the highest version since which duration has really passed, or 0.
func (a *Ages) FindLastVersion(now time.Time, duration time.Duration) ledger.Version {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	limit := now.Sub(a.origin) - duration - duration/driftDivisor
	if count := sort.Search(len(a.samples), func(index int) bool { return a.samples[index].offset > limit }); count > 0 {
		return a.samples[count-1].version
	}
	return 0
}

// ThinSamples bounds the memory. state is the applied one.
func (a *Ages) ThinSamples(now time.Time, state *State) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.samples) >= a.thinnedCount+thinningInterval {
		a.samples = a.selectSamples(now, state.listBucketEnds(), samplesPerAge, minSampleInterval)
		a.thinnedCount = len(a.samples)
	}
}

// ListAges returns the ages for a ledger.TimeEvidence. They are exact for the buckets of state and for exactVersions.
func (a *Ages) ListAges(now time.Time, state *State, exactVersions []ledger.Version) (ages []ledger.VersionAge) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, sample := range a.selectSamples(now, append(state.listBucketEnds(), exactVersions...), storedSamplesPerAge, minStoredSampleInterval) {
		if age := now.Sub(a.origin) - sample.offset; age >= 0 {
			ages = append(ages, ledger.VersionAge{Version: sample.version, Age: min(age, ledger.MaxVersionAge)})
		}
	}
	return ages
}

// selectSamples omits each sample that a later one follows closely, unless it gives the age of one of exactVersions.
func (a *Ages) selectSamples(now time.Time, exactVersions []ledger.Version, countPerAge, minInterval time.Duration) (selected []ageSample) {
	isRequired := make([]bool, len(a.samples)+1)
	for _, version := range exactVersions {
		isRequired[a.findSample(version)] = true
	}
	nowOffset := now.Sub(a.origin)
	for index, sample := range slices.Backward(a.samples) {
		if len(selected) == 0 || isRequired[index] || selected[len(selected)-1].offset-sample.offset > max((nowOffset-sample.offset)/countPerAge, minInterval) {
			selected = append(selected, sample)
		}
	}
	slices.Reverse(selected)
	return selected
}

// AdoptRecordTimes dates the buckets through lastVersion as release 0.3.0 did, for which the ledger's time at now was ledgerTime. It skips the buckets through
// the time uncertainUntil, and each policy with a backlog, which may be new: this release writes the evidence before it ends a backlog.
// It adopts nothing if a cut is overdue at ledgerTime. That release would have written the cut, so it has never seen that time.
func (a *Ages) AdoptRecordTimes(now time.Time, state *State, lastVersion ledger.Version, ledgerTime, uncertainUntil ledger.Timestamp) {
	if addDuration(state.GetNextCutTime(), maxCutLag) < ledgerTime {
		return
	}
	for _, policy := range state.GetPolicies() {
		for _, adopted := range policy.buckets {
			if !policy.HasBacklog && adopted.lastVersion <= lastVersion && uncertainUntil < adopted.latestTime && adopted.latestTime < ledgerTime {
				a.AddSample(now, adopted.lastVersion, min(ledgerTime.Subtract(adopted.latestTime), ledger.MaxVersionAge))
			}
		}
	}
}

func (s *State) listBucketEnds() (versions []ledger.Version) {
	for _, policy := range s.GetPolicies() {
		versions = append(versions, policy.Since)
		for index := range policy.buckets {
			versions = append(versions, policy.buckets[index].lastVersion)
		}
	}
	return versions
}

// IsCutSafe reports whether every key that BuildCutWrite removes at recordTime has really outlived its policy at now.
// A replica accepts no cut that omits a due bucket, so one bucket in doubt withholds the cuts of all policies.
func (s *State) IsCutSafe(recordTime ledger.Timestamp, ages *Ages, now time.Time) bool {
	for policyIndex := range s.GetPolicies() {
		policy := &s.Policies[policyIndex]
		var through ledger.Version
		for index := 0; policy.getDueTime(index) <= recordTime; index++ {
			if policy.buckets[index].keyCount > 0 {
				through = policy.buckets[index].lastVersion
			}
		}
		if through != 0 && through > ages.FindLastVersion(now, policy.GetDuration()) {
			return false
		}
	}
	return true
}
