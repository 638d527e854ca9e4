package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// CheckReplicaFiles checks a stopped cluster: each replica's ledger passes
// audit.Verify and reaches minVersion, the ledgers are equal byte for byte as
// far as each extends, and so are the snapshot manifests that replicas share.
func CheckReplicaFiles(ctx context.Context, cluster *localcluster.Cluster, minVersion ledger.Version) error {
	genesis, err := config.LoadGenesis(cluster.GetConfigDirectory())
	if err != nil {
		return err
	}
	var ledgers []audit.Source
	var snapshotDirectories []string
	for _, node := range cluster.Nodes {
		verified, err := cluster.GetLedger(node).Verify(ctx, audit.VerifyOptions{Genesis: genesis})
		if err != nil {
			return fmt.Errorf("%w: verify the ledger of node %d: %w", ErrCheckFailed, node.ID, err)
		}
		if verified.LastVersion < minVersion {
			return newCheckError("the ledger of node %d ends at version %d, expected at least %d", node.ID, verified.LastVersion, minVersion)
		}
		ledgers = append(ledgers, cluster.GetLedger(node))
		snapshotDirectories = append(snapshotDirectories, node.GetSnapshotDirectory())
	}
	if len(ledgers) > 1 {
		if _, err := audit.Compare(ctx, ledgers, 0); err != nil {
			return fmt.Errorf("%w: compare the ledgers: %w", ErrCheckFailed, err)
		}
	}
	return compareManifests(snapshotDirectories)
}

// compareManifests ignores a manifest that a running node deletes meanwhile.
func compareManifests(directories []string) error {
	type manifest struct {
		path    string
		content []byte
	}
	firstByName := map[string]manifest{}
	for _, directory := range directories {
		entries, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			if filepath.Ext(entry.Name()) != ".manifest" {
				continue
			}
			current := manifest{path: filepath.Join(directory, entry.Name())}
			if current.content, err = os.ReadFile(current.path); errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil {
				return err
			}
			if first, found := firstByName[entry.Name()]; !found {
				firstByName[entry.Name()] = current
			} else if !bytes.Equal(first.content, current.content) {
				return newCheckError("manifests %s and %s differ", first.path, current.path)
			}
		}
	}
	return nil
}

// checkFiles reads the records of one replica, to which the others are equal.
func checkFiles(ctx context.Context, cluster *localcluster.Cluster, committed ledger.Version, recorded *history) error {
	var group errgroup.Group
	group.Go(func() error { return CheckReplicaFiles(ctx, cluster, committed) })
	group.Go(func() error { return checkLedgerRecords(recorded, newRecordSource(ctx, cluster)) })
	return group.Wait()
}
