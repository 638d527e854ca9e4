package snapshot

import (
	"encoding/json"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

func TestRetentionKeepsExactlyTheRestorableManifests(t *testing.T) {
	for baseIndex, expected := range map[cluster.LogIndex][]ledger.Version{20: {200, 300}, 21: {300}} {
		fs := vfs.NewMem()
		directory := NewDirectory(fs, "/")
		for _, version := range []ledger.Version{100, 200, 300} {
			manifest := Manifest{FormatVersion: ManifestFormatVersion, TransactionID: ledger.TransactionID{Term: 2, Version: version}, LogIndex: cluster.LogIndex(version / 10)}
			require.NoError(t, directory.WriteManifest(manifest))
		}
		for _, name := range []string{FormatBaseName(10), FormatBaseName(baseIndex), FormatDeltaName(baseIndex), FormatDeltaName(30), "30.delta"} {
			require.NoError(t, fs.MkdirAll(directory.GetPath(name), 0o750))
		}
		hasExpiredBases, err := directory.ApplyRetention(Retention{OldestBase: Point{Index: baseIndex, Version: 200}}, 0)
		require.NoError(t, err)
		require.True(t, hasExpiredBases)
		require.NoError(t, directory.RemoveExpiredBases())
		contents, err := directory.ListContents()
		require.NoError(t, err)
		require.Equal(t, Contents{Bases: []cluster.LogIndex{baseIndex}, Deltas: []cluster.LogIndex{30}, Manifests: expected}, contents)
	}
}

func TestParseManifestNamesTheCause(t *testing.T) {
	for content, message := range map[string]string{
		`{"format_version": 2, "key_count": "many"}`: "format version is 2, expected 1",
		`{}`:                                     "format version is 0, expected 1",
		`{"format_version": 1`:                   "parse manifest",
		string(make([]byte, maxManifestBytes+1)): "exceeds 4096 bytes",
	} {
		_, err := ParseManifest([]byte(content))
		require.ErrorContains(t, err, message)
	}
}

func FuzzParseManifest(f *testing.F) {
	f.Add([]byte(`{"format_version": 1, "transaction_id": "2.50000", "log_index": 7, "key_count": 3}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if manifest, err := ParseManifest(content); err == nil {
			encoded, err := json.Marshal(manifest)
			require.NoError(t, err)
			var actual Manifest
			require.NoError(t, json.Unmarshal(encoded, &actual))
			require.Equal(t, manifest, actual)
		}
	})
}
