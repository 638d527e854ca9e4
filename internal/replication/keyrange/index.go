// Package keyrange answers whether any key exists under a prefix, from memory. An Index holds
// some ranges of the key space completely. Its owner adds ranges on demand and applies every write.
//
// Invariant: within a range, the index has exactly the keys that exist. It has no key outside its ranges.
// A lookup therefore costs two searches, however many keys were deleted under the prefix.
package keyrange

import (
	"strings"
	"unsafe"

	"github.com/tidwall/btree"
)

// elementOverheadBytes is the memory of a key or of a range's bound in its tree, besides its text.
const elementOverheadBytes = 40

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
	keys      btree.Set[string]
	sizeBytes int
}

// GetSizeBytes estimates the memory of the index.
func (x *Index) GetSizeBytes() int {
	return x.sizeBytes
}

// FindPresence does not retain prefix.
func (x *Index) FindPresence(prefix []byte) Presence {
	text, presence := aliasString(prefix), Unknown
	x.keys.Ascend(text, func(key string) bool {
		if strings.HasPrefix(key, text) {
			presence = Present
		}
		return false
	})
	if presence == Unknown && isPrefixEnd(text, x.FindUnknownKey(text)) {
		return Absent
	}
	return presence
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

// ApplyWrite reports whether it added or removed key. It does not retain key.
func (x *Index) ApplyWrite(key []byte, isDelete bool) (hasChanged bool) {
	text := aliasString(key)
	switch {
	case x.ends.Len() == 0 || x.FindUnknownKey(text) == text || x.keys.Contains(text) != isDelete:
		return false
	case isDelete:
		x.keys.Delete(text)
		x.sizeBytes -= len(key) + elementOverheadBytes
	default:
		x.addKey(string(key))
	}
	return true
}

func (x *Index) addKey(key string) {
	count := x.keys.Len()
	if x.keys.Insert(key); x.keys.Len() > count {
		x.sizeBytes += len(key) + elementOverheadBytes
	}
}

// AddRange takes all keys that exist now from start up to end, exclusive. The range may overlap others.
func (x *Index) AddRange(start, end string, keys []string) {
	if start >= end {
		return
	}
	for _, key := range keys {
		x.addKey(key)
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
	return len(start) + len(end) + 2*elementOverheadBytes
}

// aliasString avoids a copy per write and per lookup on the leader's loop. No tree retains its result.
func aliasString(text []byte) string {
	return unsafe.String(unsafe.SliceData(text), len(text))
}
