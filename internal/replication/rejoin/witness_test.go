package rejoin

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/wal"
)

func TestWitnessVerdict(t *testing.T) {
	keepFile := func(*Witness) error { return nil }
	claimDisk := func(witness *Witness) error { return witness.RecordClaim(3, 4, 10) }
	truncateFile := func(fs vfs.FS) error {
		file, err := fs.Create("witness", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(make([]byte, witnessBytes-1))
		require.NoError(t, err)
		return file.Close()
	}
	for _, testCase := range []struct {
		name          string
		beforeClose   func(*Witness) error
		beforeRestart func(vfs.FS) error
		bootID        string
		writerID      WriterID
		sequence      wal.Sequence
		expected      Verdict
	}{
		{"same write", keepFile, nil, "boot", 3, 10, DiskIsCurrent},
		{"crash between sync and record", keepFile, nil, "boot", 3, 11, DiskIsCurrent},
		{"earlier write", keepFile, nil, "boot", 3, 9, DiskIsOutdated},
		{"other writer with more writes", keepFile, nil, "boot", 2, 99, DiskIsOutdated},
		{"empty disk", keepFile, nil, "boot", 0, 0, DiskIsOutdated},
		{"other writer with the same sequence", keepFile, nil, "boot", 4, 10, DiskIsOutdated},
		{"crash before the claimant's write", claimDisk, nil, "boot", 3, 10, DiskIsCurrent},
		{"crash after the claimant's write", claimDisk, nil, "boot", 4, 11, DiskIsCurrent},
		{"reboot", keepFile, nil, "other boot", 3, 10, NoProof},
		{"revoked", (*Witness).Revoke, nil, "boot", 3, 10, NoProof},
		{"truncated file", keepFile, truncateFile, "boot", 3, 10, NoProof},
		{"missing file", keepFile, func(fs vfs.FS) error { return fs.Remove("witness") }, "boot", 3, 10, NoProof},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			fs := vfs.NewMem()
			witness, err := OpenWitness(fs, "witness", "boot")
			require.NoError(t, err)
			require.NoError(t, witness.RecordSync(3, 10))
			require.NoError(t, testCase.beforeClose(witness))
			require.NoError(t, witness.Close())
			if testCase.beforeRestart != nil {
				require.NoError(t, testCase.beforeRestart(fs))
			}

			witness, err = OpenWitness(fs, "witness", testCase.bootID)
			require.NoError(t, err)
			actual, err := witness.CheckDisk(testCase.writerID, testCase.sequence)
			require.NoError(t, err)
			require.Equal(t, testCase.expected, actual)
			require.NoError(t, witness.Close())
		})
	}
}
