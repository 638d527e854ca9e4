package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"hubbard.example/ledgerkv/internal/base/textfile"
	"hubbard.example/ledgerkv/ledger"
)

const maxAuditInputBytes = 16 << 20

// readTrustFile reads the file of --trust. Its errors are usage errors.
func readTrustFile(path string) (*ledger.Genesis, error) {
	if path == "" {
		return nil, newUsageError("--trust is required: the trust.json that ledgerkv init wrote")
	}
	return readGenesisFile("--trust", path)
}

func readGenesisFile(flagName, path string) (genesis *ledger.Genesis, err error) {
	trust, err := readAuditInput(path)
	if err == nil {
		genesis, err = ledger.ParseGenesis(trust)
	}
	if err != nil {
		return nil, newUsageError("%s: %w", flagName, err)
	}
	return genesis, nil
}

// readAuditInput returns the normalized text, which is non-nil also for an empty file.
func readAuditInput(path string) ([]byte, error) {
	content, err := textfile.ReadLimited(path, maxAuditInputBytes)
	if err != nil {
		return nil, err
	}
	return textfile.NormalizeText(content), nil
}

// saveCheckpoint replaces path atomically, because it may hold the auditor's only earlier checkpoint.
func saveCheckpoint(path string, note []byte) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%q has mode %s, expected a regular file", path, info.Mode())
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(note)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}
