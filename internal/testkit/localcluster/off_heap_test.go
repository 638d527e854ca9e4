package localcluster

import (
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOffHeapBytesCountAMappingAndNotTheGoHeap(t *testing.T) {
	const sizeBytes = 256 << 20
	measure := func() int64 {
		mappings, err := os.ReadFile("/proc/self/smaps")
		if err != nil {
			t.Skip(err)
		}
		return sumOffHeapBytes(string(mappings))
	}
	touchPages := func(memory []byte) {
		for offset := 0; offset < len(memory); offset += os.Getpagesize() {
			memory[offset] = 1
		}
	}
	before := measure()
	heap := make([]byte, sizeBytes)
	touchPages(heap)
	mapping, err := syscall.Mmap(-1, 0, sizeBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	require.NoError(t, err)
	touchPages(mapping)
	require.InDelta(t, sizeBytes, measure()-before, sizeBytes/4)
	runtime.KeepAlive(heap)
	require.NoError(t, syscall.Munmap(mapping))
}

func FuzzSumOffHeapBytes(f *testing.F) {
	f.Add("7f0000000000-7f0000001000 rw-p 00000000 00:00 0\nAnonymous:     4 kB\n")
	f.Fuzz(func(t *testing.T, mappings string) {
		const heap = "\nc000000000-c000400000 rw-p 00000000 00:00 0\nAnonymous:  4096 kB\n"
		require.Equal(t, sumOffHeapBytes(mappings), sumOffHeapBytes(mappings+heap))
	})
}
