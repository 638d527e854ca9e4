package audit

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"time"

	"hubbard.example/ledgerkv/internal/model/writesort"
	"hubbard.example/ledgerkv/ledger"
)

// A cut removes keys without writing them. The first pass of Replay lists the cuts and checks that each was due. The
// second takes an expired put for one that its cut has deleted, and sums those puts for comparison with the cut's record.

const (
	// The time of a version is known to within timeSampleInterval, or its age over timeSamplesPerAge.
	timeSampleInterval = 100 * time.Millisecond
	timeSamplesPerAge  = 1024
	maxTimeSampleCount = 1 << 16
)

// timeSample is the time of one record, and so a lower bound for the later ones.
type timeSample struct {
	version ledger.Version
	time    ledger.Timestamp
}

// retentionWrite is a write of ledger.RetentionKey or ledger.CutsKey.
type retentionWrite struct {
	location Location
	time     ledger.Timestamp
	isCut    bool
	value    []byte
}

// retentionRecords is what consecutive records contribute to a cutHistory.
type retentionRecords struct {
	samples []timeSample
	writes  []retentionWrite
}

func (r *retentionRecords) addRecord(record *ledger.Record, location Location) {
	if len(r.samples) == 0 || int64(record.Time-r.samples[len(r.samples)-1].time) >= timeSampleInterval.Microseconds() {
		r.samples = append(r.samples, timeSample{record.ID.Version, record.Time})
	}
	for index := range record.Writes {
		if write := &record.Writes[index]; string(write.Key) == ledger.CutsKey || string(write.Key) == ledger.RetentionKey {
			r.writes = append(r.writes, retentionWrite{location, record.Time, string(write.Key) == ledger.CutsKey, bytes.Clone(write.Value)})
		}
	}
}

// retentionPoint is the decoded values of ledger.RetentionKey and ledger.CutsKey at one version.
type retentionPoint struct {
	Policies []ledger.RetentionPolicy `json:"retention_policies,omitempty"`
	Cuts     ledger.Cuts              `json:"cuts,omitempty"`
}

// cutRecord is one write of ledger.CutsKey, or all those through the version of a saved state.
type cutRecord struct {
	location Location
	// The record states the first two, and the second pass computes the others.
	statedDigest, digest ledger.StateDigest
	statedCount, count   uint64
}

// cutStep advances the cut of one prefix.
type cutStep struct {
	through ledger.Version
	record  *cutRecord
}

// prefixSteps holds the steps of one prefix in order.
type prefixSteps struct {
	prefix []byte
	steps  []cutStep
}

// cutHistory holds every cut of a replay.
type cutHistory struct {
	retentionPoint
	samples  []timeSample
	prefixes []prefixSteps
	// records omits the one that stands for a saved state.
	records []*cutRecord
}

// startAt continues from the state at version.
func (h *cutHistory) startAt(point retentionPoint, version ledger.Version) {
	h.retentionPoint = point
	for _, cut := range point.Cuts {
		h.addStep(cut, &cutRecord{location: Location{Version: version}})
	}
}

func (h *cutHistory) addStep(cut ledger.Cut, record *cutRecord) {
	index := slices.IndexFunc(h.prefixes, func(known prefixSteps) bool { return string(known.prefix) == cut.Prefix })
	if index < 0 {
		index, h.prefixes = len(h.prefixes), append(h.prefixes, prefixSteps{prefix: []byte(cut.Prefix)})
	}
	h.prefixes[index].steps = append(h.prefixes[index].steps, cutStep{cut.Through, record})
}

// addRecords takes the records in ledger order.
func (h *cutHistory) addRecords(records retentionRecords) error {
	h.samples = append(h.samples, records.samples...)
	for _, write := range records.writes {
		if !write.isCut {
			h.Policies = ledger.GetRetentionInForce(write.value, ledger.TransactionID{}).Policies
		} else if err := h.addCut(write); err != nil {
			return &CheckError{Location: write.location, Err: err}
		}
	}
	if len(h.samples) > maxTimeSampleCount {
		kept, newest := h.samples[:1], h.samples[len(h.samples)-1]
		for _, sample := range h.samples[1:] {
			if sample.time-kept[len(kept)-1].time >= (newest.time-sample.time)/timeSamplesPerAge {
				kept = append(kept, sample)
			}
		}
		h.samples = kept
	}
	return nil
}

