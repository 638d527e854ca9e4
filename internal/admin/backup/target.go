package backup

import (
	"cmp"
	"context"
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

const (
	// DataDirectoryName is the data directory inside each node's directory.
	DataDirectoryName = "data"
	// incompleteSuffix marks the output directory until it is whole.
	incompleteSuffix = ".incomplete"
	scratchName      = "scratch"
	// termMargin separates the terms of two ledgers even if every clock is wrong.
	termMargin = 1 << 20
)

// Target describes the cluster that a restore or a recovery creates.
type Target struct {
	// OutputDirectory must not exist.
	OutputDirectory string
	// Cluster takes the parent's name, chunk size and snapshot interval where they are zero.
	Cluster config.ClusterOptions
	// KeepClientIDs lets the parent's clients continue under their client IDs. A request
	// whose outcome is lost then executes if it is sent again, even if it was refused.
	KeepClientIDs bool
	// DryRun builds and checks the state beside OutputDirectory, and then removes it.
	DryRun bool
}

// NewLedger describes the state that was kept and, unless DryRun is set, its new ledger.
type NewLedger struct {
	Parent ledger.Parent `json:"parent"`
	// ParentTime is the time of the last record that was kept.
	ParentTime time.Time `json:"parent_time"`
	LedgerID   string    `json:"ledger_id,omitempty"`
	AdminName  string    `json:"admin_name,omitempty"`
	// Warnings need the operator's attention.
	Warnings []string `json:"warnings"`
}

// parentState is a ledger's state at the version that a new ledger starts from.
type parentState struct {
	stateWriter
	root ledger.Hash
	// highestTerm and newestTime also cover the records that are discarded.
	highestTerm ledger.Term
	newestTime  ledger.Timestamp
	warnings    []string
}

func (p *parentState) observeRecord(id ledger.TransactionID, recordTime ledger.Timestamp) {
	p.highestTerm, p.newestTime = max(p.highestTerm, id.Term), max(p.newestTime, recordTime)
}

func (p *parentState) addWarning(format string, arguments ...any) {
	p.warnings = append(p.warnings, fmt.Sprintf(format, arguments...))
}

// selectFirstTerm returns the Unix time in milliseconds. A ledger starts at term 1
// or at such a time, and holds fewer than one election per millisecond, so this
// also exceeds the terms of records that the restore has never seen.
func (p *parentState) selectFirstTerm(now time.Time) ledger.Term {
	milliseconds := max(now.UnixMilli(), time.UnixMicro(int64(p.newestTime)).UnixMilli())
	return max(ledger.Term(milliseconds), p.highestTerm+termMargin)
}

// createLedger has load fill parent, in a directory that it may use, and starts the new ledger from it.
func (t Target) createLedger(ctx context.Context, genesis *ledger.Genesis, load func(parent *parentState, directory string) error) (_ *NewLedger, err error) {
	output := filepath.Clean(t.OutputDirectory)
	if _, err := os.Lstat(output); !errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(err, fmt.Errorf("%w: output directory %s exists, and is never overwritten", config.ErrInvalidOptions, output))
	}
	directory := output + incompleteSuffix
	if err := errors.Join(os.MkdirAll(filepath.Dir(output), 0o755), os.Mkdir(directory, 0o755)); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%w; remove it, unless another restore is running", err)
	} else if err != nil {
		return nil, err
	}
	parent := &parentState{warnings: []string{}}
	defer func() { err = errors.Join(err, parent.close(), os.RemoveAll(directory)) }()

	t.Cluster.Name = cmp.Or(t.Cluster.Name, genesis.Name)
	t.Cluster.ChunkSizeBytes = cmp.Or(t.Cluster.ChunkSizeBytes, genesis.ChunkSizeBytes)
	t.Cluster.SnapshotInterval = cmp.Or(t.Cluster.SnapshotInterval, genesis.SnapshotInterval)
	// A trial finds an invalid option before hours of work.
	if !t.DryRun || len(t.Cluster.Members) > 0 {
		if err := config.WriteCluster(filepath.Join(directory, scratchName, "trial"), t.Cluster); err != nil {
			return nil, err
		}
	}
	if err := load(parent, directory); err != nil {
		return nil, err
	}
	result, err := parent.describeState(genesis)
	if err != nil || t.DryRun {
		return result, err
	}
	if err := t.writeCluster(ctx, directory, parent, result); err != nil {
		return nil, err
	}
	if err := errors.Join(parent.close(), os.RemoveAll(filepath.Join(directory, scratchName))); err != nil {
		return nil, err
	}
	if err := os.Rename(directory, output); err != nil {
		return nil, err
	}
	return result, durable.SyncDirectory(vfs.Default, filepath.Dir(output))
}

func (p *parentState) describeState(genesis *ledger.Genesis) (*NewLedger, error) {
	if err := p.flushState(0); err != nil {
		return nil, err
	}
	position := p.store.GetPosition()
	p.observeRecord(ledger.TransactionID{Term: position.Log.Term}, position.Time)
	if ancestor := genesis.Parent; ancestor != nil {
		p.highestTerm = max(p.highestTerm, ancestor.FirstTerm)
		if position.LastID.Term <= ancestor.FirstTerm && position.KeyCount < ancestor.KeyCount {
			return nil, fmt.Errorf("version %d has only %d of the %d keys that this ledger took from ledger %s; restore from that ledger",
				position.LastID.Version, position.KeyCount, ancestor.KeyCount, ancestor.LedgerID)
		}
	}
	return &NewLedger{
		Parent: ledger.Parent{
			LedgerID: genesis.LedgerID, TransactionID: position.LastID, TreeRoot: p.root.String(),
			StateDigest: position.Digest.String(), KeyCount: position.KeyCount, FirstTerm: p.selectFirstTerm(time.Now()),
		},
		ParentTime: time.UnixMicro(int64(position.Time)).UTC(),
		Warnings:   p.warnings,
	}, nil
}

// writeCluster builds the first node's data directory, and clones it for the others.
func (t Target) writeCluster(ctx context.Context, directory string, parent *parentState, result *NewLedger) error {
	t.Cluster.Parent = &result.Parent
	if !t.Cluster.Insecure {
		// The parent's record of a name would supersede the new credential.
		t.Cluster.AdminName = fmt.Sprintf("admin-%d", result.Parent.FirstTerm)
	}
	if err := config.WriteCluster(directory, t.Cluster); err != nil {
		return err
	}
	genesis, err := config.LoadGenesis(directory)
	if err != nil {
		return err
	}
	result.LedgerID, result.AdminName = genesis.LedgerID, t.Cluster.AdminName
	var firstData string
	for _, id := range genesis.GetMemberIDs() {
		data := filepath.Join(config.GetNodeDirectory(directory, id), DataDirectoryName)
		if firstData == "" {
			firstData, err = data, writeDataDirectory(ctx, data, genesis, parent.store, !t.KeepClientIDs)
		} else {
			err = cloneDirectory(firstData, data, func(name string) bool { return slices.Contains(immutableExtensions, filepath.Ext(name)) })
		}
		if err != nil {
			return fmt.Errorf("write the data directory of node %d: %w", id, err)
		}
	}
	return nil
}
