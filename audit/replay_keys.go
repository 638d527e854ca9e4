package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/model/rulecheck"
	"hubbard.example/ledgerkv/internal/model/writesort"
	"hubbard.example/ledgerkv/ledger"
)

// checkedJob is a mergeJob whose writes before validCount follow their predecessors in it. The first has none there.
type checkedJob struct {
	*writesort.MergeJob
	validCount int
	// startsKey is indexed like writes.
	startsKey []bool
}

// keyVisitor is the second pass. It sees the writes of one key at a time, in order.
type keyVisitor struct {
	*replayer
	ctx   context.Context
	visit func(*Entry) error
	// saved is nil unless the state is saved.
	saved    *writesort.RunWriter
	rules    rulecheck.Checker
	previous writesort.Write
	entry    Entry
	buffer   []byte
	keyCount uint64
}

// visitKeys checks each write against its predecessor and the rules, and returns the number of live keys. baseKeys may be nil.
func (r *replayer) visitKeys(ctx context.Context, baseKeys *writesort.RunReader, visit func(*Entry) error) (keyCount uint64, err error) {
	visitor := &keyVisitor{replayer: r, ctx: ctx, visit: visit}
	if r.options.SaveState != nil {
		if visitor.saved, err = startSavedState(r.options.SaveState, r.point); err != nil {
			return 0, fmt.Errorf("save the state: %w", err)
		}
	}
	progress := ReplayProgress{Version: r.point.LastID.Version, TotalBytes: r.sorter.CountMergedBytes() + r.options.StateBytes}
	reportBytes := func(sizeBytes int64) {
		progress.MergedBytes = min(progress.MergedBytes+sizeBytes, progress.TotalBytes)
		r.reportProgress(progress)
	}
	if err := r.sorter.ReduceRuns(ctx, reportBytes); err != nil {
		return 0, err
	}
	err = writesort.MergeRuns(ctx, r.sorter, r.sorter.Runs, baseKeys, r.checkJob, func(job checkedJob) error {
		reportBytes(job.InputBytes)
		return visitor.addJob(job)
	})
	if err == nil {
		err = visitor.finishKey()
	}
	if err == nil {
		err = r.cuts.checkRemovals()
	}
	if err == nil && visitor.saved != nil {
		if err = visitor.saved.FinishRun(); err != nil {
			err = fmt.Errorf("save the state: %w", err)
		}
	}
	return visitor.keyCount, err
}

func (r *replayer) checkJob(job *writesort.MergeJob) (checkedJob, error) {
	checked := checkedJob{MergeJob: job, validCount: min(len(job.Writes), 1), startsKey: make([]bool, len(job.Writes))}
	for ; checked.validCount < len(job.Writes); checked.validCount++ {
		var err error
		if checked.startsKey[checked.validCount], err = r.checkWrite(job.Writes[checked.validCount-1], job.Writes[checked.validCount]); err != nil {
			break // addJob repeats the check, after those of the earlier keys.
		}
	}
	return checked, nil
}

// checkWrite compares write with the one before it in the sort, which is nil for the first.
func (r *replayer) checkWrite(previous, write writesort.Write) (startsKey bool, err error) {
	key, version, linkedVersion := write.GetKey(), write.GetVersion(), write.GetPreviousVersion()
	startsKey = previous == nil || !bytes.Equal(previous.GetKey(), key)
	if version <= r.base.LastID.Version || r.probes.IsProbe(key) {
		return startsKey, nil
	}
	var previousVersion ledger.Version
	if !startsKey {
		previousVersion = previous.GetVersion()
	}
	exists := !startsKey && !previous.HasFlag(writesort.FlagDelete) && r.cuts.findRemoval(previous, version) == nil
	// A write may omit the link to a delete or an expired put at or below the horizon, and a saved state omits those.
	isLinkExpired := linkedVersion == 0 && !exists && previousVersion <= r.horizons.getHorizonBefore(version) || startsKey && linkedVersion <= r.base.Horizon
	switch {
	case previousVersion == version:
		err = errors.New("record writes the key more than once")
	case linkedVersion != previousVersion && !isLinkExpired:
		err = fmt.Errorf("previous version is %d, replay computed %d", linkedVersion, previousVersion)
	case write.HasFlag(writesort.FlagReplaces) != exists:
		err = fmt.Errorf("replaces flag is %t, replay computed %t", !exists, exists)
	case exists:
		if actual, expected := ledger.Hash(write[write.GetKeyEnd():]), ledger.HashEntry(key, previousVersion, previous.GetValue()); actual != expected {
			err = fmt.Errorf("replaced hash is %s, replay computed %s", actual, expected)
		}
	}
	return startsKey, err
}

func (v *keyVisitor) addJob(job checkedJob) error {
	for index, write := range job.Writes {
		startsKey, linkErr := job.startsKey[index], error(nil)
		if index == 0 || index == job.validCount {
			startsKey, linkErr = v.checkWrite(v.previous, write)
		}
		var isExpired bool
		var err error
		if startsKey {
			err = v.finishKey()
		} else if linkErr == nil {
			isExpired, err = v.endExpiredPut(write.GetVersion())
		}
		if err != nil {
			return err
		}
		switch key := write.GetKey(); {
		case linkErr != nil:
			return locateError(v.ctx, v.source, write.GetVersion(), fmt.Errorf("write of key %.200q: %w", key, linkErr))
		case v.probes.IsProbe(key):
			v.rules.AddProbe(key, write.GetVersion())
		case startsKey || isExpired || v.previous.HasFlag(writesort.FlagDelete):
			v.rules.CreatedAt = write.GetVersion()
		case write.HasFlag(writesort.FlagDelete):
			if err := v.checkRules(key, write.GetVersion()); err != nil {
				return err
			}
		}
		v.previous = write
	}
	return nil
}

func (v *keyVisitor) checkRules(key []byte, lastVersion ledger.Version) error {
	if version, err := v.rules.FindViolation(key, lastVersion); err != nil {
		return locateError(v.ctx, v.source, version, err)
	}
	return nil
}

// finishKey takes previous as the last write of its key.
func (v *keyVisitor) finishKey() error {
	last := v.previous
	if last == nil || v.probes.IsProbe(last.GetKey()) {
		return nil
	}
	isExpired, err := v.endExpiredPut(v.point.LastID.Version + 1)
	if err != nil {
		return err
	}
	isLive := !last.HasFlag(writesort.FlagDelete) && !isExpired
	if v.saved != nil && (isLive || last.GetVersion() > v.point.Horizon) {
		saved := ledger.Write{Key: last.GetKey(), Delete: !isLive}
		if isLive {
			saved.Value, saved.Expires = last.GetValue(), last.HasFlag(writesort.FlagExpires)
		}
		v.buffer = writesort.AppendWrite(v.buffer[:0], last.GetID(), &saved)
		if err := v.saved.AddWrite(v.buffer); err != nil {
			return fmt.Errorf("save the state: %w", err)
		}
	}
	if !isLive {
		return nil
	}
	if err := v.checkRules(last.GetKey(), v.point.LastID.Version); err != nil {
		return err
	}
	v.keyCount++
	// The writes are shared, so the caller gets copies that it may change.
	v.entry = Entry{Key: append(v.entry.Key[:0], last.GetKey()...), Value: append(v.entry.Value[:0], last.GetValue()...), TransactionID: last.GetID()}
	return v.visit(&v.entry)
}
