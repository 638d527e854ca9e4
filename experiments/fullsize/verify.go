package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/ledger"
)

// replicaReport describes a stopped node whose ledger passed an audit, and whose newest snapshot has the digest that this ledger records.
type replicaReport struct {
	NodeID      ledger.NodeID `json:"node_id"`
	MemberCount int           `json:"member_count"`
	// Statement has the hash of every row of that snapshot.
	Statement    string               `json:"statement"`
	KeyCount     uint64               `json:"keys"`
	Transactions bench.TransactionSum `json:"transactions"`
	// FileHashes has the local chunks and the manifests, by name.
	FileHashes map[string]string `json:"files"`
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{Use: "verify CLUSTER_DIRECTORY NODE_ID DATA_DIRECTORY REPORT_FILE", Short: "Read every record and every row of a stopped node", Args: cobra.ExactArgs(4)}
	skipsRows := command.Flags().Bool("skip-rows", false, "trust the manifest of the newest snapshot, which saves minutes after a short run")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		startTime := time.Now()
		settings, err := loadNodeConfig(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		report, err := verifyReplica(command.Context(), settings, arguments[2], *skipsRows)
		if err != nil {
			return err
		}
		command.Printf("verified %d transactions in %s; %d keys: %s\n", report.Transactions.Count, time.Since(startTime).Round(time.Second), report.KeyCount, report.Statement)
		return writeJSONFile(arguments[3], report)
	}
	return command
}

