// Package provision writes the directories of a new cluster, of an added node and of a
// client's credentials, and issues the nodes' certificates. Package config loads a node's directory.
package provision

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

// ErrInvalidOptions marks a WriteCluster error that is caused by its ClusterOptions.
var ErrInvalidOptions = errors.New("invalid cluster")

// ClusterOptions describes a new cluster.
type ClusterOptions struct {
	Name    string
	Members []config.Member
	// ChunkSizeBytes and SnapshotInterval take the ledger's defaults if zero.
	ChunkSizeBytes   int64
	SnapshotInterval ledger.Version
	Insecure         bool
	// ExpectsParent validates the options as those of a restored ledger whose Parent is not known yet.
	ExpectsParent bool
	// Certificates apply unless Insecure is set.
	Certificates CertificateOptions
	Archive      config.ArchiveOptions
	// Parent is set by a restore, which must also fill the data directories.
	Parent *ledger.Parent
	// ParentTime is the time of the parent's last record. It is also that of a restored ledger's genesis
	// record, because no later record could fall below the reading of this machine's wrong clock.
	ParentTime ledger.Timestamp
	// archiveSection, unless empty, takes the place of Archive.
	archiveSection string
}

// minInitialSnapshotInterval applies to a ledger without a parent. A snapshot record is in the batch of
// its predecessor, and the genesis record is in no batch, so version 2 cannot be a snapshot record.
const minInitialSnapshotInterval = 3

// WriteCluster creates the keys and configuration of a new ledger:
//
//	outputDirectory/trust.json
//	outputDirectory/node-ID/{config.toml,trust.json,signing.key}
//
// and, unless options.Insecure:
//
//	outputDirectory/{ca.crt,ca.key,first-admin.json}
//	outputDirectory/admin/{ca.crt,endpoints,token}
//	outputDirectory/node-ID/{ca.crt,node.crt,node.key,first-admin.json}
//
// It overwrites nothing: an existing cluster gives fs.ErrExist. The outer
// trust.json is written last, so its presence means that every file is durable.
func WriteCluster(outputDirectory string, options ClusterOptions) error {
	if err := errors.Join(options.Certificates.checkOptions(), options.Archive.Validate()); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	options.Members = slices.Clone(options.Members)
	config.SortMembers(options.Members)
	if err := config.ValidateMembers(options.Members...); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	if interval := options.SnapshotInterval; options.Parent == nil && !options.ExpectsParent && interval != 0 && interval < minInitialSnapshotInterval {
		return fmt.Errorf("%w: snapshot interval is %d, expected at least %d", ErrInvalidOptions, interval, minInitialSnapshotInterval)
	}
	createdAt := ledger.NewTimestamp(time.Now())
	if options.Parent != nil {
		createdAt = options.ParentTime
	}
	genesis, signingKeys, err := ledger.NewGenesis(options.Name,
		cmp.Or(options.ChunkSizeBytes, ledger.DefaultChunkSizeBytes),
		cmp.Or(options.SnapshotInterval, ledger.DefaultSnapshotInterval),
		config.GetMemberIDs(options.Members), createdAt, rand.Reader)
	if err == nil {
		genesis.Parent = options.Parent
		err = genesis.Validate()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	if err := writeClusterFiles(filepath.Clean(outputDirectory), options, genesis, signingKeys); err != nil {
		return fmt.Errorf("write cluster to %s: %w", outputDirectory, err)
	}
	return nil
}

func writeClusterFiles(directory string, options ClusterOptions, genesis *ledger.Genesis, signingKeys map[ledger.NodeID]string) (err error) {
	trust, err := json.MarshalIndent(genesis, "", "  ")
	if err != nil {
		return err
	}
	trust = append(trust, '\n')
	if err := checkNoCluster(directory); err != nil {
		return err
	}
	if err := durable.CreateDirectoryIfMissing(vfs.Default, directory, 0o755); err != nil {
		return err
	}

	var createdPaths []string
	defer func() {
		if err != nil {
			for _, created := range createdPaths {
				err = errors.Join(err, os.RemoveAll(created))
			}
		}
	}()
	for _, member := range options.Members {
		nodeDirectory := config.GetNodeDirectory(directory, member.ID)
		if err := os.Mkdir(nodeDirectory, 0o755); err != nil {
			return err
		}
		createdPaths = append(createdPaths, nodeDirectory)
		if err := writeNodeFiles(directory, member.ID, options, signingKeys[member.ID], trust); err != nil {
			return err
		}
	}
	if !options.Insecure {
		if err := writeClusterSecrets(directory, options, genesis, func(path string) { createdPaths = append(createdPaths, path) }); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(vfs.Default, directory); err != nil {
		return err
	}
	if err := createFile(config.GetTrustPath(directory), trust, 0o644); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, directory)
}

// writeNodeFiles fills the existing, empty directory of node id.
func writeNodeFiles(clusterDirectory string, id ledger.NodeID, options ClusterOptions, signingKey string, trust []byte) error {
	nodeDirectory := config.GetNodeDirectory(clusterDirectory, id)
	template := config.Template{
		NodeID: id, ClusterName: options.Name, Insecure: options.Insecure, Members: options.Members,
		ArchiveSection: cmp.Or(options.archiveSection, options.Archive.FormatSection()),
	}
	return errors.Join(
		createFile(filepath.Join(nodeDirectory, config.SigningKeyFileName), []byte(signingKey+"\n"), 0o600),
		createFile(config.GetConfigPath(clusterDirectory, id), template.Format(), 0o644),
		createFile(config.GetTrustPath(nodeDirectory), trust, 0o644),
		durable.SyncDirectory(vfs.Default, nodeDirectory),
	)
}

// checkNoCluster also refuses the node directories of other IDs, which would
// otherwise sit beside a trust.json that is not theirs.
func checkNoCluster(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if isNode, _ := filepath.Match("node-[0-9]*", entry.Name()); isNode || entry.Name() == config.TrustFileName {
			return fmt.Errorf("%s: %w; a cluster's keys are never overwritten, so choose another directory", entry.Name(), fs.ErrExist)
		}
	}
	return nil
}
