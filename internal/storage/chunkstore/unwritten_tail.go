package chunkstore

import (
	"bytes"

	"hubbard.example/ledgerkv/ledger"
)

// zeroRunBytes is long enough that intact records hardly ever start or end with as many zeros.
const zeroRunBytes = 8

const sectorBytes = 512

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
	isZeroRun := func(offset int64) bool {
		content := make([]byte, min(runBytes, info.Size()-offset))
		readBytes, _ := file.ReadAt(content, offset)
		return bytes.Count(content[:readBytes], []byte{0}) == len(content)
	}
	if isZeroRun(validBytes) {
		return true
	} else if !isZeroRun(info.Size() - runBytes) {
		return false
	}
	// The zeros explain an invalid record only if they cover its end or one of its sectors.
	frame := make([]byte, min(info.Size()-validBytes, ledger.FrameHeaderBytes+ledger.MaxRecordBytes))
	if readBytes, _ := file.ReadAt(frame, validBytes); readBytes < len(frame) {
		return false
	}
	frameBytes, err := ledger.GetFrameSize(frame)
	if isRecord := validBytes > 0 && err == nil && frameBytes > ledger.FrameHeaderBytes && frameBytes <= len(frame); !isRecord {
		return true
	}
	return isZeroRun(validBytes+int64(frameBytes)-1) || bytes.Contains(frame[:frameBytes], make([]byte, sectorBytes))
}
