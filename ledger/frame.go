package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// AppendFrame appends the record's frame: body length, CRC-32C of the length
// and the body (both little-endian uint32), then the body.
func (r *Record) AppendFrame(buffer []byte) []byte {
	start := len(buffer)
	buffer = r.appendBody(append(buffer, make([]byte, FrameHeaderBytes)...))
	frame := buffer[start:]
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-FrameHeaderBytes))
	binary.LittleEndian.PutUint32(frame[4:], computeFrameChecksum(frame))
	return buffer
}

func computeFrameChecksum(frame []byte) uint32 {
	return crc32.Update(crc32.Checksum(frame[:4], castagnoliTable), castagnoliTable, frame[FrameHeaderBytes:])
}

// GetFrameSize returns the size of the frame that starts buffer, from its header alone.
func GetFrameSize(buffer []byte) (int, error) {
	if len(buffer) < FrameHeaderBytes {
		return 0, fmt.Errorf("%w: frame header has %d of %d bytes", ErrTruncated, len(buffer), FrameHeaderBytes)
	}
	bodyBytes := binary.LittleEndian.Uint32(buffer)
	if bodyBytes == 0 || bodyBytes > MaxRecordBytes {
		return 0, fmt.Errorf("%w: record length is %d, expected 1 to %d", ErrCorrupt, bodyBytes, MaxRecordBytes)
	}
	return FrameHeaderBytes + int(bodyBytes), nil
}

// CutFrame verifies the checksum of the frame that starts buffer, and returns
// that frame and the bytes after it. The body is frame[FrameHeaderBytes:].
func CutFrame(buffer []byte) (frame, remainder []byte, err error) {
	frameBytes, err := GetFrameSize(buffer)
	if err != nil {
		return nil, nil, err
	}
	if frameBytes > len(buffer) {
		return nil, nil, fmt.Errorf("%w: frame has %d of %d bytes", ErrTruncated, len(buffer), frameBytes)
	}
	frame = buffer[:frameBytes]
	if stored, computed := binary.LittleEndian.Uint32(frame[4:]), computeFrameChecksum(frame); stored != computed {
		return nil, nil, fmt.Errorf("%w: record checksum is %08x, computed %08x", ErrCorrupt, stored, computed)
	}
	return frame, buffer[frameBytes:], nil
}
