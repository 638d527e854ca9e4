package audit

import (
	"context"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/pipeline"
	"hubbard.example/ledgerkv/internal/model/rulecheck"
	"hubbard.example/ledgerkv/internal/model/writesort"
	"hubbard.example/ledgerkv/ledger"
)

// recordJob is consecutive records, whose writes one worker sorts. It retains what replayer needs to join the results.
type recordJob struct {
	batches   []*recordBatch
	sizeBytes int
	// rulesValue is the value of ledger.RulesKey before the first record, or nil.
	rulesValue []byte

	runs             []writesort.RunFile
	last             Location
	lastID           ledger.TransactionID
	copiedParent     *ledger.Parent
	transactionCount uint64
	digestChange     ledger.StateDigest
	snapshots        []snapshotPoint
	horizons         horizonList
	retention        retentionRecords
	probes           rulecheck.ProbeSource
	// err follows the snapshots in ledger order.
	err error
}

// sortRecords is the first pass. It adds the writes after r.point to the sorter, checks the snapshots, and advances r.point.
func (r *replayer) sortRecords(ctx context.Context) (err error) {
	var coverage Coverage
	selector := recordSelector{versions: Range{From: r.base.LastID.Version + 1, To: r.options.To}, start: ledger.Checkpoint{Version: r.base.LastID.Version, Root: r.base.Root}, needsEndRoot: r.options.SaveState != nil}
	selector.needsEarlyRead = writesRules
	rulesValue := r.base.Rules
	err = pipeline.RunLimited(ctx, r.sorter.WorkerCount, func(submit func(*recordJob) error) (err error) {
		job := &recordJob{rulesValue: rulesValue}
		coverage, err = r.source.readSignedBatches(ctx, selector, func(batch *recordBatch) (err error) {
			job.batches, job.sizeBytes = append(job.batches, batch), job.sizeBytes+batch.sizeBytes
			if rulesValue, err = findRulesValue(batch, rulesValue); err == nil && job.sizeBytes >= r.sorter.JobBytes {
				err = submit(job)
				job = &recordJob{rulesValue: rulesValue}
			}
			return err
		})
		// A failure in the earlier records takes precedence.
		if submitErr := submit(job); err == nil {
			err = submitErr
		}
		return err
	}, func(_ context.Context, job *recordJob) (*recordJob, error) {
		job.err = job.sortWrites(r.sorter)
		return job, nil
	}, func(job *recordJob) error { return r.addRecordJob(ctx, job) })
	r.cuts.Samples = thinTimeSamples(r.cuts.Samples)
	r.point.Rules, r.point.Horizon, r.point.HasProbeLikeKey = rulesValue, r.horizons.getHorizonBefore(r.point.LastID.Version+1), r.probes.HasProbeLikeKey
	if r.point.retentionPoint = r.cuts.retentionPoint; coverage.end.Version != 0 {
		r.point.Root, r.point.Checkpoint = coverage.end.Root, coverage.keptCheckpoint
	}
	switch to, last := r.options.To, r.point.LastID.Version; {
	case err != nil:
	case coverage.lastVersion < max(to, r.base.LastID.Version):
		err = fmt.Errorf("cannot replay to version %d: ledger ends at version %d", max(to, r.base.LastID.Version), coverage.lastVersion)
	case last < to && coverage.UnsignedCount > 0:
		err = fmt.Errorf("%w: cannot replay to version %d: the checkpoints cover version %d", ErrUnsigned, to, coverage.SignedVersion)
	case r.copiedParent != nil && r.transactionCount < r.copiedParent.KeyCount:
		err = fmt.Errorf("%w: at version %d, the restore that created this ledger had copied %d of %d keys", ErrHistoryUnavailable, last, r.transactionCount, r.copiedParent.KeyCount)
	case selector.needsEndRoot && (r.point.Checkpoint == nil || max(coverage.end.Version, r.base.LastID.Version) != last):
		err = fmt.Errorf("cannot save the state at version %d: no checkpoint covers it", last)
	case r.snapshot != nil:
		err = r.snapshot.confirmSigners(coverage)
	}
	if err == nil && coverage.lastVersion+1 < r.options.From {
		err = fmt.Errorf("cannot replay from version %d: ledger ends at version %d", r.options.From, coverage.lastVersion)
	}
	return err
}

