package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"hubbard.example/ledgerkv/ledger"
)

// maxFrameCandidateCount bounds the checksums computed in search of a later
// frame, which would otherwise take quadratic time on crafted input.
const maxFrameCandidateCount = 64

// classifyHeaderError accepts a last open chunk that ends inside its header.
func (s *chunkScan) classifyHeaderError(cause error) error {
	handle, location := s.handle, s.handle.getStartLocation()
	// The size comes from the file name, so a damaged header cannot declare itself incomplete.
	isIncomplete := errors.Is(cause, ledger.ErrTruncated) && handle.content.Size() < int64(ledger.GetChunkHeaderSize(location.Version))
	if !isIncomplete || !handle.isLast || handle.name.IsSealed() {
		return &CheckError{Location: location, Err: cause}
	}
	content, err := io.ReadAll(handle.newReader(0))
	if err != nil {
		return &CheckError{Location: location, Err: err}
	}
	s.incompleteTail, s.incompleteHeader = &location, content
	return nil
}

// classifyFrameError accepts an open chunk that ends inside its footer, and a
// last open chunk that ends inside a frame.
func (s *chunkScan) classifyFrameError(cause error, errorOffset int64) error {
	handle, start := s.handle, s.frameLocation
	failure := &CheckError{Location: handle.getLocation(errorOffset, start.Version), Err: cause}
	if errorOffset > start.Offset || (handle.name.IsSealed() && start.Version > handle.name.LastVersion) {
		failure.Version-- // The error is in the footer.
	}
	if !errors.Is(cause, ledger.ErrTruncated) || handle.name.IsSealed() {
		return failure
	}
	// ErrTruncated bounds the tail by the size of a frame or of the footer.
	tail, err := io.ReadAll(handle.newReader(start.Offset))
	switch {
	case err != nil:
		return &CheckError{Location: start, Err: err}
	case !s.builder.IsEmpty() && bytes.HasPrefix(s.builder.AppendFooter(nil), tail):
		start.Version--
	case !handle.isLast:
		return failure
	default:
		if err := checkIncompleteFrame(tail, start.Version); err != nil {
			return newCheckError(start, "%w: frame extends past the end of the file, but is not an interrupted write: %w", ledger.ErrCorrupt, err)
		}
	}
	s.incompleteTail = &start
	return nil
}

// checkIncompleteFrame returns an error unless tail can be a proper prefix of the
// frame of version. A damaged length field also makes a frame extend past the end
// of the file, and would hide that record and all later ones.
func checkIncompleteFrame(tail []byte, version ledger.Version) error {
	if len(tail) <= ledger.FrameHeaderBytes {
		return nil
	}
	if bodyBytes, found := findChecksummedLength(tail); found {
		return fmt.Errorf("length field is %d, and the checksum matches length %d", binary.LittleEndian.Uint32(tail), bodyBytes)
	}
	if id, _, err := ledger.DecodeRecordPrefix(tail[ledger.FrameHeaderBytes:]); err == nil && id.Version != version {
		return fmt.Errorf("record has version %d, expected %d", id.Version, version)
	}
	return checkNoLaterFrame(tail, version)
}

// findChecksummedLength searches for a body length that makes the first frame of
// tail valid: all of tail, or the stored length with one byte changed.
func findChecksummedLength(tail []byte) (uint32, bool) {
	stored, available := binary.LittleEndian.Uint32(tail), uint32(len(tail)-ledger.FrameHeaderBytes)
	candidates := []uint32{available}
	for shift := 0; shift < 32; shift += 8 {
		for mask := uint32(1); mask <= math.MaxUint8; mask++ {
			if candidate := stored ^ mask<<shift; candidate < available {
				candidates = append(candidates, candidate)
			}
		}
	}
	repaired := bytes.Clone(tail)
	for _, candidate := range candidates {
		binary.LittleEndian.PutUint32(repaired, candidate)
		if _, _, err := ledger.CutFrame(repaired); err == nil {
			return candidate, true
		}
	}
	return 0, false
}

// checkNoLaterFrame returns an error if a valid frame that could follow version starts inside tail.
func checkNoLaterFrame(tail []byte, version ledger.Version) error {
	candidateCount := 0
	for offset := 1; offset+ledger.FrameHeaderBytes < len(tail); offset++ {
		body, bodyBytes := tail[offset+ledger.FrameHeaderBytes:], binary.LittleEndian.Uint32(tail[offset:])
		if bodyBytes == 0 || bodyBytes > uint32(len(body)) {
			continue
		}
		id, _, err := ledger.DecodeRecordPrefix(body[:bodyBytes])
		// Each record between version and the candidate occupies more than a frame header.
		if err != nil || id.Version <= version || id.Version-version > ledger.Version(offset/ledger.FrameHeaderBytes) {
			continue
		}
		if _, _, err := ledger.CutFrame(tail[offset:]); err == nil {
			return fmt.Errorf("valid record %s starts %d bytes later", id, offset)
		}
		if candidateCount++; candidateCount > maxFrameCandidateCount {
			return fmt.Errorf("more than %d headers of later records follow", maxFrameCandidateCount)
		}
	}
	return nil
}
