package chunkstore

import (
	"bytes"

	"hubbard.example/ledgerkv/ledger"
)

// zeroRunBytes is long enough that intact records hardly ever start or end with as many zeros.
const zeroRunBytes = 8

// hasUnwrittenTail reports whether the bytes after validBytes start or end with zeros, as after a power loss
// that kept the file's size but not its unsynced data. It only decides an alert, so a failed read gives false.
func (s *Store) hasUnwrittenTail(name ledger.ChunkName, validBytes int64) bool {
	file, err := s.fs.Open(s.getChunkPath(name))
	if err != nil {
		return false
	}
	defer closeReadOnly(file)
	info, err := file.Stat()
	if err != nil || info.Size() <= validBytes {
		return false
	}
	runBytes := min(info.Size()-validBytes, zeroRunBytes)
	content := make([]byte, runBytes)
	for _, offset := range []int64{validBytes, info.Size() - runBytes} {
		if readBytes, _ := file.ReadAt(content, offset); bytes.Count(content[:readBytes], []byte{0}) == len(content) {
			return true
		}
	}
	return false
}
