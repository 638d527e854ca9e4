//go:build process

package diskemulator

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const processArgument = "disk-emulator"

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == processArgument {
		if err := RunProcess(os.Args[2]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

var testCommand = []string{os.Args[0], processArgument}

func skipWithoutEmulation(t *testing.T) {
	t.Helper()
	if err := CheckSupport(t.TempDir()); err != nil {
		t.Skip(err)
	}
}

func getDeviceNumber(t *testing.T, path string) uint64 {
	t.Helper()
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	return status.Dev
}

func TestDisksKeepTheirContentAndLeaveNoMount(t *testing.T) {
	skipWithoutEmulation(t)
	var sampleCounts [2][OperationCount]atomic.Int64
	directory := t.TempDir()
	disks, err := Start(Options{
		Command: testCommand, Directory: directory, DiskCount: 2, RealIndex: 1, SizeBytes: 400 << 20, FileSystem: FileSystemOfRealDisk,
		OnSample: func(diskIndex int, sample Sample) { sampleCounts[diskIndex][sample.Operation].Add(1) },
	})
	require.NoError(t, err)
	t.Logf("%+v", disks.Layout)
	defer func() {
		require.NoError(t, disks.Close())
		require.Equal(t, getDeviceNumber(t, directory), getDeviceNumber(t, disks.Directories[0]))
		require.Equal(t, getDeviceNumber(t, directory), getDeviceNumber(t, disks.ArchiveDirectory))
	}()
	require.Positive(t, disks.WritesPerSync)
	require.NotEqual(t, getDeviceNumber(t, directory), getDeviceNumber(t, disks.Directories[0]))
	require.Equal(t, getDeviceNumber(t, directory), getDeviceNumber(t, disks.Directories[1]))

	expected, path := make([]byte, 9<<20+123), filepath.Join(disks.Directories[0], "file")
	_, _ = rand.NewChaCha8([32]byte{2}).Read(expected)
	require.NoError(t, os.WriteFile(path, expected, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	require.NoError(t, file.Close())
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))

	for diskIndex := range sampleCounts {
		for operation := range OperationCount {
			require.Eventually(t, func() bool { return sampleCounts[diskIndex][operation].Load() > 0 }, time.Minute, 10*time.Millisecond)
		}
	}
}

// The test asserts only a lower bound of time, which no load can break.
func TestEmulatedDiskIsNoFasterThanItsCapacity(t *testing.T) {
	skipWithoutEmulation(t)
	const requestsPerSecond = 200
	original, err := inspectRealDisk(t.TempDir())
	require.NoError(t, err)
	emulated, directory := &disk{}, filepath.Join(t.TempDir(), "disk")
	defer func() { require.NoError(t, emulated.closeDisk()) }()
	capacity := Capacity{RequestsPerSecond: requestsPerSecond, ReadBytesPerSecond: 1e9, WriteBytesPerSecond: 1e9}
	require.NoError(t, emulated.mountEmulatedDisk(testCommand, task{Directory: directory, SizeBytes: 300 << 20, Capacity: capacity}, original))
	file, err := createDirectFile(directory, maxRequestBytes)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	rate, err := file.measureRate(OperationWrite, maxRequestBytes, 4)
	require.NoError(t, err)
	require.Less(t, rate, float64(requestsPerSecond))
}
