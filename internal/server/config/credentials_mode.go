package config

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"hubbard.example/ledgerkv/internal/network/pki"
)

// CheckArchiveCredentialsMode refuses a credentials file that other users can write, since its credential_process runs as the node.
// One that they can only read is logged: earlier releases accepted it, so a refusal would stop a rolling upgrade, and would not take the secret back.
func (c *Config) CheckArchiveCredentialsMode(logger *slog.Logger) error {
	if c.Archive == nil || c.Archive.CredentialsFile == "" {
		return nil
	}
	path := c.Archive.CredentialsFile
	if !filepath.IsAbs(path) {
		path = filepath.Join(c.Directory, path)
	}
	// The object store reports a missing file.
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		if err := pki.CheckPrivateFile(path); err != nil && info.Mode().Perm()&0o022 != 0 {
			return fmt.Errorf("archive.credentials_file: %w", err)
		} else if err != nil {
			logger.Warn("other users can read archive.credentials_file", "error", err)
		}
	}
	return nil
}
