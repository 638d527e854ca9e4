package store

import (
	"slices"

	"hubbard.example/ledgerkv/internal/storage/engine"
)

// SelectClients returns the keys of the request table that isSelected accepts, some possibly twice. checkCanceled is called for each stored row.
func (s *Store) SelectClients(isSelected func(clientKey []byte) bool, checkCanceled func() error) (clientKeys []string, _ error) {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	if err := s.checkUsable(); err != nil {
		return nil, err
	}
	addClient := func(clientKey []byte) {
		if isSelected(clientKey) {
			clientKeys = append(clientKeys, string(clientKey))
		}
	}
	s.mutex.RLock()
	s.requests.VisitActiveClients(func(name string) { addClient([]byte(name)) })
	for _, table := range append(slices.Clone(s.frozen), s.active) {
		for key := range table.Rows {
			if keyspace(key[0]) == keyspaceInactive {
				addClient([]byte(key[1:]))
			}
		}
	}
	view := s.database.AcquireView()
	s.mutex.RUnlock()
	defer view.Release()
	err := scanRows(view, keyspaceInactive, engine.KeyRange{}, func(name, _ []byte) error {
		addClient(name)
		return checkCanceled()
	})
	return clientKeys, s.database.CheckError(err)
}
