package main

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/ledger"
)

// The cluster looks like the result of `ledgerkv restore --skip-history`. Its parent ledger never ran: the
// only record of it is the snapshot record parentID, which has the digest of the state that build writes.
var (
	parentID = ledger.TransactionID{Term: 2, Version: 100_000_000}
	// rowID wrote every initial key.
	rowID = ledger.TransactionID{Term: parentID.Term, Version: parentID.Version - 1}
)

const statePlanName = "state.json"

// statePlan determines every byte of the initial tables.
type statePlan struct {
	KeyCount   int            `json:"keys"`
	Values     bench.ValueSet `json:"values"`
	ValueBytes int            `json:"value_size"`
	// DeltaRowCount is the number of rows in a run of the first tier.
	DeltaRowCount  int `json:"delta_rows"`
	MaxRunsPerTier int `json:"runs_per_tier"`
}

func readStatePlan(clusterDirectory string) (statePlan, error) {
	return readJSONFile[statePlan](filepath.Join(clusterDirectory, statePlanName))
}

func (p statePlan) getOptions() bench.Options {
	options := bench.GetDefaultOptions()
	options.KeyCount, options.Values, options.ValueBytes, options.Distribution = p.KeyCount, p.Values, p.ValueBytes, bench.DistributionUniform
	return options
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{Use: "init CLUSTER_DIRECTORY", Short: "Write the configuration of a cluster that starts with a large state", Args: cobra.ExactArgs(1)}
	flags, plan, options := command.Flags(), statePlan{}, provision.ClusterOptions{Name: "fullsize"}
	members := flags.StringArray("member", nil, "ID,PEER_ADDRESS,CLIENT_ADDRESS; repeatable")
	flags.IntVar(&plan.KeyCount, "keys", 1_200_000_000, "live keys, of which half are events")
	flags.StringVar((*string)(&plan.Values), "values", string(bench.ValuesPadded), "padded or random")
	flags.IntVar(&plan.ValueBytes, "value-size", 148, "bytes per value; a key has 19 on average")
	flags.IntVar(&plan.DeltaRowCount, "delta-rows", 100_000, "rows per run of the first tier")
	flags.IntVar(&plan.MaxRunsPerTier, "runs-per-tier", engine.DefaultShape.WideRunsPerTier, "most runs in a tier; the default is that of a node that scans little")
	flags.StringVar(&options.Archive.Location, "archive", "", "location of the archive")
	flags.StringVar(&options.Archive.LocalRetention, "local-retention", "", "size of the chunks that a node keeps")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		for _, text := range *members {
			member, err := config.ParseMember(text)
			if err != nil {
				return err
			}
			options.Members = append(options.Members, member)
		}
		if err := errors.Join(plan.getOptions().Validate(), bench.CheckRange("delta-rows", plan.DeltaRowCount, 1, plan.KeyCount),
			bench.CheckRange("runs-per-tier", plan.MaxRunsPerTier, engine.DefaultShape.RunsPerTier, engine.DefaultShape.WideRunsPerTier)); err != nil {
			return err
		}
		if options.Parent, err = describeParent(bench.NewInitialState(plan.getOptions())); err != nil {
			return err
		}
		options.ParentTime = options.Parent.Genesis.CreatedAt
		if err := provision.WriteCluster(arguments[0], options); err != nil {
			return err
		}
		return writeJSONFile(filepath.Join(arguments[0], statePlanName), plan)
	}
	return command
}

func describeParent(state bench.InitialState) (*ledger.Parent, error) {
	genesis, _, err := ledger.NewGenesis("parent", ledger.DefaultChunkSizeBytes, ledger.DefaultSnapshotInterval, []ledger.NodeID{1},
		ledger.Timestamp(time.Now().Add(-time.Minute).UnixMicro()), rand.Reader)
	if err != nil {
		return nil, err
	}
	header := ledger.ChunkHeader{PreviousTerm: parentID.Term, PreviousTime: genesis.CreatedAt}
	for header.Tree.GetSize()+ledger.BlockVersions < parentID.Version {
		header.Tree.CompleteBlock(ledger.Hash{})
	}
	for header.GetFirstVersion() < parentID.Version {
		header.Tree.AppendLeafHash(ledger.Hash{})
	}
	digest, tree := computeStateDigest(state), header.Tree
	tree.AppendLeaf(encodeParentFrame(genesis, digest)[ledger.FrameHeaderBytes:])
	return &ledger.Parent{
		LedgerID: genesis.LedgerID, TransactionID: parentID, TreeRoot: tree.GetRootHash().String(), StateDigest: digest.String(),
		KeyCount: uint64(state.GetKeyCount()), FirstTerm: ledger.DrawFirstTerm(parentID.Term), Genesis: genesis,
		FirstVersion: parentID.Version, FirstChunkHeader: header.AppendEncoding(nil, genesis), KeepsClientIDs: true,
	}, nil
}

func encodeParentFrame(parent *ledger.Genesis, digest ledger.StateDigest) []byte {
	record := ledger.Record{Kind: ledger.KindSnapshot, ID: parentID, Time: parent.CreatedAt, Payload: digest[:]}
	return record.AppendFrame(nil)
}

func computeStateDigest(state bench.InitialState) (digest ledger.StateDigest) {
	parts := make([]ledger.StateDigest, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for partIndex := range parts {
		workers.Go(func() {
			var part ledger.StateDigest
			var key, value []byte
			for index := partIndex; index < state.GetKeyCount(); index += len(parts) {
				key, value = state.AppendEntry(key[:0], value[:0], index)
				part.AddHash(ledger.HashEntry(key, rowID.Version, value))
			}
			parts[partIndex] = part
		})
	}
	workers.Wait()
	for _, part := range parts {
		digest.AddHash(ledger.Hash(part))
	}
	return digest
}
