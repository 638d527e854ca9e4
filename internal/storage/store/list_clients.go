package store

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/storage/engine"
)

var errClientPageFull = errors.New("the page of clients is full")

// ClientPage is a part of the names in the request table.
type ClientPage struct {
	Names []string
	// NextStart continues the listing. It is nil on the last page.
	NextStart []byte
}

// ListClients returns the names that isSelected accepts, among at most maxRowCount stored rows from start on. The first page, whose
// start is nil, also has those in memory. No undated row is deleted, so the pages hold each undated client that existed before the first.
func (s *Store) ListClients(start []byte, maxRowCount int, isSelected func(name string) bool) (page ClientPage, err error) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return page, err
	}
	if start == nil {
		page.Names = slices.DeleteFunc(s.listClientsInMemory(), func(name string) bool { return !isSelected(name) })
	}
	view := s.database.AcquireView()
	defer view.Release()
	err = scanRows(view, keyspaceInactive, engine.KeyRange{Start: start}, func(key, _ []byte) error {
		if maxRowCount--; maxRowCount < 0 {
			page.NextStart = bytes.Clone(key)
			return errClientPageFull
		} else if name := string(key); isSelected(name) {
			page.Names = append(page.Names, name)
		}
		return nil
	})
	if errors.Is(err, errClientPageFull) {
		return page, nil
	}
	return page, s.database.CheckError(err)
}

// listClientsInMemory returns the active clients, and the inactive ones after the durable flush point.
func (s *Store) listClientsInMemory() []string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	names, prefix := s.requests.ListActiveNames(), string(keyspaceInactive.encodeKey(nil))
	for _, table := range append(slices.Clone(s.frozen), s.active) {
		for rowKey := range table.rows {
			if name, isClient := strings.CutPrefix(rowKey, prefix); isClient {
				names = append(names, name)
			}
		}
	}
	return names
}
