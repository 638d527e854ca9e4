// Package keyrange answers whether any key exists under a prefix, from memory. Its types each hold
// some ranges of the key space completely. Their owner adds ranges on demand and applies every write.
//
// Invariant: within a range, the holder has every key that exists, with the version of its last put. It has no other key,
// except those that a cut has removed. A cut writes no key, so each lookup compares the versions with the current cuts.
package keyrange

import (
	"strings"
	"unsafe"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// ElementOverheadBytes is the memory of a key or of a range's bound in its tree, besides its text.
	ElementOverheadBytes = 48
	// maxExpiredKeyCount bounds the work of one lookup in an Index. The store passes a longer series of expired keys.
	maxExpiredKeyCount = 64
)

// Presence is what an Index knows about a prefix.
type Presence uint8

// The presences.
const (
	Unknown Presence = iota
	Present
	Absent
)

// Index is not safe for concurrent use. Its zero value has no range. Keys and prefixes are UTF-8.
type Index struct {
	// ends maps the start of each range to its exclusive end. No two ranges overlap or touch.
	ends      btree.Map[string, string]
	keys      btree.Map[string, ledger.Version]
	sizeBytes int
}

// GetSizeBytes estimates the memory of the index.
func (x *Index) GetSizeBytes() int {
	return x.sizeBytes
}

// FindPresence does not retain prefix. If it returns Unknown, no key exists from prefix up to unknownKey, which may be prefix itself.
func (x *Index) FindPresence(prefix string, cuts ledger.Cuts) (_ Presence, unknownKey string) {
	for range maxExpiredKeyCount {
		first := findFirstKey(&x.keys, prefix)
		if first.Version == 0 {
			if unknownKey = x.FindUnknownKey(prefix); isPrefixEnd(prefix, unknownKey) {
				return Absent, prefix
			}
			return Unknown, unknownKey
		} else if !isExpired(first, cuts) {
			return Present, prefix
		}
		x.removeKey(first.Key)
	}
	return Unknown, prefix
}

// findFirstKey returns the zero value if no key has prefix.
func findFirstKey(keys *btree.Map[string, ledger.Version], prefix string) (first transaction.KeyVersion) {
	keys.Ascend(prefix, func(key string, version ledger.Version) bool {
		if strings.HasPrefix(key, prefix) {
			first = transaction.KeyVersion{Key: key, Version: version}
		}
		return false
	})
	return first
}

func isExpired(put transaction.KeyVersion, cuts ledger.Cuts) bool {
	return len(cuts) > 0 && cuts.IsExpired([]byte(put.Key), put.Version)
}

// isPrefixEnd reports whether end, which is not below prefix, is above every UTF-8 key with prefix.
func isPrefixEnd(prefix, end string) bool {
	suffix, hasPrefix := strings.CutPrefix(end, prefix)
	return !hasPrefix || strings.HasPrefix(suffix, "\xff")
}

// HasAllKeys reports whether one range holds every key with prefix.
func (x *Index) HasAllKeys(prefix string) bool {
	return isPrefixEnd(prefix, x.FindUnknownKey(prefix))
}

// FindUnknownKey returns the lowest key from start on that no range holds.
func (x *Index) FindUnknownKey(start string) string {
	unknown := start
	x.ends.Descend(start, func(_, end string) bool {
		unknown = max(start, end)
		return false
	})
	return unknown
}

// ApplyWrite takes the version of a put, or 0 for a delete. It does not retain key.
func (x *Index) ApplyWrite(key string, version ledger.Version) {
	switch {
	case x.ends.Len() == 0 || x.FindUnknownKey(key) == key:
	case version == 0:
		x.removeKey(key)
	default:
		x.setKey(strings.Clone(key), version)
	}
}

func (x *Index) setKey(key string, version ledger.Version) {
	// Load is Set, but faster for ascending keys.
	if _, isReplaced := x.keys.Load(key, version); !isReplaced {
		x.sizeBytes += len(key) + ElementOverheadBytes
	}
}

func (x *Index) removeKey(key string) {
	if _, isRemoved := x.keys.Delete(key); isRemoved {
		x.sizeBytes -= len(key) + ElementOverheadBytes
	}
}

// AddWindow takes the range of a window that has no load in progress. It may overlap others.
func (x *Index) AddWindow(window *Window) {
	start, end := window.start, window.end
	if start >= end {
		return
	}
	for key, version := range window.keys.Scan {
		x.setKey(key, version)
	}
	var mergedStarts []string
	x.ends.Descend(end, func(otherStart, otherEnd string) bool {
		if otherEnd < start {
			return false
		}
		mergedStarts = append(mergedStarts, otherStart)
		return true
	})
	for _, otherStart := range mergedStarts {
		otherEnd, _ := x.ends.Delete(otherStart)
		x.sizeBytes -= measureRange(otherStart, otherEnd)
		start, end = min(start, otherStart), max(end, otherEnd)
	}
	x.ends.Set(start, end)
	x.sizeBytes += measureRange(start, end)
}

func measureRange(start, end string) int {
	return len(start) + len(end) + 2*ElementOverheadBytes
}

// AliasString avoids a copy per write and per lookup on the leader's loop. It suits the parameters that are not retained.
func AliasString(text []byte) string {
	return unsafe.String(unsafe.SliceData(text), len(text))
}
