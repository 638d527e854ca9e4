package store

import (
	"errors"
	"os"
	"slices"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/pacing"
)

// listTablePaths returns the tables of the database in ascending order.
func (s *Store) listTablePaths() []string {
	view := s.database.AcquireView()
	defer view.Release()
	return slices.Sorted(slices.Values(view.ListTablePaths()))
}

// getLastTableName returns the empty string if the database has no table.
func (s *Store) getLastTableName() string {
	paths := s.listTablePaths()
	if len(paths) == 0 {
		return ""
	}
	return s.options.FS.PathBase(paths[len(paths)-1])
}

// verifyLiveTables checks the tables of the database that are no link to one of snapshotNames. The digest
// reads only their rows, and on an idle ledger the output of a compaction never becomes part of a base.
func (s *Store) verifyLiveTables(snapshotNames []string, cursor FileCursor, throttle pacing.Throttle, recordCursor func(FileCursor)) error {
	isVerified := map[uint64]bool{}
	for _, name := range snapshotNames {
		isVerified[s.getInode(s.snapshots.GetPath(name))] = true
	}
	delete(isVerified, 0)
	for _, path := range s.listTablePaths() {
		name := s.options.FS.PathBase(path)
		if name <= cursor.TableName || name > cursor.EndTableName || isVerified[s.getInode(path)] {
			continue
		}
		// A compaction removes a file only after the database has stopped listing it.
		if err := VerifyTable(s.options, path, throttle); err != nil && (!errors.Is(err, os.ErrNotExist) || slices.Contains(s.listTablePaths(), path)) {
			return s.database.CheckError(err)
		}
		cursor.TableName = name
		recordCursor(cursor)
	}
	return nil
}

// getInode returns 0 if the file is missing, or its file system has no inodes.
func (s *Store) getInode(path string) uint64 {
	if info, err := s.options.FS.Stat(path); err == nil {
		inode, _ := host.GetInode(info)
		return inode
	}
	return 0
}
