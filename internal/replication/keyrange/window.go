package keyrange

import (
	"strings"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Window holds one range under a prefix, which each load from the store extends. It has a bounded number of keys:
// beyond that it gives up the highest ones, and never the lowest, so no load is in vain.
//
// Invariant: keys has the range from start up to end. From end up to limit, which differ only during
// a load, it has the last write of each key that the load may miss, with version 0 for a delete.
type Window struct {
	prefix, start, end, limit string
	keys                      btree.Map[string, ledger.Version]
	capacity                  int
}

// NewWindow returns a window in which no key exists from start up to end. Both begin with prefix.
func NewWindow(prefix, start, end string) *Window {
	return &Window{prefix: prefix, start: start, end: end, limit: end}
}

// StartLoad returns the key at which the load begins. The caller then passes each
// write that the store may lack to ApplyEarlierWrite, and each later one to ApplyWrite.
func (w *Window) StartLoad(capacity int) (start string) {
	w.limit, w.capacity = w.prefix+transaction.SystemKeyPrefix, capacity
	return w.end
}

// ApplyEarlierWrite takes a write that precedes StartLoad.
func (w *Window) ApplyEarlierWrite(key string, version ledger.Version) {
	if key >= w.end {
		w.ApplyWrite(key, version)
	}
}

// ApplyWrite takes the version of a put, or 0 for a delete. It does not retain key.
func (w *Window) ApplyWrite(key string, version ledger.Version) {
	switch {
	case key < w.start || key >= w.limit:
	case version == 0 && key < w.end:
		w.keys.Delete(key)
	default:
		w.keys.Set(strings.Clone(key), version)
		w.limitKeyCount()
	}
}

func (w *Window) limitKeyCount() {
	for w.keys.Len() > w.capacity {
		w.limit, _, _ = w.keys.PopMax()
	}
	w.end = min(w.end, w.limit)
}

// CompleteLoad takes the stored keys from the result of StartLoad up to end, and the capacity from now on.
func (w *Window) CompleteLoad(stored []transaction.KeyVersion, end string, capacity int) {
	w.capacity = capacity
	w.end = min(end, w.limit)
	writes := w.keys
	w.keys, w.limit = btree.Map[string, ledger.Version]{}, w.end
	for _, put := range stored {
		if _, isWritten := writes.Get(put.Key); !isWritten && put.Key < w.end {
			w.keys.Load(put.Key, put.Version)
		}
	}
	for key, version := range writes.Scan {
		if version != 0 && key < w.end {
			w.keys.Set(key, version)
		}
	}
	w.limitKeyCount()
}

// FindPresence requires a window that starts at its prefix. A nil window knows nothing.
func (w *Window) FindPresence(cuts ledger.Cuts) Presence {
	if w == nil {
		return Unknown
	}
	for {
		key, version, found := w.keys.Min()
		switch {
		case found && key < w.end && isExpired(transaction.KeyVersion{Key: key, Version: version}, cuts):
			w.keys.Delete(key)
		case found && key < w.end:
			return Present
		case isPrefixEnd(w.prefix, w.end):
			return Absent
		default:
			return Unknown
		}
	}
}
