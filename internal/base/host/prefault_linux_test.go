package host

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPrefaulterMapsItsRangeAndChangesNoByte(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 4*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	memory[1] = 7
	p := &heapPrefaulter{start: getAddress(memory), sizeBytes: 2 * hugePageBytes}
	p.isEnabled.Store(true)
	if err = p.mapPages(); errors.Is(err, unix.EINVAL) {
		t.Skip("MADV_POPULATE_WRITE needs Linux 5.14")
	}
	require.NoError(t, err)
	residency := make([]byte, len(memory)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, p.start, uintptr(len(memory)), uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	require.Equal(t, bytes.Repeat([]byte{1}, len(residency)/2), residency[:len(residency)/2])
	require.Zero(t, residency[len(residency)-1])
	require.Equal(t, []byte{0, 7, 0}, memory[:3])
}
