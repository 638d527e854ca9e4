//go:build process

package recovery

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
)

func TestRecoverTakesNoOutageForANewArchive(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	for linkName, isOutageExpected := range map[string]bool{"other": false, "mount": true, "mount/archive": true, "mount/archive/" + source.Genesis.LedgerID: true} {
		t.Run(linkName, func(t *testing.T) {
			directory := t.TempDir()
			linkPath, archivePath := filepath.Join(directory, linkName), filepath.Join(directory, "mount", "archive")
			require.NoError(t, os.MkdirAll(filepath.Dir(linkPath), 0o700))
			require.NoError(t, os.Symlink("unmounted", linkPath))
			r := recovery{Options: Options{Genesis: source.Genesis, Directories: []string{writeLoggingSurvivor(source, 0, loggedWrite{2, "value"})}}}
			r.AcceptEmptyArchive = true
			r.parent = &restore.ParentState{ArchiveBucket: ledgerfixture.OpenBucket(t, archivePath), IsArchiveAbsent: objectstore.IsPathAbsent(archivePath)}
			require.NoError(t, r.openSurvivors(t.Context()))
			err := r.listSources(t.Context())
			require.Equal(t, isOutageExpected, err != nil, "outage of the archive: %v", err)

			r.AcceptEmptyArchive, r.HistoryLocations = false, []string{t.TempDir()}
			r.HistoryBuckets = []objectstore.Bucket{ledgerfixture.OpenBucket(t, r.HistoryLocations[0])}
			progress := fmt.Appendf(nil, `{"format_version":1,"location":%q}`, r.HistoryLocations[0])
			require.NoError(t, os.WriteFile(filepath.Join(r.Directories[0], datadir.ArchiveProgressFileName), progress, 0o600))
			require.NoError(t, archive.New(r.HistoryBuckets[0], source.Genesis.LedgerID).Initialize(t.Context(), source.Genesis))
			err = r.listSources(t.Context())
			require.NoError(t, r.result.Survivors[0].log.Close())
			require.Equal(t, isOutageExpected, err != nil, "outage of the archive: %v", err)
		})
	}
}

