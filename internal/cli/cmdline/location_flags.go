package cmdline

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/storage/archive"
)

func AddStorageCredentialsFlag(command *cobra.Command) *string {
	return command.Flags().String("s3-credentials", "", "AWS credentials `file` for LOCATION (default: the AWS environment variables and ~/.aws)")
}

// CheckLocationLevel refuses the directory of one ledger in place of the location that holds it.
func CheckLocationLevel(location string) error {
	if archive.IsLedgerDirectory(location) {
		return NewUsageError("LOCATION %q is the directory of one ledger, expected its parent %q", location, filepath.Dir(filepath.Clean(location)))
	}
	return nil
}
