package fingerprint

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

const (
	sampleCount    = 1024
	minSampleCount = sampleCount / 4
	maxSampleBytes = 64
	// Every sampleInterval-th key is a sample, and more until there are sampleCount.
	sampleInterval, initialSampleInterval = 256, 4
	// windowLength adjacent samples define a prefix, which is then likely to cover their unsampled neighbours.
	windowLength = 16
	// A prefix is used only for minSupport samples that have no longer one, so a few stray keys do not select all rows.
	minSupport = windowLength / 2
)

// Prefixes is sorted, and no element is a prefix of another.
type Prefixes [][]byte

// skipBefore returns the prefixes of key and of later keys.
func (p Prefixes) skipBefore(key []byte) Prefixes {
	return p[sort.Search(len(p), func(index int) bool { return !precedesKey(p[index], key) }):]
}

// precedesKey reports whether all keys under prefix are less than key.
func precedesKey(prefix, key []byte) bool {
	return bytes.Compare(prefix, key[:min(len(prefix), len(key))]) < 0
}

// CoversKey reports whether key has one of the prefixes.
func (p Prefixes) CoversKey(key []byte) bool {
	remaining := p.skipBefore(key)
	return len(remaining) > 0 && bytes.HasPrefix(key, remaining[0])
}

// advanceTo is CoversKey for ascending keys.
func (p *Prefixes) advanceTo(key []byte) bool {
	for ; len(*p) > 0; *p = (*p)[1:] {
		if prefix := (*p)[0]; bytes.HasPrefix(key, prefix) {
			return true
		} else if !precedesKey(prefix, key) {
			break
		}
	}
	return false
}

// Demand infers which keys have conditions on their values. In the main job those are half of all keys, and are too many
// and too seldom used for a cache to learn them one by one. The zero value has seen no key. It is safe for concurrent use.
type Demand struct {
	keyCount atomic.Uint64

	mutex      sync.Mutex
	samples    [][]byte
	nextSample int
	// assumed replaces the inferred prefixes until there are minSampleCount samples.
	assumed Prefixes
}

// RecordKey counts a lookup that has an eligible payload.
func (d *Demand) RecordKey(key []byte) {
	count := d.keyCount.Add(1)
	if count%initialSampleInterval != 0 || count > sampleCount*initialSampleInterval && count%sampleInterval != 0 {
		return
	}
	sample := bytes.Clone(key[:min(len(key), maxSampleBytes)])
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.samples) < sampleCount {
		d.samples = append(d.samples, sample)
	} else {
		d.samples[d.nextSample], d.nextSample = sample, (d.nextSample+1)%sampleCount
	}
}

// AssumePrefixes supplies the demand of an earlier process, for the tables that are written before clients return.
// Only the first call with a prefix has an effect.
func (d *Demand) AssumePrefixes(prefixes Prefixes) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.assumed) == 0 {
		d.assumed = prefixes
	}
}

// GetPrefixes returns prefixes that cover nearly all of the recently recorded keys.
func (d *Demand) GetPrefixes() Prefixes {
	d.mutex.Lock()
	samples, assumed := slices.Clone(d.samples), d.assumed
	d.mutex.Unlock()
	if len(samples) < minSampleCount && len(assumed) > 0 {
		return assumed
	}
	return inferPrefixes(samples)
}

// inferPrefixes reorders samples.
func inferPrefixes(samples [][]byte) (prefixes Prefixes) {
	slices.SortFunc(samples, bytes.Compare)
	samples = slices.CompactFunc(samples, bytes.Equal)
	// lengths has the longest common prefix of any window that includes the sample.
	lengths, width := make([]int, len(samples)), min(windowLength, len(samples))
	for start := 0; start+width <= len(samples) && width > 0; start++ {
		first, last, length := samples[start], samples[start+width-1], 0
		for length < min(len(first), len(last)) && first[length] == last[length] {
			length++
		}
		for index := start; index < start+width; index++ {
			lengths[index] = max(lengths[index], length)
		}
	}
	supports := map[string]int{}
	for index, sample := range samples {
		prefix := sample[:lengths[index]]
		if supports[string(prefix)]++; supports[string(prefix)] == minSupport {
			prefixes = append(prefixes, prefix)
		}
	}
	slices.SortFunc(prefixes, bytes.Compare)
	shortest := prefixes[:0]
	for _, prefix := range prefixes {
		if len(shortest) == 0 || !bytes.HasPrefix(prefix, shortest[len(shortest)-1]) {
			shortest = append(shortest, prefix)
		}
	}
	return shortest
}
