package engine

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/codec"
)

// TableHash covers a table's ID, size, footer and the root of its hash tree, so it costs no read of a row.
// Every block that passes a read of a table with a hash tree is determined by it.
type TableHash [digestBytes]byte

// computeHash needs an open table.
func (t *table) computeHash() TableHash {
	content := codec.AppendUvarint(codec.AppendUvarint(nil, t.id), t.fileBytes)
	if paged, isPaged := t.reader.(*pagedReader); isPaged {
		content = append(content, paged.fixedBlocksDigest[:]...)
	}
	return TableHash(computeDigest(content))
}

// HashTable returns the hash of the table at path.
func HashTable(fs vfs.FS, path string) (TableHash, error) {
	hashed := &table{}
	if err := hashed.openFile(fs, path); err != nil {
		return TableHash{}, err
	}
	return hashed.computeHash(), hashed.Close()
}

// IterateTableHashes yields the number of each table, and the hash that its file had when it was opened.
func (v *View) IterateTableHashes() iter.Seq2[uint64, TableHash] {
	return func(yield func(uint64, TableHash) bool) {
		for _, listed := range v.tables {
			if !yield(listed.number, listed.computeHash()) {
				return
			}
		}
	}
}

var errTablesMismatch = errors.New("a table is not the file that the manifest lists under its name")

// hashTables returns the manifest's hash, which binds each table's number to what its TableHash covers. Release 0.2.0
// computes the same value. The tables must be open. The result is even and positive.
func (l *layout) hashTables() int64 {
	var content []byte
	tables := l.listTables()
	for _, listed := range tables {
		content = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(content, listed.number), listed.id), listed.fileBytes)
	}
	for _, listed := range tables {
		if paged, isPaged := listed.reader.(*pagedReader); isPaged {
			content = append(codec.AppendUvarint(content, listed.number), paged.fixedBlocksDigest[:]...)
		}
	}
	hash := sha256.Sum256(content)
	return max(int64(binary.LittleEndian.Uint64(hash[:])>>2<<1), 2)
}

// hasTablesHash is false for a layout from before release 0.2.0, which has 0 or an odd number in that field.
func (l *layout) hasTablesHash() bool {
	return l.tablesHash != 0 && l.tablesHash%2 == 0
}
