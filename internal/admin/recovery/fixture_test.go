package recovery

import (
	"path/filepath"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func newDryRun(l *ledgerfixture.Ledger) restore.Target {
	return restore.Target{OutputDirectory: filepath.Join(l.T.TempDir(), "cluster"), DryRun: true}
}

// runRestore lets a test require the same outcome of a restore and of a recovery.
func runRestore(l *ledgerfixture.Ledger, location string, version ledger.Version) (*restore.Result, error) {
	return restore.Run(l.T.Context(), restore.Options{Target: newDryRun(l), Bucket: ledgerfixture.OpenBucket(l.T, location), Genesis: l.Genesis, Version: version})
}
