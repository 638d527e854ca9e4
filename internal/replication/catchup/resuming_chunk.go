package catchup

import (
	"context"
	"io"
)

// resumedRangeBytes is the most that a broken connection costs a resumed chunk.
const resumedRangeBytes = 256 << 10

// resumingChunkStream reads the rest of a chunk in ranges if its stream breaks. The peer verifies
// no range, so the caller authenticates the whole. It fails at a failure that follows no progress.
type resumingChunkStream struct {
	io.ReadCloser
	ctx    context.Context
	peer   Peer
	header rangeHeader
	// shouldResume is called when the stream breaks after offset bytes.
	shouldResume func(offset int64) bool

	// failedOffset is the offset of the last failure, or 0 while the stream is in use.
	offset, failedOffset int64
	buffer, unread       []byte
}

func (s *resumingChunkStream) Read(buffer []byte) (count int, err error) {
	if s.failedOffset == 0 {
		count, err = s.ReadCloser.Read(buffer)
		if s.offset += int64(count); err == nil || err == io.EOF || s.offset == 0 || !s.shouldResume(s.offset) {
			return count, err
		}
		if s.failedOffset, s.buffer = s.offset, make([]byte, resumedRangeBytes); count > 0 {
			return count, nil
		}
	}
	for len(s.unread) == 0 {
		if s.offset >= s.header.SizeBytes {
			return 0, io.EOF
		}
		part := s.buffer[:min(resumedRangeBytes, s.header.SizeBytes-s.offset)]
		if _, err := readChunkRange(s.ctx, s.peer, s.header.Name.FirstVersion, s.offset, part); err == nil {
			s.unread, s.offset = part, s.offset+int64(len(part))
		} else if s.failedOffset == s.offset {
			return 0, err
		} else {
			s.failedOffset = s.offset
		}
	}
	count = copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}