func TestRecoverRequiresTheArchiveThatASurvivorUsed(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	emptyPath := t.TempDir()
	absentPath := filepath.Join(emptyPath, "archive")
	linkPath := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(emptyPath, linkPath))
	formatProgress := func(location string, isInitialized bool) string {
		return fmt.Sprintf(`{"format_version":1,"location":%q,"is_initialized":%t}`, location, isInitialized)
	}
	archivePath, backupPath := t.TempDir(), t.TempDir()
	archiveBucket, backupBucket := ledgerfixture.OpenBucket(t, archivePath), ledgerfixture.OpenBucket(t, backupPath)
	require.NoError(t, archive.New(archiveBucket, source.Genesis.LedgerID).Initialize(t.Context(), source.Genesis))
	backupDescription, err := json.Marshal(map[string]any{"format_version": 1, "genesis": source.Genesis})
	require.NoError(t, err)
	require.NoError(t, objectstore.CreateSmallObject(t.Context(), backupBucket, source.Genesis.LedgerID+"/archive.json", backupDescription))
	for name, test := range map[string]struct {
		progress, secondProgress, location   string
		history                              objectstore.Bucket
		acceptsLoss, acceptsEmpty, isRefused bool
	}{
		"empty mount point":         {progress: formatProgress(emptyPath, true), location: emptyPath + "/", secondProgress: formatProgress(archivePath, true), history: archiveBucket, isRefused: true},
		"below a mount point":       {progress: formatProgress(absentPath, true), location: absentPath, secondProgress: formatProgress(archivePath, true), history: archiveBucket, isRefused: true},
		"below a symbolic link":     {progress: formatProgress(absentPath, true), location: filepath.Join(linkPath, "archive"), secondProgress: formatProgress(archivePath, true), history: archiveBucket, isRefused: true},
		"damaged progress file":     {progress: "{", location: emptyPath, secondProgress: formatProgress(archivePath, true), history: archiveBucket, isRefused: true},
		"accepted loss":             {progress: formatProgress(emptyPath, true), location: emptyPath, acceptsLoss: true},
		"accepted empty archive":    {progress: formatProgress(emptyPath, true), location: emptyPath, acceptsEmpty: true},
		"stop before first upload":  {progress: formatProgress(emptyPath, false), location: emptyPath, secondProgress: formatProgress(archivePath, true), history: archiveBucket, isRefused: true},
		"moved mount point":         {progress: formatProgress(absentPath, true), location: emptyPath, isRefused: true},
		"moved below a mount point": {progress: formatProgress(emptyPath, true), location: absentPath, isRefused: true},
		"no progress file":          {location: emptyPath, isRefused: true},
		"backup as history":         {progress: formatProgress(absentPath, true), location: emptyPath, history: backupBucket, isRefused: true},
		"backup at the used path":   {progress: formatProgress(backupPath, true), location: emptyPath, history: backupBucket, isRefused: true},
		"copy as history":           {progress: formatProgress(emptyPath, true), location: absentPath, history: archiveBucket, isRefused: true},
		"copy without progress":     {location: absentPath, history: archiveBucket, isRefused: true},
		"archive as history":        {progress: formatProgress(archivePath, true), location: absentPath, history: archiveBucket},
	} {
		t.Run(name, func(t *testing.T) {
			directory := writeLoggingSurvivor(source, 0, loggedWrite{2, "value"})
			if test.progress != "" {
				require.NoError(t, os.WriteFile(filepath.Join(directory, datadir.ArchiveProgressFileName), []byte(test.progress), 0o600))
			}
			r := recovery{Options: Options{Genesis: source.Genesis, Directories: []string{directory}, AcceptLoss: test.acceptsLoss, AcceptEmptyArchive: test.acceptsEmpty}}
			if test.history != nil {
				r.HistoryBuckets = []objectstore.Bucket{test.history}
				r.HistoryLocations = []string{map[objectstore.Bucket]string{archiveBucket: archivePath, backupBucket: backupPath}[test.history]}
			}
			r.parent = &restore.ParentState{
				ArchiveBucket: ledgerfixture.OpenBucket(t, test.location), ArchiveLocation: test.location, IsArchiveAbsent: objectstore.IsPathAbsent(test.location),
			}
			require.NoError(t, r.openSurvivors(t.Context()))
			if test.secondProgress != "" {
				r.Directories = append(r.Directories, t.TempDir())
				require.NoError(t, os.WriteFile(filepath.Join(r.Directories[1], datadir.ArchiveProgressFileName), []byte(test.secondProgress), 0o600))
			}
			err := r.listSources(t.Context())
			require.NoError(t, r.result.Survivors[0].log.Close())
			require.Equal(t, test.isRefused, err != nil, "refusal of the archive: %v", err)
		})
	}
}

func TestRecoverComparesTheEndpointOfAnArchive(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:2")
	for _, test := range []struct {
		storedEndpoint, parameters string
		isUsed                     bool
	}{
		{"http://127.0.0.1:1", "?endpoint=http://127.0.0.1:1/", true},
		{"http://127.0.0.1:1", "?endpoint=http://127.0.0.1:2", false},
		{"http://127.0.0.1:1", "", false},
		{"http://127.0.0.1:2", "", true},
		{"", "", false},
	} {
		r := recovery{Options: Options{Directories: []string{t.TempDir()}}}
		progress := fmt.Appendf(nil, `{"format_version":1,"location":"s3://bucket/ports","endpoint":%q}`, test.storedEndpoint)
		require.NoError(t, os.WriteFile(filepath.Join(r.Directories[0], datadir.ArchiveProgressFileName), progress, 0o600))
		require.Equal(t, test.isUsed, r.hasSurvivorUsed("s3://bucket/ports"+test.parameters), "use of the location in %+v", test)
	}
}
