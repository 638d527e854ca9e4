package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
)

const (
	segmentSuffix = ".segment"
	// zeroFillBytes is written per sync, which bounds the delay for a concurrent Append.
	zeroFillBytes = 256 << 10

	writeCategory vfs.DiskWriteCategory = "raft-log"
)

// segmentDescriptor is a segment's entry in the manifest.
type segmentDescriptor struct {
	// number names the file. It does not determine the segment's order.
	number uint64
	// salt identifies one use of the file. It is unpredictable, so no stored
	// value can imitate a group header.
	salt uint64
	// sizeBytes is the synced size of the file, which never shrinks.
	sizeBytes int64
}

// segment is one use of a segment file. Log.mutex guards the mutable fields.
type segment struct {
	segmentDescriptor
	file vfs.File
	// usedBytes is the end offset of the last group.
	usedBytes int64
	// firstSequence is that of the first group, if usedBytes is positive.
	firstSequence Sequence
	// isSummarized is set if a summary of this use may exist.
	isSummarized bool
	// isUnreadable makes Trim delete the file instead of reusing it as a spare.
	isUnreadable bool
	// checksums describes the file, and so outlasts this use.
	checksums blockChecksums
}

// newSegment starts a new use of file, in which its existing contents are invalid.
func newSegment(file vfs.File, number uint64, sizeBytes int64) *segment {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // It never returns an error.
	return &segment{
		segmentDescriptor: segmentDescriptor{number: number, salt: binary.LittleEndian.Uint64(salt[:]), sizeBytes: sizeBytes},
		file:              file,
	}
}

func (s *segment) recycleFile() *segment {
	recycled := newSegment(s.file, s.number, s.sizeBytes)
	recycled.checksums = s.checksums
	return recycled
}

// recordGroup accounts for a group that ends at endOffset.
func (s *segment) recordGroup(sequence Sequence, endOffset int64) {
	if s.usedBytes == 0 {
		s.firstSequence = sequence
	}
	s.usedBytes = endOffset
	s.sizeBytes = max(s.sizeBytes, endOffset)
}

func formatSegmentName(number uint64) string {
	return fmt.Sprintf("%08d%s", number, segmentSuffix)
}

func parseSegmentName(name string) (number uint64, ok bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
	return number, err == nil && name == formatSegmentName(number)
}

func (l *Log) getPath(name string) string {
	return l.options.FS.PathJoin(l.options.Directory, name)
}

func (l *Log) getSegmentPath(number uint64) string {
	return l.getPath(formatSegmentName(number))
}

// createSegment creates a durable, zero-filled file. Overwriting written blocks
// needs no file system journal commit, unlike extending or using fallocate.
func (l *Log) createSegment(number uint64, sizeBytes int64) (*segment, error) {
	file, err := l.options.FS.Create(l.getSegmentPath(number), writeCategory)
	if err != nil {
		return nil, err
	}
	created := newSegment(file, number, sizeBytes)
	zeros := make([]byte, min(zeroFillBytes, sizeBytes))
	for offset := int64(0); offset < sizeBytes && err == nil; offset += zeroFillBytes {
		err = writeAndSync(file, zeros[:min(zeroFillBytes, sizeBytes-offset)], offset)
	}
	if err == nil {
		err = durable.SyncDirectory(l.options.FS, l.options.Directory)
	}
	if err != nil {
		return nil, errors.Join(err, l.deleteSegment(created))
	}
	return created, nil
}

// deleteSegment closes and removes a segment that the manifest does not list.
func (l *Log) deleteSegment(segment *segment) error {
	return errors.Join(segment.file.Close(), l.options.FS.Remove(l.getSegmentPath(segment.number)))
}

func writeAndSync(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}
