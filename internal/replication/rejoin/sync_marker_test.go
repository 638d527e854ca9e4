package rejoin

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/wal"
)

func TestSyncMarkerChecksDisk(t *testing.T) {
	keepFile := func(*SyncMarker) error { return nil }
	persistWriterID := func(syncMarker *SyncMarker) error { return syncMarker.RecordClaim(3, 4, 10) }
	truncateFile := func(fs vfs.FS) error {
		file, err := fs.Create("witness", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(make([]byte, syncMarkerBytes-1))
		require.NoError(t, err)
		return file.Close()
	}
	for _, testCase := range []struct {
		name          string
		beforeClose   func(*SyncMarker) error
		beforeRestart func(vfs.FS) error
		bootID        string
		writerID      WriterID
		sequence      wal.Sequence
		expected      DiskCheckResult
	}{
		{"same write", keepFile, nil, "boot", 3, 10, DiskIsCurrent},
		{"crash between sync and record", keepFile, nil, "boot", 3, 11, DiskIsCurrent},
		{"earlier write", keepFile, nil, "boot", 3, 9, DiskIsOutdated},
		{"other writer with more writes", keepFile, nil, "boot", 2, 99, DiskIsOutdated},
		{"empty disk", keepFile, nil, "boot", 0, 0, DiskIsOutdated},
		{"other writer with the same sequence", keepFile, nil, "boot", 4, 10, DiskIsOutdated},
		{"crash before the claimant's write", persistWriterID, nil, "boot", 3, 10, DiskIsCurrent},
		{"crash after the claimant's write", persistWriterID, nil, "boot", 4, 11, DiskIsCurrent},
		{"reboot", keepFile, nil, "other boot", 3, 10, DiskUnverified},
		{"revoked", (*SyncMarker).Revoke, nil, "boot", 3, 10, DiskUnverified},
		{"truncated file", keepFile, truncateFile, "boot", 3, 10, DiskUnverified},
		{"missing file", keepFile, func(fs vfs.FS) error { return fs.Remove("witness") }, "boot", 3, 10, DiskUnverified},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			fs := vfs.NewMem()
			syncMarker, err := OpenSyncMarker(fs, "witness", "boot")
			require.NoError(t, err)
			require.NoError(t, syncMarker.RecordSync(3, 10))
			require.NoError(t, testCase.beforeClose(syncMarker))
			require.NoError(t, syncMarker.Close())
			if testCase.beforeRestart != nil {
				require.NoError(t, testCase.beforeRestart(fs))
			}

			syncMarker, err = OpenSyncMarker(fs, "witness", testCase.bootID)
			require.NoError(t, err)
			actual, err := syncMarker.CheckDisk(testCase.writerID, 1, testCase.sequence)
			require.NoError(t, err)
			require.Equal(t, testCase.expected, actual)
			require.NoError(t, syncMarker.Close())
		})
	}
}

func TestSyncMarkerOfAnEarlierIncarnationShowsNoLoss(t *testing.T) {
	syncMarker, err := OpenSyncMarker(vfs.NewMem(), "marker", "boot")
	require.NoError(t, err)
	requireResult := func(expected DiskCheckResult, certified Incarnation) {
		t.Helper()
		actual, err := syncMarker.CheckDisk(9, certified, 2)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	// Release 0.1.0 writes no trailer.
	require.NoError(t, syncMarker.RecordSync(3, 10))
	requireResult(DiskIsOutdated, 6)

	require.NoError(t, syncMarker.RecordIncarnation(3, 5))
	requireResult(DiskIsOutdated, 4)
	requireResult(DiskIsOutdated, 5)
	requireResult(DiskUnverified, 6)

	// After a downgrade, the trailer is that of an earlier writer.
	require.NoError(t, syncMarker.RecordSync(4, 20))
	requireResult(DiskIsOutdated, 6)
}

func TestSyncMarkerKeepsRegistrationsUntilTheNextSync(t *testing.T) {
	syncMarker, err := OpenSyncMarker(vfs.NewMem(), "marker", "boot")
	require.NoError(t, err)
	requireContent := func(expectedResult DiskCheckResult, expected Incarnations) {
		t.Helper()
		result, err := syncMarker.CheckDisk(3, 1, 10)
		require.NoError(t, err)
		require.Equal(t, expectedResult, result)
		actual, err := syncMarker.GetRegistrations()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.NoError(t, syncMarker.RecordSync(3, 10))
	require.NoError(t, syncMarker.RecordRegistration(2, 7))
	require.NoError(t, syncMarker.RecordRegistration(4, 5))
	require.NoError(t, syncMarker.RecordRegistration(2, 6))
	require.NoError(t, syncMarker.RecordClaim(3, 4, 10))
	requireContent(DiskIsCurrent, Incarnations{2: 7, 4: 5})

	header := syncMarker.boot
	_, err = syncMarker.file.ReadAt(header[:], 0)
	require.NoError(t, err)
	require.NotEqual(t, syncMarker.boot, header, "an earlier release would accept the marker without its registrations")

	require.NoError(t, syncMarker.RecordSync(3, 10))
	requireContent(DiskIsCurrent, Incarnations{})
	require.NoError(t, syncMarker.RecordRegistration(2, 8))
	requireContent(DiskIsCurrent, Incarnations{2: 8})

	require.NoError(t, syncMarker.Revoke())
	require.NoError(t, syncMarker.RecordRegistration(2, 9))
	requireContent(DiskUnverified, nil)
}