func writesRules(record *ledger.Record) bool {
	for index := range record.Writes {
		if string(record.Writes[index].Key) == ledger.RulesKey {
			return true
		}
	}
	return false
}

// findRulesValue returns the value of ledger.RulesKey after batch. A batch that writes that key has its frames.
func findRulesValue(batch *recordBatch, value []byte) ([]byte, error) {
	if batch.frames == nil {
		return value, nil
	}
	err := batch.visitRecords(func(record *ledger.Record, _ Location) error {
		for index := range record.Writes {
			if write := &record.Writes[index]; string(write.Key) == ledger.RulesKey {
				value = append([]byte{}, write.Value...)
			}
		}
		return nil
	})
	return value, err
}

func (j *recordJob) sortWrites(sorter *writesort.Sorter) (err error) {
	if j.rulesValue != nil {
		if j.probes.Rules, err = ledger.DecodeRules(j.rulesValue); err != nil {
			return err
		}
	}
	// Encoded writes are slightly larger than their records.
	maxRunBytes := sorter.JobBytes + sorter.JobBytes/4
	content := make([]byte, 0, min(maxRunBytes, 2*j.sizeBytes))
	flushRun := func() error {
		run, err := sorter.WriteSortedRun(content)
		j.runs, content = append(j.runs, run), content[:0]
		return err
	}
	var reader batchReader
	defer reader.closeChunk()
	var buffer []byte
	for index, batch := range j.batches {
		if j.batches[index] = nil; batch.frames == nil {
			if err := reader.readFrames(batch, buffer); err != nil {
				return err
			}
			buffer = batch.frames
		}
		if err := batch.visitRecords(func(record *ledger.Record, location Location) (err error) {
			if content, err = j.addRecord(content, record, location); err != nil {
				return &CheckError{Location: location, Err: err}
			} else if len(content) >= maxRunBytes {
				return flushRun()
			}
			return nil
		}); err != nil {
			return err
		}
	}
	if len(content) == 0 {
		return nil
	}
	return flushRun()
}

// addRecord appends the writes and the probes of record to content.
func (j *recordJob) addRecord(content []byte, record *ledger.Record, location Location) (_ []byte, err error) {
	if record.ID == ledger.GenesisID {
		if j.copiedParent, err = parseCopiedParent(record); err != nil {
			return nil, err
		}
	} else if record.Kind == ledger.KindTransaction {
		j.transactionCount++
	}
	j.last, j.lastID = location, record.ID
	j.digestChange.ApplyRecord(record)
	j.retention.addRecord(record, location)
	if err := j.horizons.addRecord(record); err != nil {
		return nil, err
	}
	if record.Kind == ledger.KindSnapshot {
		recorded, err := parseStateDigest(record)
		if err == nil {
			j.snapshots = append(j.snapshots, snapshotPoint{location: location, recorded: recorded, digestChange: j.digestChange})
		}
		return content, err
	}
	for index := range record.Writes {
		content = writesort.AppendWrite(content, record.ID, &record.Writes[index])
	}
	return j.probes.AppendProbes(content, record)
}

// addRecordJob takes the jobs in ledger order.
func (r *replayer) addRecordJob(ctx context.Context, job *recordJob) error {
	for _, snapshot := range job.snapshots {
		if err := snapshot.checkDigest(r.point.StateDigest); err != nil {
			return &CheckError{Location: snapshot.location, Err: err}
		}
	}
	if job.err != nil || job.lastID.Version == 0 {
		return job.err
	}
	if err := r.probes.AddKeyKinds(job.probes.HasProbes, job.probes.HasProbeLikeKey); err != nil {
		return &CheckError{Location: job.last, Err: err}
	}
	if err := r.cuts.addRecords(ctx, job.retention); err != nil {
		return err
	}
	for _, change := range job.horizons {
		r.horizons.addChange(change)
	}
	if job.copiedParent != nil {
		r.copiedParent = job.copiedParent
	}
	r.point.LastID, r.transactionCount, r.sorter.Runs = job.lastID, r.transactionCount+job.transactionCount, append(r.sorter.Runs, job.runs...)
	r.point.StateDigest.AddHash(ledger.Hash(job.digestChange))
	r.reportProgress(ReplayProgress{Version: job.lastID.Version})
	return nil
}