func (h *cutHistory) addCut(write retentionWrite) error {
	change, err := ledger.DecodeCutChange(write.value, write.location.Version)
	if err != nil {
		return err
	}
	for _, previous := range h.Cuts {
		if through := change.Cuts.GetCut(previous.Prefix).Through; through < previous.Through {
			return fmt.Errorf("the cut of prefix %q is at version %d, expected at least %d", previous.Prefix, through, previous.Through)
		}
	}
	record := &cutRecord{location: write.location, statedDigest: change.RemovedDigest, statedCount: change.RemovedCount}
	for _, cut := range change.Cuts {
		if cut.Through == h.Cuts.GetCut(cut.Prefix).Through {
			continue
		}
		if err := h.checkCutIsDue(cut, write.time); err != nil {
			return err
		}
		h.addStep(cut, record)
	}
	h.Cuts, h.records = change.Cuts, append(h.records, record)
	return nil
}

func (h *cutHistory) checkCutIsDue(cut ledger.Cut, now ledger.Timestamp) error {
	index := slices.IndexFunc(h.Policies, func(policy ledger.RetentionPolicy) bool { return policy.Prefix == cut.Prefix })
	if index < 0 {
		return fmt.Errorf("the cut of prefix %q advances without a retention policy", cut.Prefix)
	}
	count := sort.Search(len(h.samples), func(index int) bool { return h.samples[index].version > cut.Through })
	if duration := h.Policies[index].GetDuration(); count > 0 && now.Subtract(h.samples[count-1].time) < duration {
		return fmt.Errorf("the cut of prefix %q removes version %d after at most %v, expected %v", cut.Prefix, cut.Through, now.Subtract(h.samples[count-1].time), duration)
	}
	return nil
}

// findRemoval returns the first record before version end whose cuts remove write, or nil.
func (h *cutHistory) findRemoval(write writesort.Write, end ledger.Version) (first *cutRecord) {
	for _, known := range h.prefixes {
		if write.HasFlag(writesort.FlagDelete) || !bytes.HasPrefix(write.GetKey(), known.prefix) {
			continue
		}
		index := sort.Search(len(known.steps), func(index int) bool { return known.steps[index].through >= write.GetVersion() })
		if index < len(known.steps) && known.steps[index].record.location.Version < end {
			first, end = known.steps[index].record, known.steps[index].record.location.Version
		}
	}
	return first
}

// checkRemovals follows the second pass.
func (h *cutHistory) checkRemovals() error {
	for _, record := range h.records {
		if record.digest != record.statedDigest || record.count != record.statedCount {
			return &CheckError{Location: record.location, Err: fmt.Errorf("the cuts have removed_count=%d removed_digest=%s, replay computed %d and %s",
				record.statedCount, record.statedDigest, record.count, record.digest)}
		}
	}
	return nil
}

// endExpiredPut reports whether a cut before version end has removed v.previous, and then adds it to that cut's sums.
func (v *keyVisitor) endExpiredPut(end ledger.Version) (isExpired bool, _ error) {
	put := v.previous
	record := v.cuts.findRemoval(put, end)
	if record == nil {
		return false, nil
	}
	// The deletion index lists no other put, so the key would lose its history.
	if put.GetVersion() > v.base.LastID.Version && !put.HasFlag(writesort.FlagExpires) {
		return true, &CheckError{Location: record.location, Err: fmt.Errorf("a cut removes key %.200q, whose put at version %d lacks the flag expires", put.GetKey(), put.GetVersion())}
	}
	record.digest.AddHash(ledger.HashEntry(put.GetKey(), put.GetVersion(), put.GetValue()))
	record.count++
	return true, v.checkRules(put.GetKey(), record.location.Version)
}
