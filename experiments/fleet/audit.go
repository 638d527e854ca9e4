package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/ledger"
)

// replicaFiles is one line of the output of audit: a replica whose ledger passed audit.Verify.
type replicaFiles struct {
	Cluster string `json:"cluster"`
	NodeID  int    `json:"node_id"`
	// ChunkHashes and ManifestHashes are by file name, and Transactions by run ID.
	ChunkHashes    map[string]string               `json:"chunks"`
	ManifestHashes map[string]string               `json:"manifests"`
	Transactions   map[string]bench.TransactionSum `json:"transactions"`
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit PLAN_DIRECTORY HOST DATA_DIRECTORY", Short: "Verify the ledgers of one host's stopped nodes, and print a line per node", Args: cobra.ExactArgs(3)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		nodes, err := readHostNodes(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		replicas := make([]replicaFiles, len(nodes))
		group, ctx := errgroup.WithContext(command.Context())
		group.SetLimit(runtime.NumCPU())
		for index, node := range nodes {
			group.Go(func() (err error) {
				if replicas[index], err = auditReplica(ctx, node, filepath.Join(arguments[2], node.getName())); err != nil {
					return fmt.Errorf("%s: %w", node.getName(), err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		return writeJSONLines(command.OutOrStdout(), replicas)
	}
	return command
}

func auditReplica(ctx context.Context, node plannedNode, dataDirectory string) (replicaFiles, error) {
	genesis, err := config.LoadGenesis(node.cluster.directory)
	if err != nil {
		return replicaFiles{}, err
	}
	source := audit.Source{Directory: filepath.Join(dataDirectory, datadir.LedgerDirectoryName)}
	if _, err := source.Verify(ctx, audit.VerifyOptions{Genesis: genesis}); err != nil {
		return replicaFiles{}, err
	}
	transactions, err := bench.SumLedgerTransactions(func(visit func(*ledger.Record) error) error {
		return source.ReadUnverifiedRecords(ctx, audit.Range{}, visit)
	})
	chunks, chunkErr := hashFiles(filepath.Join(source.Directory, "*"))
	manifests, manifestErr := hashFiles(filepath.Join(dataDirectory, datadir.SnapshotsDirectoryName, "*.manifest"))
	files := replicaFiles{Cluster: node.cluster.Name, NodeID: node.id, ChunkHashes: chunks, ManifestHashes: manifests, Transactions: transactions}
	return files, errors.Join(err, chunkErr, manifestErr)
}

func hashFiles(pattern string) (map[string]string, error) {
	paths, err := filepath.Glob(pattern)
	hashes := map[string]string{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		hashes[filepath.Base(path)] = fmt.Sprintf("%x", sha256.Sum256(content))
	}
	return hashes, err
}

// checkReplicas requires all replicas of each cluster, with equal files, and with exactly the acknowledged transactions of each result.
func checkReplicas(clusters []plannedCluster, replicas []replicaFiles, results []loadResult) error {
	byCluster := map[string]map[int]replicaFiles{}
	for _, cluster := range clusters {
		byCluster[cluster.Name] = map[int]replicaFiles{}
	}
	for _, replica := range replicas {
		if byCluster[replica.Cluster] == nil {
			return fmt.Errorf("the plan has no cluster %q", replica.Cluster)
		}
		byCluster[replica.Cluster][replica.NodeID] = replica
	}
	var failures []error
	for _, cluster := range clusters {
		if err := compareReplicas(byCluster[cluster.Name]); err != nil {
			failures = append(failures, fmt.Errorf("cluster %s: %w", cluster.Name, err))
		}
	}
	for _, result := range results {
		if actual := byCluster[result.Name][1].Transactions[result.RunID]; actual != result.Acknowledged {
			failures = append(failures, fmt.Errorf("cluster %s: the ledger has the transactions %+v of window %s, expected %+v", result.Name, actual, result.Label, result.Acknowledged))
		}
	}
	return errors.Join(failures...)
}

func compareReplicas(replicas map[int]replicaFiles) error {
	// Each replica deletes its old manifests at its own time.
	manifestHashes := map[string]string{}
	for id := 1; id <= nodesPerCluster; id++ {
		replica, found := replicas[id]
		if !found {
			return fmt.Errorf("node %d was not audited", id)
		}
		if !maps.Equal(replica.ChunkHashes, replicas[1].ChunkHashes) {
			return fmt.Errorf("the chunk files of nodes 1 and %d differ", id)
		}
		for name, hash := range replica.ManifestHashes {
			if earlier, found := manifestHashes[name]; found && earlier != hash {
				return fmt.Errorf("manifest %s of node %d differs from that of another node", name, id)
			}
			manifestHashes[name] = hash
		}
	}
	return nil
}
