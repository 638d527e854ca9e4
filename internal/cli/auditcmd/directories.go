package auditcmd

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

// requireDirectories extends checkCount with a check that the arguments are distinct directories.
func requireDirectories(checkCount cobra.PositionalArgs) cobra.PositionalArgs {
	return cobra.MatchAll(checkCount, func(_ *cobra.Command, arguments []string) error {
		var seen []os.FileInfo
		for _, directory := range arguments {
			info, err := os.Stat(directory)
			if err != nil {
				return fmt.Errorf("LEDGER_DIR: %w", err)
			}
			if !info.IsDir() {
				return fmt.Errorf("LEDGER_DIR %q is not a directory", directory)
			}
			if index := slices.IndexFunc(seen, func(other os.FileInfo) bool { return os.SameFile(info, other) }); index >= 0 {
				return fmt.Errorf("%q and %q are the same directory, expected one directory for each replica", arguments[index], directory)
			}
			seen = append(seen, info)
			if err := explainEnclosingDirectory(directory); err != nil {
				return err
			}
		}
		return nil
	})
}

// explainEnclosingDirectory returns an error if directory holds no chunk and is a
// data directory, an archive or a backup. The audit reports every other mistake.
func explainEnclosingDirectory(directory string) error {
	if archive.IsLedgerDirectory(directory) {
		return fmt.Errorf("LEDGER_DIR %q is part of an archive or a backup; name its parent with --archive", directory)
	}
	entries, _ := os.ReadDir(directory)
	var explanation error
	for _, entry := range entries {
		if _, isChunk := ledger.ParseChunkName(entry.Name()); isChunk {
			return nil
		}
		path := filepath.Join(directory, entry.Name())
		if entry.Name() == datadir.LedgerDirectoryName {
			explanation = fmt.Errorf("LEDGER_DIR %q holds no chunk; its ledger directory is %q", directory, path)
		} else if archive.IsLedgerDirectory(path) {
			explanation = fmt.Errorf("LEDGER_DIR %q is an archive or a backup; name it with --archive", directory)
		}
	}
	return explanation
}
