package store

import (
	"slices"

	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/requesttable"
)

// loadWorkerCount ranges of the request table are read at a time. From a cold disk, each mostly waits.
const loadWorkerCount = 8

// loadRequestTable returns nil under OmitsRequestTable, so that a use of the
// table panics where an empty one would let a request execute twice.
func (s *Store) loadRequestTable() (*requesttable.Table, error) {
	if s.options.OmitsRequestTable {
		return nil, nil
	}
	view := s.database.AcquireView()
	defer view.Release()
	starts := [][]byte{nil}
	for _, boundary := range view.SplitRange(engine.KeyRange{Start: keyspacePages.encodeKey(nil), End: (keyspacePages + 1).encodeKey(nil)}, 2*loadWorkerCount) {
		starts = append(starts, requesttable.TrimPageOrdinal(boundary[1:]))
	}
	loaders, ends := make([]requesttable.Loader, len(starts)), slices.Concat(starts[1:], [][]byte{nil})
	options := s.options
	options.WorkerCount = loadWorkerCount
	if err := options.RunTasks(len(starts), func(index int) error {
		return scanRows(view, keyspacePages, engine.KeyRange{Start: starts[index], End: ends[index]}, func(key, value []byte) error {
			return engine.MarkDamage(loaders[index].AddPage(key, value))
		})
	}); err != nil {
		return nil, s.database.CheckError(err)
	}
	for index := range loaders[1:] {
		loaders[0].AppendLoader(&loaders[1+index])
	}
	return loaders[0].BuildTable(s.options.getParameters(s.durable.ClusterVersion).requestLimits), nil
}
