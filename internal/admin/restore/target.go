package restore

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// incompleteSuffix marks the output directory until it is whole.
	incompleteSuffix = ".incomplete"
	scratchName      = "scratch"
)

// Target describes the cluster that a restore or a recovery creates.
type Target struct {
	// OutputDirectory must not exist.
	OutputDirectory string
	// Cluster takes the parent's name, chunk size and snapshot interval where they are zero.
	Cluster provision.ClusterOptions
	// KeepClientIDs lets the parent's clients continue under their client IDs. A request
	// whose outcome is lost then executes if it is sent again, even if it was refused.
	KeepClientIDs bool
	// HistoryBuckets are searched for the chunks that the source lacks, and so is the new cluster's archive.
	HistoryBuckets []objectstore.Bucket
	// HistoryLocations has the directory or URL of each of HistoryBuckets, or is empty.
	HistoryLocations []string
	// CredentialsFile opens the new cluster's archive.
	CredentialsFile string
	// SkipHistory keeps only the parent's last chunk.
	SkipHistory bool
	// AcceptMissingHistory starts the new ledger after a chunk that its source should have, and that no location has intact.
	AcceptMissingHistory bool
	// AcceptUncheckedHistory only lists the old chunks of a shared archive, if no other source could have them.
	AcceptUncheckedHistory bool
	// Checkpoint is the content of a kept checkpoint file or a receipt that the source must extend, or nil.
	Checkpoint []byte
	// AcceptUnsignedState allows a snapshot without a valid statement, and a survivor's store.
	AcceptUnsignedState bool
	// SuccessionKey, unless nil, signs the statement with which the old clients follow. The new cluster needs the old CA for that.
	SuccessionKey ed25519.PrivateKey
	// IgnoreSuccessor continues a ledger although its source shows that a standby was promoted.
	IgnoreSuccessor bool
	// DroppedRuleNames is that of continuation.DiscardedSettings.
	DroppedRuleNames []string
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
	// ClientTag must be in the client ID of each new request. It is empty under KeepClientIDs.
	ClientTag string `json:"client_tag,omitempty"`
	// Statement names this ledger as the successor of the old one. It is empty without Target.SuccessionKey.
	Statement succession.SignedStatement `json:"statement,omitempty"`
	// LaterPrincipals lists the principals that the discarded transactions change.
	LaterPrincipals []continuation.PrincipalChange `json:"later_principal_changes"`
	// LaterSettings lists the pins, rules, retention policies and succession key that they change.
	LaterSettings []continuation.SettingChange `json:"later_setting_changes"`
	// UncheckedVersion ends the shared chunks that only the new nodes will check, or is 0.
	UncheckedVersion ledger.Version `json:"unchecked_version,omitempty"`
	// Warnings need the operator's attention.
	Warnings []string `json:"warnings"`
}

// ParentState is a ledger's state at the version that a new ledger starts from.
type ParentState struct {
	statewriter.Writer
	Root ledger.Hash
	Kept keptCheckpoint
	// HighestTerm also covers the records that are discarded.
	HighestTerm ledger.Term
	discarded   continuation.DiscardedSettings
	merged      continuation.MergedSettings
	evidence    successionEvidence
	// ArchiveBucket is the new cluster's archive, which is often the old one's too, or nil.
	ArchiveBucket   objectstore.Bucket
	ArchiveLocation string
	// IsArchiveAbsent is set if archiveBucket is a directory that the new nodes will create.
	IsArchiveAbsent bool
	// LedgerDirectories, buckets and then archiveBucket are searched for the ledger's chunks.
	LedgerDirectories []string
	buckets           []objectstore.Bucket
	// sourceLocation names the source of a restore, or is empty.
	sourceLocation string
	// Locations are the listings of the backups and archives from which the state was built.
	Locations []*ledgercopy.Listing
	Warnings  []string
	// replaced is the old cluster's genesis.
	replaced *ledger.Genesis
}

func (p *ParentState) AddWarning(format string, arguments ...any) {
	p.Warnings = append(p.Warnings, fmt.Sprintf(format, arguments...))
}

