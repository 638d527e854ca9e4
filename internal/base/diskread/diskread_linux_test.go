package diskread

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// createUnlinkedFile returns a file whose size is no multiple of a page.
func createUnlinkedFile(t *testing.T) (*File, []byte) {
	content, path := make([]byte, 1<<20+123), filepath.Join(t.TempDir(), "table")
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	opened, err := os.Open(path)
	require.NoError(t, err)
	require.NoError(t, opened.Sync())
	require.NoError(t, os.Remove(path))
	file := NewFile(opened.Fd(), int64(len(content)))
	t.Cleanup(func() {
		file.Close()
		require.NoError(t, opened.Close())
		require.Zero(t, CountDescriptors())
	})
	return file, content
}

func runBatch(batch *Batch) {
	if completed := make(chan struct{}); batch.Start(func() { close(completed) }) {
		<-completed
	}
}

// Together the batches exceed the depth of the queue.
func TestBatchesSupplyEveryRangeWhereDirectReadsWork(t *testing.T) {
	file, content := createUnlinkedFile(t)
	var readers errgroup.Group
	for seed := range uint64(8) {
		readers.Go(func() error {
			random, batch := rand.New(rand.NewPCG(seed, 0)), &Batch{}
			for range 5 {
				ranges := [][2]int{{len(content) - 10, 10}}
				for range random.IntN(queueDepth) {
					sizeBytes := 1 + random.IntN(MaxReadBytes>>random.IntN(10))
					ranges = append(ranges, [2]int{random.IntN(len(content) - sizeBytes), sizeBytes})
				}
				for _, part := range ranges {
					batch.AddRange(file, int64(part[0]), part[1])
				}
				runBatch(batch)
				for _, part := range ranges {
					buffer := make([]byte, part[1])
					isCopied, _ := batch.CopyRange(file, buffer, int64(part[0]))
					if isCopied != (file.directDescriptor >= 0) || isCopied && string(buffer) != string(content[part[0]:][:part[1]]) {
						t.Errorf("seed=%d offset=%d size=%d is_copied=%t: unexpected result", seed, part[0], part[1], isCopied)
					}
				}
				batch.Reset()
			}
			return nil
		})
	}
	require.NoError(t, readers.Wait())
}

func TestBatchSuppliesNothingAfterAFailedOrShortRead(t *testing.T) {
	file, content := createUnlinkedFile(t)
	batch, offset := &Batch{}, int64(len(content)-5)
	batch.AddRange(file, offset, 10)
	batch.AddRange(file, 0, MaxReadBytes+1)
	runBatch(batch)
	isCopied, _ := batch.CopyRange(file, make([]byte, 10), offset)
	require.False(t, isCopied, "a range beyond the end")
	isCopied, _ = batch.CopyRange(file, make([]byte, MaxReadBytes+1), 0)
	require.False(t, isCopied, "a range above MaxReadBytes")

	batch.Reset()
	batch.AddRange(file, 0, 10)
	unreadable, err := os.OpenFile(filepath.Join(t.TempDir(), "unreadable"), os.O_WRONLY|os.O_CREATE, 0o600)
	require.NoError(t, err)
	if file.directDescriptor >= 0 {
		require.NoError(t, unix.Dup3(int(unreadable.Fd()), file.directDescriptor, unix.O_CLOEXEC))
	}
	require.NoError(t, unreadable.Close())
	runBatch(batch)
	isCopied, _ = batch.CopyRange(file, make([]byte, 10), 0)
	require.False(t, isCopied, "a refused request")
	require.False(t, batch.Start(nil), "a failed range is not read again")
}

func TestMappedRangeIsCached(t *testing.T) {
	file, _ := createUnlinkedFile(t)
	mapping, err := unix.Mmap(int(file.descriptor), 0, int(2*pageBytes), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	require.NoError(t, err)
	require.True(t, file.IsCached(pageBytes-1, 2))
	require.True(t, file.IsCached(file.sizeBytes, 1), "a range outside the file")
	require.NoError(t, unix.Munmap(mapping))
}
