// Package filehashes encodes the lists of file hashes in a snapshots directory.
//
// A table that was replaced as a whole passes its own checks, and so does the delta that is a hard link to it. The snapshots
// directory therefore lists the hash of each table and each delta, in two copies, so that no other damage hides a mismatch.
// A file that differs from a listed hash is damaged. A file without one is listed as it is, once the store has opened:
// an earlier release wrote it, or a crash preceded the update of the list.
//
// A copy holds its format version, the number of entries, each entry (kind, number, hash), and an XXH64 of all that.
package filehashes

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

const (
	formatVersion = 1
	checksumBytes = 8
	maxListBytes  = 64 << 20
)

// Key names a delta by its log index, or a table by its number.
type Key struct {
	IsDelta bool
	Number  uint64
}

// List is the content of one copy.
type List map[Key]engine.TableHash

// EncodeContent returns the bytes of a copy.
func (h List) EncodeContent() []byte {
	content := codec.AppendUvarint([]byte{formatVersion}, len(h))
	for _, key := range slices.SortedFunc(maps.Keys(h), compareKeys) {
		hash := h[key]
		content = append(codec.AppendUvarint(codec.AppendBool(content, key.IsDelta), key.Number), hash[:]...)
	}
	return binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content))
}

func compareKeys(a, b Key) int {
	switch {
	case a.IsDelta == b.IsDelta:
		return cmp.Compare(a.Number, b.Number)
	case a.IsDelta:
		return 1
	}
	return -1
}

func decodeList(content []byte) (List, error) {
	bodyBytes := len(content) - checksumBytes
	if bodyBytes < 1 || xxhash.Sum64(content[:bodyBytes]) != binary.LittleEndian.Uint64(content[bodyBytes:]) {
		return nil, errors.New("checksum mismatch")
	}
	if content[0] != formatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", content[0], formatVersion)
	}
	decoder, hashes := codec.NewDecoder(content[1:bodyBytes]), List{}
	var hash engine.TableHash
	for count := decoder.ReadCount(len(hash)); count > 0; count-- {
		key := Key{IsDelta: decoder.ReadBool(), Number: decoder.ReadUvarint()}
		copy(hash[:], decoder.ReadFixed(len(hash)))
		hashes[key] = hash
	}
	return hashes, decoder.Finish()
}

// ReadList unites the intact copies in directory, and counts them. It fails only if there is none, and one exists.
// A file on which they disagree gets the zero hash, which no file has.
func ReadList(fs vfs.FS, directory string) (united List, copyCount int, err error) {
	united = List{}
	for _, name := range snapshot.FileHashesNames {
		var hashes List
		path := fs.PathJoin(directory, name)
		content, copyErr := durable.ReadLimitedFile(fs, path, maxListBytes)
		if copyErr == nil {
			hashes, copyErr = decodeList(content)
		}
		if copyErr != nil {
			if !errors.Is(copyErr, os.ErrNotExist) {
				err = errors.Join(err, fmt.Errorf("read %s: %w", path, engine.ClassifyParseError(copyErr)))
			}
			continue
		}
		for key, hash := range hashes {
			if other, isListed := united[key]; isListed && other != hash {
				hash = engine.TableHash{}
			}
			united[key] = hash
		}
		copyCount++
	}
	if copyCount > 0 {
		err = nil
	}
	return united, copyCount, err
}

// CompareHash reports damage if h has another hash for key than actual, which is that of the file at path.
func (h List) CompareHash(key Key, actual engine.TableHash, path string) error {
	if expected, isListed := h[key]; isListed && actual != expected {
		return fmt.Errorf("%w: %s has the hash %x, expected %x", engine.ErrDamaged, path, actual, expected)
	}
	return nil
}
