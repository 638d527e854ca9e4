package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// A cut is due if its record is a policy's duration later than each put that it removes. A delete by ledger.RetentionPrincipal
// is also due if the ledger.TimeEvidence before it states that age, since the record times stand still while they are ahead of the clocks.

const (
	// The time of a version is known to within timeSampleInterval, or its age over timeSamplesPerAge.
	timeSampleInterval = 100 * time.Millisecond
	timeSamplesPerAge  = 1024
	maxTimeSampleCount = 1 << 16
)

// timeSample is the time of one record, and so a lower bound for the later ones.
type timeSample struct {
	Version ledger.Version   `json:"version"`
	Time    ledger.Timestamp `json:"time"`
}

func thinTimeSamples(samples []timeSample) []timeSample {
	if len(samples) == 0 {
		return nil
	}
	kept, newest := samples[:1], samples[len(samples)-1]
	for _, sample := range samples[1:] {
		if sample.Time-kept[len(kept)-1].Time >= (newest.Time-sample.Time)/timeSamplesPerAge {
			kept = append(kept, sample)
		}
	}
	return kept
}

// retentionDeletes is the writes of clients' keys in one record of ledger.RetentionPrincipal.
type retentionDeletes struct {
	firstKey, lastKey []byte
	// lastVersion is the newest put that they remove.
	lastVersion ledger.Version
	hasPut      bool
}

// summarizeDeletes returns nil for a record without such writes.
func summarizeDeletes(record *ledger.Record) (deletes *retentionDeletes) {
	for index := range record.Writes {
		write := &record.Writes[index]
		if bytes.HasPrefix(write.Key, []byte(ledger.SystemKeyPrefix)) {
			continue
		}
		switch {
		case deletes == nil:
			deletes = &retentionDeletes{firstKey: write.Key, lastKey: write.Key}
		case bytes.Compare(write.Key, deletes.firstKey) < 0:
			deletes.firstKey = write.Key
		case bytes.Compare(write.Key, deletes.lastKey) > 0:
			deletes.lastKey = write.Key
		}
		if deletes.hasPut = deletes.hasPut || !write.Delete; write.Replaces {
			deletes.lastVersion = max(deletes.lastVersion, write.PreviousVersion)
		}
	}
	if deletes != nil {
		deletes.firstKey, deletes.lastKey = bytes.Clone(deletes.firstKey), bytes.Clone(deletes.lastKey)
	}
	return deletes
}

func (h *cutHistory) checkDeletesAreDue(ctx context.Context, deletes *retentionDeletes, now ledger.Timestamp) error {
	index := slices.IndexFunc(h.Policies, func(policy ledger.RetentionPolicy) bool {
		return bytes.HasPrefix(deletes.firstKey, []byte(policy.Prefix)) && bytes.HasPrefix(deletes.lastKey, []byte(policy.Prefix))
	})
	switch {
	case deletes.hasPut:
		return fmt.Errorf("principal %s puts a key, expected only deletes", ledger.RetentionPrincipal)
	case index < 0:
		return fmt.Errorf("principal %s deletes keys from %.200q to %.200q without a retention policy", ledger.RetentionPrincipal, deletes.firstKey, deletes.lastKey)
	case deletes.lastVersion <= h.Evidence.FindLastVersion(h.Policies[index].GetDuration()):
		return nil
	}
	return h.checkVersionIsDue(ctx, "a delete under", &h.Policies[index], deletes.lastVersion, now)
}

func (h *cutHistory) checkCutIsDue(ctx context.Context, cut ledger.Cut, now ledger.Timestamp) error {
	index := slices.IndexFunc(h.Policies, func(policy ledger.RetentionPolicy) bool { return policy.Prefix == cut.Prefix })
	if index < 0 {
		return fmt.Errorf("the cut of prefix %q advances without a retention policy", cut.Prefix)
	}
	return h.checkVersionIsDue(ctx, "the cut of", &h.Policies[index], cut.Through, now)
}

func (h *cutHistory) checkVersionIsDue(ctx context.Context, subject string, policy *ledger.RetentionPolicy, version ledger.Version, now ledger.Timestamp) (err error) {
	var putTime ledger.Timestamp
	if count := sort.Search(len(h.Samples), func(index int) bool { return h.Samples[index].Version > version }); count > 0 {
		putTime = h.Samples[count-1].Time
	} else if putTime, err = h.readEarlierTime(ctx, version, now-ledger.Timestamp(policy.GetDuration().Microseconds())); errors.Is(err, ErrPruned) || errors.Is(err, ErrHistoryUnavailable) {
		h.uncheckedCount++
		return nil
	} else if err != nil {
		return &putTimeError{fmt.Errorf("read the time of version %d, which %s prefix %q removes: %w", version, subject, policy.Prefix, err)}
	}
	if age := now.Subtract(putTime); age < policy.GetDuration() {
		return fmt.Errorf("%s prefix %q removes version %d after at most %v, expected %v", subject, policy.Prefix, version, age, policy.GetDuration())
	}
	return nil
}

// putTimeError is a failure to read an earlier record, which is no fault of the removal.
type putTimeError struct{ error }

// readEarlierTime returns the time of a version that precedes the samples, or any later time through limit.
// One search for the last record at limit serves all the deletes of a pass.
func (h *cutHistory) readEarlierTime(ctx context.Context, version ledger.Version, limit ledger.Timestamp) (recordTime ledger.Timestamp, _ error) {
	if version <= h.lastBoundary.Version && h.lastBoundary.Time <= limit {
		return h.lastBoundary.Time, nil
	}
	source, _ := h.source.deferCoverageReport()
	// The read of the record itself reports any failure that matters.
	if boundary, err := source.findTimeBoundary(ctx, limit); err == nil && version <= boundary.lastID.Version {
		h.lastBoundary = timeSample{boundary.lastID.Version, boundary.lastTime}
		return boundary.lastTime, nil
	}
	if files, err := source.listFiles(Range{From: version}); err == nil && len(files) > 0 && files[0].name.FirstVersion > version {
		return 0, ErrPruned // An auditor may keep only the chunks after its saved state, and a backup may omit the history.
	}
	err := source.ReadRecords(ctx, Range{From: version, To: version}, func(record *ledger.Record) error {
		recordTime = record.Time
		return nil
	})
	return recordTime, err
}