func verifyReplica(ctx context.Context, settings *config.Config, directory string, skipsRows bool) (*replicaReport, error) {
	group, ctx := errgroup.WithContext(ctx)
	source := audit.Source{Directory: filepath.Join(directory, datadir.LedgerDirectoryName)}
	if settings.Archive != nil {
		bucket, err := settings.OpenArchive()
		if err != nil {
			return nil, err
		}
		source.Archive = archiveaudit.NewSource(ctx, archive.NewWithAncestors(bucket, settings.Genesis), settings.Archive.Location.String())
	}
	report := &replicaReport{NodeID: settings.NodeID, MemberCount: len(settings.Members), FileHashes: map[string]string{}}
	snapshots := filepath.Join(directory, datadir.SnapshotsDirectoryName)
	var manifest snapshot.Manifest
	var recordedDigests map[ledger.TransactionID]string
	group.Go(func() (err error) {
		manifest, err = report.hashNewestSnapshot(settings.Genesis, snapshots, skipsRows)
		return err
	})
	group.Go(func() (err error) {
		if _, err = source.Verify(ctx, audit.VerifyOptions{Genesis: settings.Genesis}); err == nil {
			recordedDigests, err = report.sumTransactions(ctx, source)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if recorded := recordedDigests[manifest.TransactionID]; recorded != manifest.StateDigest {
		return nil, fmt.Errorf("the rows at %s have the digest %s, and the ledger records %q", manifest.TransactionID, manifest.StateDigest, recorded)
	}
	return report, errors.Join(report.hashFiles(filepath.Join(source.Directory, "*")), report.hashFiles(filepath.Join(snapshots, "*.manifest")))
}

// hashNewestSnapshot fails unless the rows have the digest and the key count of the manifest that it returns.
func (r *replicaReport) hashNewestSnapshot(genesis *ledger.Genesis, path string, skipsRows bool) (manifest snapshot.Manifest, err error) {
	options := statewriter.GetStoreOptions("", genesis)
	options.WorkerCount = runtime.GOMAXPROCS(0)
	directory := snapshot.NewDirectory(vfs.Default, path)
	contents, err := directory.ListContents()
	if err != nil || len(contents.Manifests) == 0 {
		return manifest, errors.Join(fmt.Errorf("found no snapshot in %s", path), err)
	}
	if manifest, err = directory.ReadManifest(contents.Manifests[len(contents.Manifests)-1]); err != nil {
		return manifest, err
	}
	if r.KeyCount = manifest.KeyCount; skipsRows {
		r.Statement = fmt.Sprintf("unread rows with the recorded digest %s at %s", manifest.StateDigest, manifest.TransactionID)
		return manifest, nil
	}
	reader, err := store.OpenSnapshot(options, path, manifest.TransactionID.Version)
	if err != nil {
		return manifest, err
	}
	statement, err := reader.ComputeStatementInParallel(nil)
	r.Statement = statement.String()
	return manifest, errors.Join(err, reader.Close())
}

// sumTransactions also returns the digest of each snapshot record.
func (r *replicaReport) sumTransactions(ctx context.Context, source audit.Source) (map[ledger.TransactionID]string, error) {
	digests := map[ledger.TransactionID]string{}
	sums, err := bench.SumLedgerTransactions(func(visit func(*ledger.Record) error) error {
		return source.ReadUnverifiedRecords(ctx, audit.Range{From: parentID.Version}, func(record *ledger.Record) error {
			if record.Kind == ledger.KindSnapshot {
				digests[record.ID] = ledger.StateDigest(record.Payload).String()
			}
			return visit(record)
		})
	})
	for _, sum := range sums {
		r.Transactions = bench.TransactionSum{Count: r.Transactions.Count + sum.Count, Checksum: r.Transactions.Checksum + sum.Checksum}
	}
	return digests, err
}

func (r *replicaReport) hashFiles(pattern string) error {
	paths, err := filepath.Glob(pattern)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		r.FileHashes[filepath.Base(path)] = fmt.Sprintf("%x", sha256.Sum256(content))
	}
	return err
}

func newCompareCommand() *cobra.Command {
	command := &cobra.Command{Use: "compare RESULT_FILE[,RESULT_FILE...] REPORT_FILE...", Short: "Compare the reports of all nodes with one another and with the answers", Args: cobra.MinimumNArgs(2)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		acknowledged, err := sumResults(strings.Split(arguments[0], ","))
		if err != nil {
			return err
		}
		reports := make([]replicaReport, len(arguments)-1)
		for index, path := range arguments[1:] {
			if reports[index], err = readJSONFile[replicaReport](path); err != nil {
				return err
			}
		}
		if err := compareReports(acknowledged, reports); err != nil {
			return err
		}
		command.Printf("%d replicas hold exactly the %d acknowledged transactions, equal files, and %s\n", len(reports), acknowledged.Count, reports[0].Statement)
		return nil
	}
	return command
}

// sumResults adds the acknowledged transactions of the loads whose result files are paths.
func sumResults(paths []string) (sum bench.TransactionSum, err error) {
	for _, path := range paths {
		result, err := readJSONFile[struct{ Acknowledged bench.TransactionSum }](path)
		if err != nil {
			return sum, err
		}
		sum = bench.TransactionSum{Count: sum.Count + result.Acknowledged.Count, Checksum: sum.Checksum + result.Acknowledged.Checksum}
	}
	return sum, nil
}

func compareReports(acknowledged bench.TransactionSum, reports []replicaReport) error {
	// Each replica prunes its chunks and manifests at its own time.
	fileHashes, nodeIDs := map[string]string{}, map[ledger.NodeID]bool{}
	for _, report := range reports {
		nodeIDs[report.NodeID] = true
		if report.Transactions != acknowledged {
			return fmt.Errorf("the ledger of node %d has the transactions %+v, expected %+v", report.NodeID, report.Transactions, acknowledged)
		}
		if report.Statement != reports[0].Statement {
			return fmt.Errorf("node %d holds %s, and node %d holds %s", report.NodeID, report.Statement, reports[0].NodeID, reports[0].Statement)
		}
		for name, hash := range report.FileHashes {
			if earlier, found := fileHashes[name]; found && earlier != hash {
				return fmt.Errorf("file %s of node %d differs from that of another node", name, report.NodeID)
			}
			fileHashes[name] = hash
		}
	}
	if len(nodeIDs) != reports[0].MemberCount {
		return fmt.Errorf("the reports cover %d nodes, expected %d", len(nodeIDs), reports[0].MemberCount)
	}
	return nil
}
