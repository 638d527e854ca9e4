package volume

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/migrate"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// A cluster at version 1 cannot mix this release with earlier ones, and the conversion of its stores cannot be undone.
// The operator therefore stops every node and migrates each data directory. That raises the node's minimum cluster version
// to 2, as finalizing does, so the first leader with all members connected commits the upgrade record; see replica.advanceUpgrade.

// ErrMigrationRequired reports a data directory that an earlier release has left at cluster version 1.
var ErrMigrationRequired = errors.New("is at cluster version 1, which this release does not serve")

// checkMigrated refuses a directory that release 0.1.0 can still open. An empty one learns its minimum version from its peers.
func checkMigrated(dataDirectory string, identity *datadir.IdentityFile) error {
	if identity.GetMinClusterVersion() > ledger.ClusterVersion1 {
		return nil
	}
	isPebble, err := migrate.IsPebbleDatabase(vfs.Default, filepath.Join(dataDirectory, datadir.StoreDirectoryName))
	if isPebble {
		return fmt.Errorf("data directory %s %w; no data has changed. Stop every node, run `ledgerkv upgrade migrate` for each, and start them again. "+
			"To avoid that downtime, upgrade to release 0.2.0 and finalize first", dataDirectory, ErrMigrationRequired)
	}
	return err
}

// MigrateDataDirectory prepares the data directory of a stopped node for this release. It may be repeated, also after an interruption.
// memberAuthorities are the subjects of the CAs in ca.crt that issued the certificates of other members only.
func MigrateDataDirectory(ctx context.Context, nodeConfig *config.Config, directory string, memberAuthorities []string, logger *slog.Logger) (wasAtVersion1 bool, err error) {
	if _, err := os.Stat(directory); err != nil {
		return false, fmt.Errorf("open the data directory: %w", err)
	}
	locked := &Directory{Identity: datadir.NewIdentityFile(directory, nodeConfig.Genesis, nodeConfig.NodeID)}
	defer func() { err = errors.Join(err, locked.Close()) }()
	if err := locked.lockFile(filepath.Join(directory, datadir.LockFileName), "data directory "+directory); err != nil {
		return false, err
	}
	if err := locked.Identity.CheckOrCreate(); err != nil {
		return false, err
	}
	if wasAtVersion1 = locked.Identity.GetMinClusterVersion() == ledger.ClusterVersion1; wasAtVersion1 {
		if err := checkAuthorities(nodeConfig, memberAuthorities); err != nil {
			return true, err
		}
	}
	// Release 0.1.0 would take a converted store for damage, so it is locked out first.
	if err := locked.Identity.RaiseMinClusterVersion(ledger.ClusterVersion2); err != nil {
		return wasAtVersion1, err
	}
	if isPebble, err := migrate.IsPebbleDatabase(vfs.Default, filepath.Join(directory, datadir.StoreDirectoryName)); !isPebble {
		return wasAtVersion1, err
	}
	converted, err := store.Open(store.Options{
		DataDirectory: directory, Genesis: nodeConfig.Genesis, OmitsRequestTable: true, Logger: logger, OpenThrottle: func(int) error { return ctx.Err() },
	})
	if errors.Is(err, store.ErrDamaged) {
		return wasAtVersion1, fmt.Errorf("%w; migrate the other nodes and start all of them, and this node will rebuild its store", err)
	} else if err != nil {
		return wasAtVersion1, err
	}
	return wasAtVersion1, converted.Close()
}

// checkAuthorities refuses a CA of clients in ca.crt, as release 0.1.0 needed it: from cluster version 2, it could issue a member's certificate.
func checkAuthorities(nodeConfig *config.Config, memberAuthorities []string) error {
	if nodeConfig.Insecure {
		return nil
	}
	identity, _, err := nodeConfig.LoadSecurity(slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	unused := slices.DeleteFunc(identity.ListUnusedAuthorities(nil), func(subject string) bool { return slices.Contains(memberAuthorities, subject) })
	if len(unused) > 0 {
		return fmt.Errorf("%s. If such a CA issued another member's certificate, name it with --member-ca. No data has changed",
			cluster.DescribeUnusedAuthorities(nodeConfig.NodeID, unused))
	}
	return nil
}
