package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"hubbard.example/ledgerkv/internal/model/writesort"
	"hubbard.example/ledgerkv/ledger"
)

// A cut removes keys without writing them. The first pass of Replay lists the cuts and checks that each was due. The
// second takes an expired put for one that its cut has deleted, and sums those puts for comparison with the cut's record.

// retentionWrite is a write of ledger.RetentionKey, ledger.CutsKey or ledger.TimeEvidenceKey, or else the deletes of one record.
type retentionWrite struct {
	location Location
	time     ledger.Timestamp
	key      string
	value    []byte
	deletes  *retentionDeletes
}

// retentionRecords is what consecutive records contribute to a cutHistory.
type retentionRecords struct {
	samples []timeSample
	writes  []retentionWrite
}

func (r *retentionRecords) addRecord(record *ledger.Record, location Location) {
	if len(r.samples) == 0 || int64(record.Time-r.samples[len(r.samples)-1].Time) >= timeSampleInterval.Microseconds() {
		r.samples = append(r.samples, timeSample{record.ID.Version, record.Time})
	}
	if string(record.Principal) == ledger.RetentionPrincipal {
		if deletes := summarizeDeletes(record); deletes != nil {
			r.writes = append(r.writes, retentionWrite{location: location, time: record.Time, deletes: deletes})
		}
	}
	for index := range record.Writes {
		switch write := &record.Writes[index]; string(write.Key) {
		case ledger.CutsKey, ledger.RetentionKey, ledger.TimeEvidenceKey:
			r.writes = append(r.writes, retentionWrite{location: location, time: record.Time, key: string(write.Key), value: bytes.Clone(write.Value)})
		}
	}
}

// retentionPoint is the decoded values of those keys at one version, and the times of the versions through it.
type retentionPoint struct {
	Policies []ledger.RetentionPolicy `json:"retention_policies,omitempty"`
	Cuts     ledger.Cuts              `json:"cuts,omitempty"`
	Evidence ledger.TimeEvidence      `json:"time_evidence,omitzero"`
	// Samples lacks the versions through a snapshot, and through a state that release 0.3.0 has saved.
	Samples []timeSample `json:"time_samples,omitempty"`
	// The flag expires is known of the puts from FirstFlaggedVersion on. Such a base has 0.
	FirstFlaggedVersion ledger.Version `json:"first_flagged_version,omitzero"`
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
	// source has the times of the versions before Samples. lastBoundary is the last record that a search there has found.
	source       Source
	lastBoundary timeSample
	// uncheckedCount records remove a version whose record source lacks.
	uncheckedCount int
	prefixes       []prefixSteps
	// records omits the one that stands for a saved state.
	records []*cutRecord
}

// startAt continues from the state at version.
func (h *cutHistory) startAt(point retentionPoint, version ledger.Version) {
	h.retentionPoint = point
	h.FirstFlaggedVersion = cmp.Or(point.FirstFlaggedVersion, version+1)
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
func (h *cutHistory) addRecords(ctx context.Context, records retentionRecords) (err error) {
	h.Samples = append(h.Samples, records.samples...)
	for _, write := range records.writes {
		switch write.key {
		case ledger.RetentionKey:
			h.Policies = ledger.GetRetentionInForce(write.value, ledger.TransactionID{}).Policies
		case ledger.TimeEvidenceKey:
			h.Evidence, err = ledger.DecodeTimeEvidence(write.value, write.location.Version)
		case ledger.CutsKey:
			err = h.addCut(ctx, write)
		default:
			err = h.checkDeletesAreDue(ctx, write.deletes, write.time)
		}
		if readErr, isReadError := errors.AsType[*putTimeError](err); isReadError {
			return readErr.error
		} else if err != nil {
			return &CheckError{Location: write.location, Err: err}
		}
	}
	if len(h.Samples) > maxTimeSampleCount {
		h.Samples = thinTimeSamples(h.Samples)
	}
	return nil
}

func (h *cutHistory) addCut(ctx context.Context, write retentionWrite) error {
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
		if err := h.checkCutIsDue(ctx, cut, write.time); err != nil {
			return err
		}
		h.addStep(cut, record)
	}
	h.Cuts, h.records = change.Cuts, append(h.records, record)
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
	if put.GetVersion() >= v.cuts.FirstFlaggedVersion && !put.HasFlag(writesort.FlagExpires) {
		return true, &CheckError{Location: record.location, Err: fmt.Errorf("a cut removes key %.200q, whose put at version %d lacks the flag expires", put.GetKey(), put.GetVersion())}
	}
	record.digest.AddHash(ledger.HashEntry(put.GetKey(), put.GetVersion(), put.GetValue()))
	record.count++
	return true, v.checkRules(put.GetKey(), record.location.Version)
}
