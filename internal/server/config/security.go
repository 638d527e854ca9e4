package config

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/network/pki"
)

// FirstAdminFileName holds the first admin's record, which has no secret.
const FirstAdminFileName = "first-admin.json"

// CheckSigningKeyMode refuses an exposed key. An insecure cluster signs its ledger too.
func (c *Config) CheckSigningKeyMode() error {
	return pki.CheckPrivateFile(filepath.Join(c.Directory, SigningKeyFileName))
}

// LoadSecurity reads the TLS files and the first admin of a cluster that is not insecure.
func (c *Config) LoadSecurity(logger *slog.Logger) (*pki.Identity, access.Record, error) {
	if err := c.CheckSigningKeyMode(); err != nil {
		return nil, access.Record{}, err
	}
	identity, err := pki.LoadIdentity(c.Directory, c.Genesis.LedgerID, c.NodeID, logger)
	if err != nil {
		return nil, access.Record{}, err
	}
	path := filepath.Join(c.Directory, FirstAdminFileName)
	content, err := ReadTextFile(path)
	if err != nil {
		return nil, access.Record{}, fmt.Errorf("read the first admin: %w", err)
	}
	firstAdmin, err := access.DecodeRecord(content)
	if err != nil {
		return nil, access.Record{}, fmt.Errorf("%s: %w", path, err)
	}
	return identity, firstAdmin, nil
}
