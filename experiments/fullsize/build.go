package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/ledger"
)

// rowOverheadBytes is about what the engine counts for a row beside its value.
const rowOverheadBytes = 33

func newBuildCommand() *cobra.Command {
	command := &cobra.Command{Use: "build CLUSTER_DIRECTORY NODE_ID DATA_DIRECTORY", Short: "Write the data directory of one node", Args: cobra.ExactArgs(3)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		startTime := time.Now()
		settings, err := loadNodeConfig(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		plan, err := readStatePlan(arguments[0])
		if err != nil {
			return err
		}
		if err := os.Mkdir(arguments[2], 0o750); err != nil {
			return err
		}
		builder := &nodeBuilder{genesis: settings.Genesis, directory: arguments[2], state: bench.NewInitialState(plan.getOptions())}
		builder.layout = planLayout(builder.state.GetKeyCount(), plan.DeltaRowCount, plan.MaxRunsPerTier, plan.ValueBytes+rowOverheadBytes)
		if err := builder.writeStore(command.Context()); err != nil {
			return err
		}
		if err := builder.startLedger(arguments[0]); err != nil {
			return err
		}
		command.Printf("built %d keys in %d runs in %s\n", builder.state.GetKeyCount(), len(builder.layout.listRuns()), time.Since(startTime).Round(time.Second))
		return datadir.NewIdentityFile(builder.directory, builder.genesis, settings.NodeID).RecordGenesis()
	}
	return command
}

func loadNodeConfig(clusterDirectory, nodeID string) (*config.Config, error) {
	id, err := strconv.ParseUint(nodeID, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("parse the node ID: %w", err)
	}
	return config.Load(config.GetConfigPath(clusterDirectory, ledger.NodeID(id)))
}

// nodeBuilder writes the same files for every node.
type nodeBuilder struct {
	genesis   *ledger.Genesis
	directory string
	state     bench.InitialState
	layout    *layout
}

func (b *nodeBuilder) getParentPosition() (position store.Position, root ledger.Hash, err error) {
	parent := b.genesis.Parent
	position = store.Position{
		Log: cluster.LogPosition{Term: parentID.Term, Index: cluster.GenesisPosition.Index + 1}, LastID: parentID, LastTransaction: rowID.Version,
		ClusterVersion: parent.Genesis.GetClusterVersion(), Time: parent.Genesis.CreatedAt, KeyCount: parent.KeyCount,
	}
	_, digestErr := hex.Decode(position.Digest[:], []byte(parent.StateDigest))
	_, rootErr := hex.Decode(root[:], []byte(parent.TreeRoot))
	return position, root, cmp.Or(digestErr, rootErr)
}

// writeStore writes the parent's store, one table per processor at a time.
func (b *nodeBuilder) writeStore(ctx context.Context) error {
	directory := filepath.Join(b.directory, datadir.StoreDirectoryName)
	if err := os.Mkdir(directory, 0o750); err != nil {
		return err
	}
	getIndex := b.state.SortKeys()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, planned := range b.layout.listRuns() {
		for _, next := range planned.tables {
			group.Go(func() error {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				return b.writeTable(filepath.Join(directory, engine.FormatTableName(next.number)), next, getIndex)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, engine.ManifestName), b.layout.encodeManifest(), 0o600); err != nil {
		return err
	}
	// Without a verifier of rows, the engine stores the hash of the tables as they are.
	database, err := engine.Open(engine.Options{FS: vfs.Default, Deterministic: true}, directory)
	if err != nil {
		return err
	}
	return database.Close()
}

func (b *nodeBuilder) writeTable(path string, written *table, getIndex func(position int) int) error {
	isBottom := written.run == b.layout.bottom
	writer, err := engine.CreateCompactedTable(vfs.Default, path, isBottom)
	if err != nil {
		return err
	}
	var row engine.Row
	var key, value []byte
	addRow := func() error {
		if written.rowCount == 0 {
			written.keys.Start = bytes.Clone(row.Key)
		}
		written.rowCount, written.rowBytes = written.rowCount+1, written.rowBytes+len(value)+rowOverheadBytes
		return writer.AddRow(row.Key, row.Value)
	}
	for position := range b.layout.iteratePositions(written) {
		key, value = b.state.AppendEntry(key[:0], value[:0], getIndex(position))
		store.EncodeLiveRow(&row, key, transaction.Entry{ID: rowID, Value: value})
		if err := addRow(); err != nil {
			return errors.Join(err, writer.Close())
		}
	}
	if isBottom && written.endPosition == b.layout.keyCount {
		position, root, err := b.getParentPosition()
		row = store.EncodeBaseRow(b.genesis.Parent.Genesis, position, root)
		if err = cmp.Or(err, addRow()); err != nil {
			return errors.Join(err, writer.Close())
		}
	}
	written.keys.End = slices.Concat(row.Key, []byte{0})
	return writer.Close()
}

// startLedger writes the parent's record and the first term, as a restore does.
func (b *nodeBuilder) startLedger(clusterDirectory string) (err error) {
	writer := &statewriter.Writer{}
	defer func() { err = errors.Join(err, writer.Close()) }()
	starter, parent := continuation.Starter{Writer: writer, Genesis: b.genesis}, b.genesis.Parent.Genesis
	for _, id := range b.genesis.GetMemberIDs() {
		settings, err := config.Load(config.GetConfigPath(clusterDirectory, id))
		if err != nil {
			return err
		}
		starter.Signers = append(starter.Signers, settings.Signer)
	}
	if writer.Store, err = store.Open(statewriter.GetStoreOptions(b.directory, parent)); err != nil {
		return err
	}
	if writer.Chunks, err = chunkstore.Open(vfs.Default, filepath.Join(b.directory, datadir.LedgerDirectoryName), b.genesis); err != nil {
		return err
	}
	if err := writer.Chunks.AppendFrames(encodeParentFrame(parent, writer.Store.GetPosition().Digest)); err != nil {
		return err
	}
	if err := starter.WriteFirstTerm(nil); err != nil {
		return err
	}
	return continuation.WriteLog(filepath.Join(b.directory, datadir.WALDirectoryName), writer.Store.GetPosition().Log, nil)
}
