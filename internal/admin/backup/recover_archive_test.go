package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

func TestRecoverTakesNoOutageForANewArchive(t *testing.T) {
	source := newTestLedger(t).extendLedger(2, 'a')
	for linkName, isOutageExpected := range map[string]bool{"other": false, "mount": true, "mount/archive": true, "mount/archive/" + source.genesis.LedgerID: true} {
		t.Run(linkName, func(t *testing.T) {
			directory := t.TempDir()
			linkPath, archivePath := filepath.Join(directory, linkName), filepath.Join(directory, "mount", "archive")
			require.NoError(t, os.MkdirAll(filepath.Dir(linkPath), 0o700))
			require.NoError(t, os.Symlink("unmounted", linkPath))
			r := recovery{RecoverOptions: RecoverOptions{Genesis: source.genesis, Directories: []string{source.writeLoggingSurvivor(0, loggedWrite{2, "value"})}}}
			r.parent = &parentState{archiveBucket: openTestBucket(t, archivePath), isArchiveAbsent: objectstore.IsPathAbsent(archivePath)}
			require.NoError(t, r.openSurvivors(t.Context()))
			err := r.listSources(t.Context())
			require.NoError(t, r.result.Survivors[0].log.Close())
			require.Equal(t, isOutageExpected, err != nil, "outage of the archive: %v", err)
		})
	}
}
