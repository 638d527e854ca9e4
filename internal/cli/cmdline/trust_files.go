package cmdline

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"hubbard.example/ledgerkv/internal/base/textfile"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxAuditInputBytes  = 16 << 20
	KeptCheckpointUsage = "`file` with a kept checkpoint or a receipt that the ledger must extend, as it must an existing --save-checkpoint; repeatable"
)

// ReadTrustFile reads the file of --trust. Its errors are usage errors.
func ReadTrustFile(path string) (*ledger.Genesis, error) {
	if path == "" {
		return nil, NewUsageError("--trust is required: the trust.json that ledgerkv init wrote")
	}
	return ReadGenesisFile("--trust", path)
}

func ReadGenesisFile(flagName, path string) (genesis *ledger.Genesis, err error) {
	trust, err := ReadAuditInput(path)
	if err == nil {
		genesis, err = ledger.ParseGenesis(trust)
	}
	if err != nil {
		return nil, NewUsageError("%s: %w", flagName, err)
	}
	return genesis, nil
}

// ReadAuditInput returns the normalized text, which is non-nil also for an empty file.
func ReadAuditInput(path string) ([]byte, error) {
	content, err := textfile.ReadLimited(path, maxAuditInputBytes)
	if err != nil {
		return nil, err
	}
	return textfile.NormalizeText(content), nil
}

// ListKeptPaths returns the files with the checkpoints that the ledger must extend. They
// include the file that would be replaced: it may be the only evidence of a rewritten ledger.
func ListKeptPaths(checkpointPaths []string, savePath string) []string {
	if info, err := os.Stat(savePath); err == nil && info.Mode().IsRegular() && info.Size() > 0 && !slices.Contains(checkpointPaths, savePath) {
		return append(slices.Clip(checkpointPaths), savePath)
	}
	return checkpointPaths
}

// SaveCheckpoint replaces path atomically, because it may hold the auditor's only earlier checkpoint.
func SaveCheckpoint(path string, note []byte) error {
	return ReplaceAuditFile(path, func(file io.Writer) error {
		_, err := file.Write(note)
		return err
	})
}

// ReplaceAuditFile leaves path unchanged unless writeContent succeeds.
func ReplaceAuditFile(path string, writeContent func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%q has mode %s, expected a regular file", path, info.Mode())
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	if err = errors.Join(writeContent(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}