// CreateLedger has load fill parent, in a directory that it may use, and starts the new ledger from it.
func (t Target) CreateLedger(ctx context.Context, genesis *ledger.Genesis, load func(parent *ParentState, directory string) error) (_ *NewLedger, err error) {
	output := filepath.Clean(t.OutputDirectory)
	if _, err := os.Lstat(output); !errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(err, fmt.Errorf("%w: output directory %s exists, and is never overwritten", provision.ErrInvalidOptions, output))
	}
	directory := output + incompleteSuffix
	if err := errors.Join(os.MkdirAll(filepath.Dir(output), 0o755), os.Mkdir(directory, 0o755)); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%w; remove it, unless another restore is running", err)
	} else if err != nil {
		return nil, err
	}
	parent := &ParentState{Warnings: []string{}, discarded: continuation.DiscardedSettings{DroppedRuleNames: t.DroppedRuleNames}}
	defer func() { err = errors.Join(err, parent.Close(), os.RemoveAll(directory)) }()

	if parent.Kept, err = openKeptCheckpoint(genesis, t.Checkpoint); err != nil {
		return nil, err
	}
	t.Cluster.Name = cmp.Or(t.Cluster.Name, genesis.Name)
	t.Cluster.ChunkSizeBytes = cmp.Or(t.Cluster.ChunkSizeBytes, genesis.ChunkSizeBytes)
	t.Cluster.SnapshotInterval = cmp.Or(t.Cluster.SnapshotInterval, genesis.SnapshotInterval)
	archiveConfig, err := t.checkOptions(filepath.Join(directory, scratchName, "trial"))
	if err != nil {
		return nil, err
	}
	if archiveConfig != nil {
		parent.ArchiveLocation = archiveConfig.Location.String()
		parent.IsArchiveAbsent = archiveConfig.Location.Directory != "" && objectstore.IsPathAbsent(archiveConfig.Location.Directory)
		if parent.ArchiveBucket, err = objectstore.Open(archiveConfig.Location, objectstore.Options{CredentialsFile: t.CredentialsFile}); err != nil {
			return nil, err
		}
	}
	if err := load(parent, directory); err != nil {
		return nil, err
	}
	result, err := parent.describeState(genesis)
	if err != nil {
		return nil, err
	}
	if err := t.checkSuccessors(ctx, genesis, parent); err != nil {
		return nil, err
	}
	if err := ledgercopy.CheckChainFits(result.Parent.Genesis, result.Parent.Chain); err != nil {
		return nil, err
	}
	if err := parent.warnOfCommonNames(); err != nil {
		return nil, err
	}
	parent.replaced = genesis
	t.selectSuccessionKey(parent)
	history := t.newHistoryCopier(ctx, genesis, parent, archiveConfig)
	end := ledger.Checkpoint{Version: result.Parent.TransactionID.Version, Root: parent.Root}
	if loss, err := history.copyLocalChunks(ctx, filepath.Join(getStagedDataPath(directory), datadir.LedgerDirectoryName), end, &result.Parent); err != nil {
		return nil, fmt.Errorf("copy the earlier records: %w", err)
	} else if loss != nil {
		if isLost, err := history.isHistoryLost(ctx, parent.Locations, result.Parent.FirstVersion); err != nil {
			return nil, fmt.Errorf("copy the earlier records: %w", err)
		} else if isLost && !t.AcceptMissingHistory {
			return nil, fmt.Errorf("the new ledger would lack every record before version %d (%w); name a backup or an archive that has that chunk with --history LOCATION, "+
				"or give up the earlier records with --accept-missing-history", result.Parent.FirstVersion, loss)
		}
		parent.AddWarning("the new ledger lacks the records before version %d for good (%v); if another backup or archive has them, repeat the command with --history LOCATION",
			result.Parent.FirstVersion, loss)
	}
	if result.UncheckedVersion = min(history.uncheckedVersion, result.Parent.SharedVersion); result.UncheckedVersion != 0 {
		parent.AddWarning("the state is verified, but the archived chunks through version %d are not read. If one is altered, the new nodes raise an alarm, the records through it get 503, and each full backup fails. "+
			"Only another restore corrects that, so if you doubt the archive, check every chunk now: repeat the command without --accept-unchecked-history", result.UncheckedVersion)
	}
	if result.Parent.KeepsClientIDs, result.Warnings = t.KeepClientIDs, parent.Warnings; t.DryRun {
		return result, nil
	}
	if err := t.writeCluster(ctx, directory, parent, history, result); err != nil {
		return nil, err
	}
	if err := errors.Join(parent.Close(), os.RemoveAll(filepath.Join(directory, scratchName))); err != nil {
		return nil, err
	}
	if err := os.Rename(directory, output); err != nil {
		return nil, err
	}
	return result, durable.SyncDirectory(vfs.Default, filepath.Dir(output))
}

// checkOptions writes a trial cluster, which finds an invalid option before hours of work. It returns the cluster's archive, or nil.
func (t Target) checkOptions(directory string) (*config.Archive, error) {
	if t.DryRun && len(t.Cluster.Members) == 0 {
		t.Cluster.Members = []config.Member{{ID: 1, PeerAddress: "localhost:7500", ClientAddress: "localhost:7400"}}
	}
	t.Cluster.ExpectsParent = true
	if err := provision.WriteCluster(directory, t.Cluster); err != nil {
		return nil, err
	}
	nodeConfig, err := config.Load(config.GetConfigPath(directory, t.Cluster.Members[0].ID))
	if err != nil {
		return nil, err
	}
	return nodeConfig.Archive, nil
}

