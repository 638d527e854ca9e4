package diskemulator

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	extentBytes = 2 << 20
	// At least minSpareBytes are mapped in advance, since a page fault would delay every request of the disk.
	minSpareBytes = 256 << 20
)

// sparseMemory is the content of a disk. An extent takes memory from its first write on.
type sparseMemory struct {
	extents      [][]byte
	spareExtents chan []byte
	zeroExtent   []byte
}

// newSparseMemory keeps spareBytes mapped beyond those that are written.
func newSparseMemory(sizeBytes, spareBytes int64) (*sparseMemory, error) {
	extentCount := int((sizeBytes + extentBytes - 1) / extentBytes)
	arena, err := unix.Mmap(-1, 0, extentCount*extentBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", sizeBytes, err)
	}
	_ = unix.Madvise(arena, unix.MADV_HUGEPAGE) // A failure costs CPU time only.
	memory := &sparseMemory{extents: make([][]byte, extentCount), spareExtents: make(chan []byte, max(spareBytes, minSpareBytes)/extentBytes), zeroExtent: make([]byte, extentBytes)}
	go func() {
		for ; len(arena) > 0; arena = arena[extentBytes:] {
			clear(arena[:extentBytes])
			memory.spareExtents <- arena[:extentBytes]
		}
	}()
	return memory, nil
}

// appendSlices appends the parts of a range within the disk, without copying them.
func (m *sparseMemory) appendSlices(parts [][]byte, offset int64, sizeBytes int) [][]byte {
	for end := offset + int64(sizeBytes); offset < end; {
		extent := m.extents[offset/extentBytes]
		if extent == nil {
			extent = m.zeroExtent
		}
		start := offset % extentBytes
		part := extent[start:min(start+end-offset, extentBytes)]
		parts, offset = append(parts, part), offset+int64(len(part))
	}
	return parts
}

func (m *sparseMemory) writeContent(offset int64, content []byte) {
	for len(content) > 0 {
		extent := &m.extents[offset/extentBytes]
		if *extent == nil {
			*extent = <-m.spareExtents
		}
		copiedBytes := copy((*extent)[offset%extentBytes:], content)
		content, offset = content[copiedBytes:], offset+int64(copiedBytes)
	}
}
