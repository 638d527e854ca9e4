package store

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

func TestVerificationOfCopiedFilesNeedsNoManifest(t *testing.T) {
	options, states := newTestOptions(vfs.Default), generateHistory(1, 80)
	options.DataDirectory = t.TempDir()
	store := openTestStore(t, options)
	states.applyThrough(t, store, states.getLastIndex())
	contents, err := store.snapshots.ListContents()
	require.NoError(t, err)
	version := contents.Manifests[len(contents.Manifests)-1]
	manifest, err := store.snapshots.ReadManifest(version)
	require.NoError(t, err)

	path := store.snapshots.GetPath(snapshot.FormatManifestName(version))
	intact := readFile(t, vfs.Default, path)
	manifest.StateDigest = "xx" + manifest.StateDigest[2:]
	require.NoError(t, store.snapshots.WriteManifest(manifest))
	require.NoError(t, store.VerifyCopiedFiles(nil), "a manifest that contradicts the state")
	require.ErrorIs(t, store.VerifySnapshotFiles(nil), ErrDamaged)

	require.NoError(t, os.Truncate(path, 10))
	require.NoError(t, store.VerifyCopiedFiles(nil), "a truncated manifest")
	require.NoError(t, os.Remove(path))
	require.NoError(t, store.VerifyCopiedFiles(nil), "a missing manifest")
	require.ErrorIs(t, store.VerifySnapshotFiles(nil), ErrDamaged)

	for _, prefix := range []string{`"key_co`, `"tree_root": "`, `"state_digest": "`} {
		altered := bytes.Clone(intact)
		altered[bytes.Index(intact, []byte(prefix))+len(prefix)] ^= 1
		require.NoError(t, os.WriteFile(path, altered, 0o600))
		require.NoError(t, store.VerifyCopiedFiles(nil), "one altered byte after %s", prefix)
		require.ErrorIs(t, store.VerifySnapshotFiles(nil), ErrDamaged)
	}
	require.NoError(t, os.Remove(path))

	path = store.snapshots.GetPath(snapshot.FormatDeltaName(contents.Deltas[len(contents.Deltas)-1]))
	content := readFile(t, vfs.Default, path)
	content[0] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.ErrorIs(t, store.VerifyCopiedFiles(nil), ErrDamaged, "a damaged delta beside a missing manifest")

	other := openTestStore(t, newTestOptions(vfs.NewMem()))
	otherStates := generateHistory(2, 80)
	otherStates.applyThrough(t, other, otherStates.getLastIndex())
	otherContents, err := other.snapshots.ListContents()
	require.NoError(t, err)
	otherPath := other.snapshots.GetPath(snapshot.FormatDeltaName(otherContents.Deltas[len(otherContents.Deltas)-1]))
	require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, readFile(t, other.options.FS, otherPath), 0o600)))
	require.ErrorIs(t, store.VerifyCopiedFiles(nil), ErrDamaged, "a well-formed delta of another state")
}
