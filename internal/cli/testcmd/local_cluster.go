package testcmd

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"hubbard.example/ledgerkv/internal/cli/operatorcmd"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// completeClusterOptions applies --chunk-size and the default of --binary.
func completeClusterOptions(options *localcluster.Options, chunkSize string) error {
	if chunkSize != "" {
		sizeBytes, err := config.ParseSize(chunkSize)
		if err != nil {
			return fmt.Errorf("--chunk-size: %w", err)
		}
		options.ChunkSizeBytes = uint64(sizeBytes)
	}
	if err := cmp.Or(operatorcmd.ResolveArchiveLocation(&options.Archive.Location), options.Archive.Validate()); err != nil {
		return err
	}
	return resolveBinary(&options.Binary)
}

// resolveBinary replaces an empty --binary with the path of this program.
func resolveBinary(path *string) (err error) {
	if *path == "" {
		if *path, err = os.Executable(); err != nil {
			return fmt.Errorf("find this program's path: %w", err)
		}
	}
	return nil
}

// checkReportPath finds a missing directory before the run rather than after it.
func checkReportPath(path string) error {
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}

// writeReport does nothing if path is empty.
func writeReport(path string, report bench.Report) error {
	if path == "" {
		return nil
	}
	var page bytes.Buffer
	if err := report.WriteHTML(&page); err != nil {
		return fmt.Errorf("render the report: %w", err)
	}
	return os.WriteFile(path, page.Bytes(), 0o644)
}
