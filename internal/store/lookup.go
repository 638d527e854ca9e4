package store

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"hubbard.example/ledgerkv/internal/transaction"
)

const (
	maxIdleReaders = 64
	// maxRetainedValueBytes bounds the blocks that an idle reader keeps in memory.
	maxRetainedValueBytes = 32 << 10
)

// keyReader looks up keys at one flush point. Unlike pebble.DB.Get, which opens
// an iterator per table and lookup, it keeps the tables of L0 open.
type keyReader struct {
	database   *database
	generation uint64
	// One iterator for both keyspaces would close its tables at each change of keyspace.
	live, tombstones *pebble.Iterator
	// mayHaveTombstones is cleared by the first tombstone lookup if the keyspace is empty.
	mayHaveTombstones, hasCheckedTombstones bool
	isReusable                              bool
	rowKey                                  []byte
}

// readerPool holds idle keyReaders of the current set of tables.
type readerPool struct {
	// discardMutex makes the discard in database.Close wait for one in progress.
	discardMutex sync.Mutex

	mutex      sync.Mutex
	generation uint64
	idle       []*keyReader
}

// acquireReader returns a reader that sees every ingest that has returned. It performs no I/O.
func (d *database) acquireReader() (*keyReader, error) {
	pool := &d.readers
	pool.mutex.Lock()
	if last := len(pool.idle) - 1; last >= 0 {
		reader := pool.idle[last]
		pool.idle = pool.idle[:last]
		pool.mutex.Unlock()
		return reader, nil
	}
	reader := &keyReader{database: d, generation: pool.generation, isReusable: true}
	pool.mutex.Unlock()

	var err error
	if reader.live, err = d.NewIter(keyspaceLive.buildLookupOptions()); err != nil {
		return nil, d.checkError(err)
	}
	if reader.tombstones, err = reader.live.Clone(pebble.CloneOptions{IterOptions: keyspaceTombstones.buildLookupOptions()}); err != nil {
		return nil, d.checkError(cmp.Or(err, reader.live.Close()))
	}
	return reader, nil
}

func (k keyspace) buildLookupOptions() *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: k.encodeKey(nil), UpperBound: (k + 1).encodeKey(nil), UseL6Filters: true}
}

func (d *database) releaseReader(reader *keyReader) {
	pool := &d.readers
	pool.mutex.Lock()
	isRetained := reader.isReusable && reader.generation == pool.generation && len(pool.idle) < maxIdleReaders
	if isRetained {
		pool.idle = append(pool.idle, reader)
	}
	pool.mutex.Unlock()
	if !isRetained {
		reader.closeIterators()
	}
}

// discardReaders closes the idle readers now, and the others when they are released.
func (d *database) discardReaders() {
	pool := &d.readers
	pool.discardMutex.Lock()
	defer pool.discardMutex.Unlock()
	pool.mutex.Lock()
	idle := pool.idle
	pool.generation, pool.idle = pool.generation+1, nil
	pool.mutex.Unlock()
	for _, reader := range idle {
		reader.closeIterators()
	}
}

func (r *keyReader) closeIterators() {
	// Close repeats the error of the last lookup, which that lookup has reported.
	_, _ = r.live.Close(), r.tombstones.Close()
}

// getEntry returns the live row of key, else its tombstone if needsTombstone is
// set, else the zero entry.
func (r *keyReader) getEntry(key []byte, needsTombstone bool) (transaction.Entry, error) {
	entry, err := r.seekEntry(r.live, keyspaceLive, key)
	if err != nil || !entry.ID.IsZero() || !needsTombstone {
		return entry, err
	}
	if !r.hasCheckedTombstones {
		r.mayHaveTombstones, r.hasCheckedTombstones = r.tombstones.First() || r.tombstones.Error() != nil, true
	}
	if r.mayHaveTombstones {
		entry, err = r.seekEntry(r.tombstones, keyspaceTombstones, key)
	}
	return transaction.Entry{ID: entry.ID, Deleted: !entry.ID.IsZero()}, err
}

func (r *keyReader) seekEntry(iterator *pebble.Iterator, space keyspace, key []byte) (transaction.Entry, error) {
	r.rowKey = appendRowKey(r.rowKey[:0], space, key)
	var value []byte
	if iterator.SeekPrefixGE(r.rowKey) {
		value = bytes.Clone(iterator.Value())
	}
	err := iterator.Error()
	r.isReusable = r.isReusable && err == nil && len(value) <= maxRetainedValueBytes
	if err != nil {
		return transaction.Entry{}, fmt.Errorf("read database row: %w", r.database.checkError(err))
	}
	if value == nil {
		return transaction.Entry{}, nil
	}
	entry, err := decodeEntry(value)
	return entry, r.database.reportIfInvalid(err)
}