// getStagedDataPath returns the data directory that is cloned for each node.
func getStagedDataPath(directory string) string {
	return filepath.Join(directory, scratchName, datadir.DefaultName)
}

func (p *ParentState) describeState(genesis *ledger.Genesis) (*NewLedger, error) {
	if err := p.ApplyPending(); err != nil {
		return nil, err
	}
	position := p.Store.GetPosition()
	p.HighestTerm = max(p.HighestTerm, position.Log.Term)
	if genesis.Parent != nil {
		p.HighestTerm = max(p.HighestTerm, genesis.Parent.FirstTerm)
	}
	if copied := genesis.GetCopiedParent(); copied != nil && position.LastID.Term <= copied.FirstTerm && position.KeyCount < copied.KeyCount {
		return nil, fmt.Errorf("version %d has only %d of the %d keys that this ledger took from ledger %s; restore from that ledger",
			position.LastID.Version, position.KeyCount, copied.KeyCount, copied.LedgerID)
	}
	var err error
	p.merged, err = p.discarded.Merge(p.Store)
	// The parent is the ledger that wrote the last kept record.
	genesis = genesis.GetGenesisAt(position.LastID.Version)
	return &NewLedger{
		Parent: ledger.Parent{
			LedgerID: genesis.LedgerID, TransactionID: position.LastID, TreeRoot: p.Root.String(),
			StateDigest: position.Digest.String(), KeyCount: position.KeyCount, FirstTerm: ledger.DrawFirstTerm(p.HighestTerm),
			Genesis: genesis, Chain: position.Chain,
		},
		ParentTime:      time.UnixMicro(int64(position.Time)).UTC(),
		LaterPrincipals: p.merged.Principals,
		LaterSettings:   p.merged.Settings,
	}, err
}

// writeCluster completes one data directory, and clones it for each node.
func (t Target) writeCluster(ctx context.Context, directory string, parent *ParentState, history *historyCopier, result *NewLedger) error {
	t.Cluster.Parent, t.Cluster.ParentTime = &result.Parent, parent.Store.GetPosition().Time
	if err := provision.WriteCluster(directory, t.Cluster); err != nil {
		return err
	}
	starter, data := &continuation.Starter{Writer: &parent.Writer}, getStagedDataPath(directory)
	for _, member := range t.Cluster.Members {
		nodeConfig, err := config.Load(config.GetConfigPath(directory, member.ID))
		if err != nil {
			return err
		}
		starter.Genesis, starter.Signers = nodeConfig.Genesis, append(starter.Signers, nodeConfig.Signer)
	}
	if result.LedgerID = starter.Genesis.LedgerID; !t.Cluster.Insecure {
		result.AdminName = provision.GetFirstAdminName(starter.Genesis)
	}
	if !t.KeepClientIDs {
		result.ClientTag = ledger.GetClientTag(result.LedgerID)
	}
	if err := history.copyArchivedChunks(ctx, filepath.Join(data, datadir.LedgerDirectoryName), starter.Genesis, starter.Signers); err != nil {
		return err
	}
	transactions := parent.merged.Transactions
	if t.SuccessionKey != nil {
		transactions = append(transactions, t.signSuccession(parent.merged.Succession, parent.replaced, starter.Genesis, result))
	} else if settings := parent.merged.Succession; len(settings.StandbyAddresses) > 0 || len(parent.merged.ReplacedSuccessionKeys) > 0 {
		// The parent's standbys do not follow this ledger, and would count as older than its own.
		settings.StandbyAddresses, settings.StandbyLedgers = nil, nil
		transactions = append(transactions, []transaction.Write{{Key: []byte(succession.SettingsKey), Value: settings.Encode()}})
	}
	if err := writeDataDirectory(starter, data, transactions); err != nil {
		return fmt.Errorf("start ledger %s: %w", result.LedgerID, err)
	}
	for _, id := range starter.Genesis.GetMemberIDs() {
		nodeData := filepath.Join(config.GetNodeDirectory(directory, id), datadir.DefaultName)
		if err := cmp.Or(CloneDirectory(data, nodeData, IsImmutableFile), datadir.NewIdentityFile(nodeData, starter.Genesis, id).RecordGenesis()); err != nil {
			return fmt.Errorf("write the data directory of node %d: %w", id, err)
		}
	}
	return nil
}

// GetStateDirectory returns where the parent's state is built.
func GetStateDirectory(directory string) string {
	return filepath.Join(directory, scratchName, "parent")
}
