package store

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/memtable"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// stagedBatch is a checked batch that has not yet changed the store.
type stagedBatch struct {
	progress
	// The values of writes lie in frames.
	frames     []byte
	writes     []memtable.Write
	isSnapshot bool
	// irregularVersion, unless 0, has a record that contradicts the snapshot interval. A leader of an
	// earlier release with a damaged trust.json could commit one, and it has the same effect on every replica.
	irregularVersion ledger.Version
	retention        retention.Editor
	record           ledger.Record // decode buffer
}

// ApplyEntry applies the next committed log entry; batch is nil for an empty
// one. The store retains batch.Frames, whose checksums the caller has verified.
// At a flush point it returns a Flush, which the caller passes to WriteFlush.
// After an error the store is unchanged; ErrDiverged reports an entry that does
// not follow from the applied state.
func (s *Store) ApplyEntry(position cluster.LogPosition, batch *transaction.Batch) (*Flush, error) {
	staged := &s.staged
	if err := staged.stageEntry(s.applied, position, batch, s.options.Genesis); err != nil {
		return nil, fmt.Errorf("apply entry %s: %w: %w", position, ErrDiverged, err)
	}
	if staged.irregularVersion != 0 {
		s.options.Logger.Error("a committed record contradicts the snapshot interval; compare trust.json on all nodes",
			"version", staged.irregularVersion, "snapshot_interval", s.options.Genesis.SnapshotInterval)
	}
	parameters := s.options.getParameters(staged.ClusterVersion)
	inactiveClients, err := s.readInactiveClients(batch, parameters.requestLimits)
	if err != nil {
		return nil, fmt.Errorf("apply entry %s: %w", position, err)
	}
	rekeyer, err := s.prepareRekeying(staged.ClusterVersion)
	if err != nil {
		return nil, fmt.Errorf("apply entry %s: %w", position, err)
	}

	if staged.ClusterVersion >= ledger.ClusterVersion2 {
		staged.Expiry.ForgottenDates = staged.Expiry.ForgottenDates.ApplyBatchTime(parameters.requestLimits, s.applied.Time, staged.Time)
	}
	s.reportStagedSystemKeys(staged)
	s.active.AddWrites(staged.frames, staged.writes...)
	s.mutex.Lock()
	if last := s.applied.LastID; staged.LastID.Term != last.Term {
		s.active.Rows[string(encodeTermKey(last.Term))] = versionRange{first: s.applied.termFirstVersion, last: last.Version}.encodeRow()
	}
	if batch != nil {
		s.rekeyRequestsLocked(rekeyer)
		s.requests.SetLimits(parameters.requestLimits)
		s.requests.ApplyBatch(batch, s.applied.Time, inactiveClients, s.storeInactiveLocked)
	}
	s.applied = staged.progress
	s.publishStateLocked()
	s.mutex.Unlock()

	clear(staged.writes)
	staged.frames = nil
	s.unflushedBytes += parameters.computeCostBytes(batch)
	isRequested := batch != nil && batch.RequestsFlush
	if !staged.isSnapshot && !isRequested && s.unflushedBytes < parameters.flushBytes && s.active.GetWrites().GetCount() < parameters.flushWriteCount {
		return nil, nil
	}
	return s.freezeMemtable(staged.isSnapshot), nil
}

func (s *Store) storeInactiveLocked(name string, row requesttable.InactiveClient) {
	value := row.Encode()
	s.active.Rows[string(appendRowKey(nil, keyspaceInactive, name))] = value
	if s.refusalIndex != nil {
		s.refusalIndex.recordChange(strings.Clone(name), newRefusalRow(row, value))
	}
}

// readInactiveClients returns the stored rows of the inactive clients in batch.
// Apart from an upgrade, it is the only disk read of the apply path.
func (s *Store) readInactiveClients(batch *transaction.Batch, limits requesttable.Limits) (map[string]requesttable.InactiveClient, error) {
	if batch == nil {
		return nil, nil
	}
	var rows map[string]requesttable.InactiveClient
	for index := range batch.Decisions {
		name := limits.GetTableKey(&batch.Decisions[index])
		// A stream's decisions are adjacent, and need one lookup.
		if s.requests.IsActive(name) || index > 0 && bytes.Equal(batch.Decisions[index].Client, batch.Decisions[index-1].Client) {
			continue
		}
		// A decision replaces the row of an idempotency key.
		if limits.GetClientKind(name) == transaction.IdempotencyKeyClient {
			continue
		}
		value, err := s.readRow(keyspaceInactive.encodeKey(name), func() bool { return false })
		if err != nil {
			return nil, err
		}
		// The leader may have decided before the client was forgotten. An empty window would let its old requests execute again.
		if s.applied.Expiry.ForgottenDates.ContainsClient(name) {
			value = requesttable.ForgottenClient.Encode()
		}
		if value == nil {
			continue
		}
		if rows == nil {
			rows = map[string]requesttable.InactiveClient{}
		}
		if rows[string(name)], err = requesttable.DecodeInactiveClient(value); err != nil {
			return nil, s.reportIfInvalid(err)
		}
	}
	return rows, nil
}

