package memdisk

import (
	"bytes"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func writeFile(t *testing.T, disk *Disk, name string, content []byte) vfs.File {
	t.Helper()
	created, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = created.Write(content)
	require.NoError(t, err)
	return created
}

func syncRoot(t *testing.T, disk *Disk) {
	t.Helper()
	root, err := disk.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
}

func readFile(t *testing.T, disk *Disk, name string) []byte {
	t.Helper()
	content, err := disk.ReadFile(name)
	require.NoError(t, err)
	return content
}

func TestPowerLossKeepsOnlySyncedState(t *testing.T) {
	disk := New()
	listed := writeFile(t, disk, "/listed", []byte("synced"))
	require.NoError(t, listed.Sync())
	syncRoot(t, disk)
	_, err := listed.WriteAt([]byte("overwritten"), 0)
	require.NoError(t, err)
	require.NoError(t, writeFile(t, disk, "/unlisted", []byte("synced")).Sync())

	killed := disk.Clone()
	require.Equal(t, "overwritten", string(readFile(t, killed, "/listed")))
	for _, image := range []*Disk{disk.GetCrashImage(1, 0), killed.GetCrashImage(1, 0)} {
		require.Equal(t, "synced", string(readFile(t, image, "/listed")))
		_, err = image.Stat("/unlisted")
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestTornWriteDependsOnlyOnSeed(t *testing.T) {
	const sectorCount = 64
	disk := New()
	writeFile(t, disk, "/file", bytes.Repeat([]byte{1}, sectorCount*sectorBytes))
	syncRoot(t, disk)
	torn := readFile(t, disk.GetCrashImage(1, 0.5), "/file")
	require.Equal(t, torn, readFile(t, disk.Clone().GetCrashImage(1, 0.5), "/file"))
	require.NotEqual(t, torn, readFile(t, disk.GetCrashImage(2, 0.5), "/file"))
	require.Contains(t, string(torn), "\x00\x01", "a later sector must be able to outlive an earlier one")
}

func TestRenameIsAtomicInPowerLoss(t *testing.T) {
	disk := New()
	writeFile(t, disk, "/old", nil)
	syncRoot(t, disk)
	require.NoError(t, disk.Rename("/old", "/new"))
	outcomes := map[string]bool{}
	for seed := range uint64(32) {
		names, err := disk.GetCrashImage(seed, 0.5).List("/")
		require.NoError(t, err)
		require.Len(t, names, 1)
		outcomes[names[0]] = true
	}
	require.Len(t, outcomes, 2)
}

func TestCopiesPreserveHardLinksAndShareNothing(t *testing.T) {
	disk := New()
	require.NoError(t, writeFile(t, disk, "/first", []byte{0}).Sync())
	require.NoError(t, disk.Link("/first", "/second"))
	syncRoot(t, disk)
	for _, copied := range []*Disk{disk.Clone(), disk.GetCrashImage(1, 0)} {
		require.NoError(t, copied.CorruptByte("/first", 0))
		require.Equal(t, []byte{0xff}, readFile(t, copied, "/second"))
		require.Equal(t, []byte{0}, readFile(t, disk, "/second"))
	}
}
