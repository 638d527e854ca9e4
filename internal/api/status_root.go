package api

import (
	"cmp"
	"strconv"

	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const parameterRootAt = "root_at"

// parseRootAt returns 0 for the node's committed version.
func parseRootAt(text []byte) (ledger.Version, *apiError) {
	if string(text) == "committed" {
		return 0, nil
	}
	version, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || version == 0 {
		return 0, newError(codeInvalidRequest, ": is %.40q, expected committed or a version from 1", text)
	}
	return ledger.Version(version), nil
}

// addLedgerRoot leaves the root out if the node lacks version: a status request never fails.
func (s *Server) addLedgerRoot(status *cluster.Status, version ledger.Version) {
	version = cmp.Or(version, status.Committed.Version)
	if root, err := s.backend.GetLedgerRoot(version); err == nil {
		status.RootVersion, status.Root = version, root.String()
	}
}
