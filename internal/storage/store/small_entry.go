package store

import (
	"errors"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
)

// GetSmallEntry is GetEntry, but omits a value above transaction.MaxSmallValueBytes and returns its size.
// likelyValue may be nil, and affects no result. If it is the key's value, the read seldom needs the disk.
func (s *Store) GetSmallEntry(key, likelyValue []byte) (entry transaction.Entry, omittedBytes int, err error) {
	return smallLookup{store: s, key: key, likelyValue: likelyValue}.ResumeRead()
}

// GetCachedEntry is GetSmallEntry, but where that would wait for the disk, it starts the read and fails
// with host.ErrNotCached. That error has a method ResumeRead, which is cheaper than another call.
func (s *Store) GetCachedEntry(key, likelyValue []byte) (entry transaction.Entry, omittedBytes int, err error) {
	return smallLookup{store: s, key: key, likelyValue: likelyValue, isCachedOnly: true}.ResumeRead()
}

// smallLookup is a call of GetSmallEntry or GetCachedEntry.
type smallLookup struct {
	store            *Store
	key, likelyValue []byte
	isCachedOnly     bool
	// pending is the table at which an earlier attempt stopped. The key had no newer write then.
	pending engine.Candidate
}

// pendingLookupError is the error of GetCachedEntry.
type pendingLookupError struct{ smallLookup }

func (*pendingLookupError) Error() string { return host.ErrNotCached.Error() }
func (*pendingLookupError) Unwrap() error { return host.ErrNotCached }

// ResumeRead returns the entry as of some moment since the lookup's first attempt.
func (l smallLookup) ResumeRead() (entry transaction.Entry, omittedBytes int, err error) {
	err = l.store.readAtOnePosition(func(state *visibleState, view *engine.View) (err error) {
		if l.isCachedOnly {
			view = view.GetCachedView()
		}
		entry, omittedBytes, err = l.findEntry(state, view)
		entry = state.Expiry.hideExpiredEntry(entry)
		return err
	})
	if errors.Is(err, host.ErrNotCached) {
		return transaction.Entry{}, 0, &pendingLookupError{l}
	}
	if len(entry.Value) > transaction.MaxSmallValueBytes {
		entry.Value, omittedBytes = nil, len(entry.Value)
	}
	return entry, omittedBytes, err
}

func (l *smallLookup) findEntry(state *visibleState, view *engine.View) (entry transaction.Entry, omittedBytes int, err error) {
	var found bool
	if l.pending.BelongsTo(view) {
		if entry, omittedBytes, _, err = l.readLiveRow(l.pending, keyspaceLive.encodeKey(l.key)); err != nil || entry.HasValue() {
			return entry, omittedBytes, err
		}
	}
	if entry, found = state.findEntry(l.key); found {
		return entry, 0, nil
	}
	rowKey := keyspaceLive.encodeKey(l.key)
	for candidate := range view.FindCandidates(rowKey) {
		if entry, omittedBytes, found, err = l.readLiveRow(candidate, rowKey); err != nil {
			l.pending = candidate
			return entry, 0, err
		} else if found {
			break
		}
	}
	if entry.ID.IsZero() {
		entry, err = readEntry(view, keyspaceTombstones, l.key)
	}
	return entry, omittedBytes, err
}

// readLiveRow returns the zero entry for a delete. It reads no value that the largeRowIndex lists, and adds those that it lacks.
func (l *smallLookup) readLiveRow(candidate engine.Candidate, rowKey []byte) (entry transaction.Entry, omittedBytes int, found bool, err error) {
	largeRows := &l.store.largeRows
	if row, found := largeRows.findRow(candidate.GetTableNumber(), rowKey); found {
		return transaction.Entry{ID: row.id}, row.valueBytes, true, nil
	}
	value, found, err := candidate.SeekRow(rowKey, l.likelyValue)
	if err != nil || value == nil {
		return entry, 0, found, err
	}
	if entry, err = decodeEntry(value); len(entry.Value) > transaction.MaxSmallValueBytes {
		largeRows.addRow(candidate.GetTableNumber(), rowKey, largeRow{entry.ID, len(entry.Value)})
	}
	return entry, 0, true, engine.MarkDamage(err)
}
