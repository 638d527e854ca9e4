package standby

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// Promotion is all that decides the first term of the successor.
type Promotion struct {
	Genesis   *ledger.Genesis            `json:"genesis"`
	Statement succession.SignedStatement `json:"statement"`
	// StateID is that of the nodes that start with their own state. Any other starts empty, and copies theirs.
	StateID string `json:"state_id"`
	// Transactions follow the genesis record.
	Transactions [][]SystemWrite `json:"transactions"`
	SaltSeed     Hash            `json:"salt_seed"`
	// MarkIDs has the Report.MarkID of each prepared node. Release 0.3.0 has none, and refuses a request with them.
	MarkIDs []rejoin.MarkID `json:"mark_ids,omitempty"`
}

// Verify checks that key has appointed the ledger of p as the successor of predecessor, and that it has the ID and the members of template.
func (p *Promotion) Verify(key succession.PublicKey, predecessor, template *ledger.Genesis) error {
	statement, err := p.Statement.Open(key, predecessor.LedgerID)
	switch {
	case err != nil:
	case p.Genesis == nil || p.Genesis.GetContinuedGenesis() == nil:
		err = errors.New("it has no genesis with a parent")
	case statement.GenesisHash != p.Genesis.ComputeHash().String():
		err = fmt.Errorf("the statement names the genesis hash %s, expected %s", statement.GenesisHash, p.Genesis.ComputeHash())
	case p.Genesis.LedgerID != template.LedgerID || !slices.Equal(p.Genesis.Members, template.Members):
		err = fmt.Errorf("it creates ledger %.64q, expected ledger %s with the keys of this standby", p.Genesis.LedgerID, template.LedgerID)
	default:
		err = p.Genesis.Validate()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return nil
}

// CompletePromotion turns the data directory into that of a member of the decided ledger. It can be repeated after a crash at any point.
// stopped, unless nil, is the Follower of the directory, whose Run has ended; it is closed.
func CompletePromotion(ctx context.Context, options Options, promotion *Promotion, stopped *Follower) error {
	err := convertDirectory(ctx, options, promotion, stopped)
	// The old cluster is superseded, so the node must not stop at damage that it can repair.
	for _, repair := range []func() error{
		func() error { return refetchKeptRecords(ctx, options, promotion.Genesis) },
		func() error { return rebuildStore(ctx, options, promotion.Genesis, true) },
		func() error { return rebuildStore(ctx, options, promotion.Genesis, false) },
	} {
		if !isDamage(err) {
			return err
		}
		options.Logger.Warn("the promotion must first repair this node's files", "error", err)
		if repairErr := repair(); repairErr != nil {
			err = errors.Join(err, repairErr)
			break
		}
		err = convertDirectory(ctx, options, promotion, nil)
	}
	if !isDamage(err) || len(promotion.Genesis.Members) == 1 {
		return err
	}
	files := Directory(options.Store.DataDirectory)
	options.Logger.Warn("this node cannot repair its files, and will copy the state of the others", "error", err, "kept_ledger", files.getPath(SupersededLedgerName))
	// Without the hold file, a repetition discards the state too. An interrupted completion may have left a log.
	if err := files.removeEntries(datadir.WALDirectoryName, holdFileName); err != nil {
		return err
	}
	return convertDirectory(ctx, options, promotion, nil)
}

func isDamage(err error) bool {
	_, isChunkDamaged := errors.AsType[*chunkstore.DamageError](err)
	return isChunkDamaged || errors.Is(err, store.ErrDamaged)
}

// convertDirectory is CompletePromotion without a repair.
func convertDirectory(ctx context.Context, options Options, promotion *Promotion, stopped *Follower) (err error) {
	f := stopped
	if f == nil {
		f = newClosedFollower(options)
	}
	defer func() { err = errors.Join(err, f.writer.Close()) }()
	syncMarker, err := selectSyncMarker(options.SyncMarker, promotion)
	if err != nil {
		return err
	}
	var prepared Report
	if _, err := f.files.readFile(holdFileName, &prepared); err != nil {
		return err
	}
	if prepared.StateID != promotion.StateID {
		options.Logger.Warn("this node has another state than the promoted ones, and will copy theirs", "kept_ledger", f.files.getPath(SupersededLedgerName))
		return errors.Join(f.writer.Close(), f.files.discardState())
	}
	genesis := promotion.Genesis
	if stopped != nil {
		err = f.writer.Chunks.Close()
	}
	if err == nil {
		err = f.openLedger(genesis)
	}
	if err == nil {
		err = f.checkKeptRecords(genesis.Parent)
	}
	if err == nil && stopped == nil {
		err = f.openStore(ctx, genesis, genesis.Parent.TransactionID.Version)
	}
	if err == nil {
		err = f.writeFirstTerm(promotion, &prepared)
	}
	if err == nil {
		err = f.files.removeEntries(datadir.WALDirectoryName)
	}
	if err != nil {
		return err
	}
	return continuation.WriteLog(f.files.getPath(datadir.WALDirectoryName), f.writer.Store.GetPosition().Log, syncMarker)
}

// selectSyncMarker returns nil if the node must rejoin, because it may have made promises as a member with another disk.
// A promotion names one marker of a node at most. The node has thus rejoined on any other host, and its peers refuse the earlier incarnation.
func selectSyncMarker(marker *rejoin.SyncMarker, promotion *Promotion) (*rejoin.SyncMarker, error) {
	mark, err := marker.ReadStandbyMark()
	if err != nil || mark == rejoin.MarkAbsent || mark == rejoin.MarkClaimed {
		return nil, err
	}
	markID, err := marker.ReadMarkID()
	if err != nil {
		return nil, err
	}
	if slices.Contains(promotion.MarkIDs, markID) || len(promotion.MarkIDs) == 0 && mark == rejoin.MarkUnclaimed {
		return marker, nil
	}
	// An unclaimed marker would match the new log.
	return nil, marker.Revoke()
}

// checkKeptRecords fails unless the ledger has the records through parent.
func (f *Follower) checkKeptRecords(parent *ledger.Parent) error {
	if lastID := f.writer.Chunks.GetLastID(); lastID.Version < parent.TransactionID.Version {
		return fmt.Errorf("%w: the ledger ends at %s, expected %s", store.ErrDamaged, lastID, parent.TransactionID)
	}
	root, err := f.writer.Chunks.GetRootHash(parent.TransactionID.Version)
	if err == nil && root.String() != parent.TreeRoot {
		err = fmt.Errorf("%w: the ledger has root %s at %s, expected %s", store.ErrDamaged, root, parent.TransactionID, parent.TreeRoot)
	}
	return err
}

func (f *Follower) writeFirstTerm(promotion *Promotion, prepared *Report) (err error) {
	lastKept := promotion.Genesis.Parent.TransactionID
	position := f.writer.Store.GetPosition()
	// A rebuilt store must equal those of the siblings. Release 0.3.0 has recorded no index.
	if position.LastID == lastKept && prepared.LogIndex != 0 && position.Log.Index != prepared.LogIndex {
		return fmt.Errorf("%w: its log index is %d, expected the prepared %d", store.ErrDamaged, position.Log.Index, prepared.LogIndex)
	}
	if position.LastID == lastKept && prepared.RefusalsHash != (Hash{}) {
		refusals, err := f.files.loadRefusals(prepared.RefusalsHash)
		if err == nil {
			err = errors.Join(f.writer.WaitForFlushes(), f.writer.Store.MergeRefusals(refusals))
		}
		if err != nil {
			return err
		}
	}
	starter := &continuation.Starter{Writer: &f.writer, Genesis: promotion.Genesis, SaltSeed: promotion.SaltSeed}
	if starter.TimeBound, err = continuation.ReadTimeBound(&f.writer, lastKept.Version); err != nil {
		return err
	}
	transactions := make([][]transaction.Write, len(promotion.Transactions))
	for index, writes := range promotion.Transactions {
		for _, write := range writes {
			transactions[index] = append(transactions[index], transaction.Write{Key: write.Key, Value: write.Value})
		}
	}
	return starter.WriteFirstTerm(transactions)
}

// discardState keeps the ledger, which may have records that the successor lacks.
func (d Directory) discardState() error {
	for _, suffix := range []string{ledger.PrunedMarkerSuffix, ""} {
		if err := os.Rename(d.getPath(datadir.LedgerDirectoryName+suffix), d.getPath(SupersededLedgerName+suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.removeEntries(stateEntryNames...)
}
