package store

import (
	"encoding/binary"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/ledger"
)

// keyspace is the first byte of a database key.
type keyspace byte

const (
	// keyspacePages holds the request table pages of active clients.
	keyspacePages keyspace = 1
	// keyspaceInactive maps a client to its requesttable.InactiveClient.
	keyspaceInactive keyspace = 2
	// keyspaceTerms maps each term with records, but the last, to its versionRange.
	keyspaceTerms keyspace = 3
	// keyspaceLive maps a key to its transaction ID and value.
	keyspaceLive keyspace = liverows.Keyspace
	// keyspaceMetadata has one row, with an empty key.
	keyspaceMetadata keyspace = 5
	// keyspaceTombstones maps a key to the ID of a delete. A live row takes
	// precedence, so a put need not remove the tombstone. It sorts last: a table
	// without deletes is excluded from a lookup by its bounds.
	keyspaceTombstones keyspace = 6
)

func appendRowKey[Key ~string | ~[]byte](buffer []byte, space keyspace, key Key) []byte {
	return append(append(buffer, byte(space)), key...)
}

func (k keyspace) encodeKey(key []byte) []byte {
	return appendRowKey(make([]byte, 0, 1+len(key)), k, key)
}

// scanRows visits the stored rows of keys in order. Neither keys nor the visited keys have the prefix byte.
func scanRows(view *engine.View, space keyspace, keys engine.KeyRange, visit func(key, value []byte) error) error {
	bounds := engine.KeyRange{Start: space.encodeKey(keys.Start), End: space.encodeKey(keys.End)}
	if keys.End == nil {
		bounds.End = (space + 1).encodeKey(nil)
	}
	return view.VisitRows(bounds, func(row *engine.Row) error {
		if row.Value == nil {
			return nil
		}
		return visit(row.Key[1:], row.Value)
	})
}

// versionRange holds the committed versions of one term, both ends included.
type versionRange struct {
	first, last ledger.Version
}

func (r versionRange) containsVersion(version ledger.Version) bool {
	return r.first <= version && version <= r.last
}

func encodeTermKey(term ledger.Term) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(keyspaceTerms)}, uint64(term))
}

func (r versionRange) encodeRow() []byte {
	return codec.AppendUvarint(codec.AppendUvarint(nil, r.first), r.last)
}

func decodeVersionRange(value []byte) (versionRange, error) {
	decoder := codec.NewDecoder(value)
	versions := versionRange{first: ledger.Version(decoder.ReadUvarint()), last: ledger.Version(decoder.ReadUvarint())}
	if err := decoder.Finish(); err != nil {
		return versionRange{}, fmt.Errorf("decode term row: %w", err)
	}
	return versions, nil
}
