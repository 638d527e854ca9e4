package store

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestScrubVerifiesTablesThatAreInNoSnapshot(t *testing.T) {
	options, states := newTestOptions(vfs.Default), generateHistory(1, 80)
	options.DataDirectory = t.TempDir()
	store := openTestStore(t, options)
	states.applyThrough(t, store, states.getLastIndex())
	require.NoError(t, store.VerifySnapshotFiles(nil))

	paths := store.listTablePaths()
	index := slices.IndexFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info.Sys().(*syscall.Stat_t).Nlink == 1
	})
	require.GreaterOrEqual(t, index, 0, "no table is the output of a compaction")
	content := readFile(t, vfs.Default, paths[index])
	content[0] ^= 1
	require.NoError(t, os.WriteFile(paths[index], content, 0o600))
	require.ErrorIs(t, store.VerifySnapshotFiles(nil), ErrDamaged)
	require.ErrorIs(t, store.GetDamage(), ErrDamaged)
}

func TestScrubReportsAMissingTable(t *testing.T) {
	options, states := newTestOptions(vfs.Default), generateHistory(1, 80)
	options.DataDirectory = t.TempDir()
	store := openTestStore(t, options)
	states.applyThrough(t, store, states.getLastIndex())
	require.NoError(t, store.VerifySnapshotFiles(nil))
	require.NoError(t, os.Remove(store.listTablePaths()[0]))
	require.ErrorIs(t, store.VerifySnapshotFiles(nil), ErrDamaged, "a missing table passed the verification")
}
