package operatorcmd

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/pflag"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// AddArchiveSettingFlags adds the flags that fill the [archive] section of a new cluster.
func AddArchiveSettingFlags(flags *pflag.FlagSet, options *config.ArchiveOptions) {
	flags.StringVar(&options.Location, "archive", "", "archive chunks and snapshots at `LOCATION`: an existing directory, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME")
	flags.StringVar(&options.LocalRetention, "local-retention", "", "`SIZE` of the archived chunks that each node keeps (default 100 GiB)")
	flags.StringVar(&options.SnapshotEvery, "archive-snapshot-every", "", "`DURATION` between archived snapshots (default 24h)")
}

// ResolveArchiveLocation makes a directory absolute.
func ResolveArchiveLocation(location *string) (err error) {
	if *location != "" && !objectstore.IsURL(*location) {
		if *location, err = filepath.Abs(*location); err != nil {
			return fmt.Errorf("--archive: %w", err)
		}
	}
	return nil
}