func (s *Store) freezeMemtable(isSnapshot bool) *Flush {
	cadence := s.options.getParameters(s.applied.ClusterVersion).baseCadence
	s.lastFlush = metadata{
		progress:      s.applied,
		previousIndex: s.lastFlush.Log.Index,
		retention:     s.lastFlush.retention.AddFlush(snapshot.Point{Index: s.applied.Log.Index, Version: s.applied.LastID.Version}, cadence),
		isSnapshot:    isSnapshot,
	}
	s.unflushedBytes = 0
	flush := &Flush{fillTime: time.Since(s.active.CreatedAt), metadata: s.lastFlush, memtable: s.active, pages: s.requests.TakeChanges(s.lastFlush.retention.FlushOrdinal)}
	next := memtable.NewTable(s.applied.LastID.Version, s.active.GetKeyCount())
	s.mutex.Lock()
	if r := s.getVisibleRekeyingLocked(); r != nil && r.memtable == s.active {
		flush.rekeyedRows = &r.index
	}
	s.frozen, s.active = append(s.frozen, s.active), next
	s.publishStateLocked()
	isRekeyingOutdated := s.trackActiveMemtableLocked()
	s.mutex.Unlock()
	if isRekeyingOutdated {
		s.discardRekeying()
	}
	return flush
}

// stageEntry checks an entry against applied and replaces b with its effects.
func (b *stagedBatch) stageEntry(applied progress, position cluster.LogPosition, batch *transaction.Batch, genesis *ledger.Genesis) error {
	b.progress, b.writes, b.isSnapshot, b.irregularVersion = applied, b.writes[:0], false, 0
	b.Log, b.retention = position, retention.Editor{State: applied.Expiry.Retention}
	switch {
	case position.Index != applied.Log.Index+1 || position.Term < applied.Log.Term:
		return fmt.Errorf("it does not follow the applied entry %s", applied.Log)
	case batch == nil:
		return nil
	case batch.Term != position.Term:
		return fmt.Errorf("batch term is %d, expected %d", batch.Term, position.Term)
	case batch.FirstVersion != applied.LastID.Version+1:
		return fmt.Errorf("batch first version is %d, expected %d", batch.FirstVersion, applied.LastID.Version+1)
	}
	b.frames = batch.Frames
	for frames := batch.Frames; len(frames) > 0; {
		if b.isSnapshot {
			return fmt.Errorf("snapshot record %s does not end its batch", b.LastID)
		}
		frameBytes, err := ledger.GetFrameSize(frames)
		if err == nil && frameBytes > len(frames) {
			err = ledger.ErrTruncated
		}
		if err == nil {
			err = b.record.DecodeBody(frames[ledger.FrameHeaderBytes:frameBytes])
		}
		if err == nil {
			err = b.stageRecord(&b.record, genesis)
		}
		if err != nil {
			return fmt.Errorf("record after %s: %w", b.LastID, err)
		}
		frames = frames[frameBytes:]
	}
	if recordCount := int(b.LastID.Version - applied.LastID.Version); recordCount != batch.RecordCount {
		return fmt.Errorf("batch holds %d records, its header says %d", recordCount, batch.RecordCount)
	}
	if batch.Time < b.Time {
		return fmt.Errorf("batch time is %d, expected at least %d", batch.Time, b.Time)
	}
	b.Time, b.Expiry.Retention = batch.Time, b.retention.State
	return nil
}

func (b *stagedBatch) stageRecord(record *ledger.Record, genesis *ledger.Genesis) error {
	expectedID := ledger.TransactionID{Term: b.Log.Term, Version: b.LastID.Version + 1}
	b.isSnapshot = record.Kind == ledger.KindSnapshot
	switch {
	case record.ID != expectedID:
		return fmt.Errorf("ID is %s, expected %s", record.ID, expectedID)
	case genesis.IsAncestorID(record.ID) || record.ID.Version <= genesis.GetID().Version:
		return fmt.Errorf("ID %s belongs to an ancestor: a restored ledger starts from the data directories that the restore wrote", record.ID)
	case record.Time < b.Time:
		return fmt.Errorf("time is %d, expected at least %d", record.Time, b.Time)
	case record.Kind == ledger.KindGenesis:
		return fmt.Errorf("a genesis record is not valid at version %d", record.ID.Version)
	case b.isSnapshot && !bytes.Equal(record.Payload, b.Digest[:]):
		return fmt.Errorf("snapshot digest is %.64x, computed %s", record.Payload, b.Digest)
	case record.Kind == ledger.KindCheckpoint:
		b.CheckpointNote = bytes.Clone(record.Payload)
	case record.Kind == ledger.KindUpgrade:
		b.LastTransaction = record.ID.Version
	case record.Kind == ledger.KindTransaction:
		b.LastTransaction = record.ID.Version
		if err := b.stageWrites(record); err != nil {
			return err
		}
	}
	if b.isSnapshot != genesis.IsSnapshotVersion(record.ID.Version) {
		b.irregularVersion = record.ID.Version
	}
	if err := b.ClusterVersion.ApplyRecord(record); err != nil {
		return err
	}
	if err := b.applyMembership(record, genesis); err != nil {
		return err
	}
	if record.ID.Term != b.LastID.Term {
		b.termFirstVersion = record.ID.Version
	}
	b.LastID, b.Time = record.ID, record.Time
	return nil
}

func (b *stagedBatch) stageWrites(record *ledger.Record) error {
	for index := range record.Writes {
		write := &record.Writes[index]
		if cut, err := b.retention.ApplyWrite(record, write, b.Digest.ApplyWrite(write, record.ID.Version)); err != nil {
			return err
		} else if cut != nil {
			b.KeyCount -= cut.RemovedCount
		}
		if b.ClusterVersion >= ledger.ClusterVersion2 {
			if err := b.Expiry.applyWrite(write, record.ID.Version); err != nil {
				return err
			}
		}
		if write.Replaces {
			b.KeyCount--
		}
		if !write.Delete {
			b.KeyCount++
		}
		b.writes = append(b.writes, memtable.Write{
			Key:   memtable.AliasString(write.Key),
			Entry: transaction.Entry{ID: record.ID, Value: write.Value, Deleted: write.Delete},
		})
	}
	return nil
}
