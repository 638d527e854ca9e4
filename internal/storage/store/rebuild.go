package store

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

// A rebuild assembles a whole data directory under stagingName and commits by
// renaming it to committedName. finishRebuild then moves its contents up.
const (
	committedName = "store.rebuilt"
	stagingName   = committedName + snapshot.TemporarySuffix
)

// Rebuild replaces the store and the snapshot files in options.DataDirectory,
// which may be damaged or absent but not open, and opens the result. It uses
// the newest base in snapshotsDirectory, or else the empty store, and every
// later delta there. It verifies the deltas; the caller verifies a received base
// with VerifyBase. After a crash, Open finds the old store or the new one.
func Rebuild(options Options, snapshotsDirectory string) (*Store, error) {
	return openLocked(options, func(options Options) error {
		source := snapshot.NewDirectory(options.FS, snapshotsDirectory)
		contents, err := source.ListContents()
		if err != nil {
			return err
		}
		var basePath string
		if count := len(contents.Bases); count > 0 {
			basePath = source.GetPath(snapshot.FormatBaseName(contents.Bases[count-1]))
		}
		return rebuildFiles(options, basePath, source, contents.Deltas)
	})
}

// rebuildFiles starts from the empty store if basePath is empty.
func rebuildFiles(options Options, basePath string, source *snapshot.Directory, deltaIndexes []cluster.LogIndex) error {
	return replaceFiles(options, func(stagingOptions Options) error {
		if basePath != "" {
			if err := stageBase(stagingOptions, basePath); err != nil {
				return err
			}
		}
		return stageDeltas(stagingOptions, source, deltaIndexes)
	})
}

// replaceFiles installs the data directory that stage fills.
func replaceFiles(options Options, stage func(stagingOptions Options) error) error {
	stagingOptions := options
	stagingOptions.DataDirectory = options.getPath(stagingName)
	if err := stage(stagingOptions); err != nil {
		return errors.Join(fmt.Errorf("rebuild store: %w", err), options.FS.RemoveAll(stagingOptions.DataDirectory))
	}
	if err := options.FS.Rename(stagingOptions.DataDirectory, options.getPath(committedName)); err != nil {
		return fmt.Errorf("commit rebuilt store: %w", err)
	}
	return finishRebuild(options)
}

func stageBase(options Options, basePath string) error {
	base, err := readBase(options, basePath, nil)
	if err != nil {
		return err
	}
	snapshots := snapshot.NewDirectory(options.FS, options.getPath(datadir.SnapshotsDirectoryName))
	retainedPath := snapshots.GetPath(snapshot.FormatBaseName(base.Log.Index))
	if err := linkBase(options.FS, basePath, retainedPath); err != nil {
		return err
	}
	if err := linkBase(options.FS, retainedPath, options.getPath(datadir.StoreDirectoryName)); err != nil {
		return err
	}
	if err := writeManifest(snapshots, options.Genesis, base); err != nil {
		return err
	}
	return snapshots.Sync()
}

func stageDeltas(options Options, source *snapshot.Directory, indexes []cluster.LogIndex) error {
	options.hasVerifiedBase = true
	staged, err := Open(options)
	if err != nil {
		return err
	}
	var paths []string
	for _, index := range selectAfter(indexes, staged.GetDurableIndex()) {
		paths = append(paths, source.GetPath(snapshot.FormatDeltaName(index)))
	}
	return errors.Join(staged.ApplyDeltas(paths...), staged.Close())
}

// finishRebuild discards an uncommitted rebuild and completes a committed one.
// It is idempotent.
func finishRebuild(options Options) error {
	fs, committedPath := options.FS, options.getPath(committedName)
	if err := fs.RemoveAll(options.getPath(stagingName)); err != nil {
		return fmt.Errorf("remove incomplete rebuild: %w", err)
	}
	if exists, err := checkExists(fs, committedPath); !exists {
		return err
	}
	// The commit is durable before the first step, and each step before the next.
	if err := durable.SyncDirectory(fs, options.DataDirectory); err != nil {
		return err
	}
	for _, step := range []func() error{
		func() error { return RemoveInterruptedPasses(options) },
		func() error { return replaceDirectory(options, datadir.StoreDirectoryName) },
		func() error { return replaceDirectory(options, datadir.SnapshotsDirectoryName) },
		func() error { return fs.RemoveAll(committedPath) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("install rebuilt store %s: %w", committedPath, err)
		}
		if err := durable.SyncDirectory(fs, options.DataDirectory); err != nil {
			return err
		}
	}
	return nil
}

// replaceDirectory moves one directory of a committed rebuild up, unless that is done.
func replaceDirectory(options Options, name string) error {
	source := options.FS.PathJoin(options.getPath(committedName), name)
	if exists, err := checkExists(options.FS, source); !exists {
		return err
	}
	if err := discardDirectory(options, options.getPath(name)); err != nil {
		return err
	}
	return options.FS.Rename(source, options.getPath(name))
}

// discardDirectory deletes the directory at path. A file with a corrupt inode cannot be unlinked, so its directory is moved aside.
func discardDirectory(options Options, path string) error {
	if err := options.FS.RemoveAll(path); !iofault.IsCorruptionError(err) && iofault.FindFailedLookup(options.FS, err) == nil {
		return err
	}
	keptDirectory := path + datadir.DamagedSuffix
	if err := durable.CreateDirectory(options.FS, keptDirectory, 0o750); err != nil {
		return err
	}
	return iofault.MoveUnreadableDirectory(options.FS, path, keptDirectory)
}
