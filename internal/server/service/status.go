package service

import (
	"cmp"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// GetStatus answers locally, and never blocks.
func (s *Service) GetStatus() cluster.Status {
	return s.backend.GetStatus()
}

// AddLedgerRoot adds the root at version, or at the committed version for 0.
// It leaves the root out if the node lacks version: a status request never fails.
func (s *Service) AddLedgerRoot(call *Call, status *cluster.Status, version ledger.Version) {
	version = cmp.Or(version, status.Committed.Version)
	if root, err := s.backend.GetLedgerRoot(call, version); err == nil {
		status.RootVersion, status.Root = version, root.String()
	}
}
