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
func CompletePromotion(ctx context.Context, options Options, promotion *Promotion, stopped *Follower) (err error) {
	f := stopped
	if f == nil {
		f = &Follower{options: options, files: Directory(options.Store.DataDirectory)}
	}
	defer func() { err = errors.Join(err, f.writer.Close()) }()
	var prepared Report
	if _, err := f.files.readFile(holdFileName, &prepared); err != nil {
		return err
	}
	if prepared.StateID != promotion.StateID {
		options.Logger.Warn("this node has another state than the promoted ones, and will copy theirs", "kept_ledger", f.files.getPath(SupersededLedgerName))
		return errors.Join(f.writer.Close(), f.files.discardState())
	}
	genesis := promotion.Genesis
	if stopped == nil {
		err = f.openFiles(ctx, genesis, genesis.Parent.TransactionID.Version)
	} else if err = f.writer.Chunks.Close(); err == nil {
		f.writer.Chunks, err = chunkstore.Open(options.Store.FS, f.files.getPath(datadir.LedgerDirectoryName), genesis)
	}
	if err == nil && f.writer.Chunks.GetLastID().Version < genesis.Parent.TransactionID.Version {
		err = fmt.Errorf("%w: the ledger ends at %s, expected %s", store.ErrDamaged, f.writer.Chunks.GetLastID(), genesis.Parent.TransactionID)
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
	// Any other node may have made promises as a member before its disk was replaced, so it must rejoin.
	syncMarker := options.SyncMarker
	if mark, err := syncMarker.ReadStandbyMark(); err != nil {
		return err
	} else if mark != rejoin.MarkUnclaimed {
		syncMarker = nil
	}
	return continuation.WriteLog(f.files.getPath(datadir.WALDirectoryName), f.writer.Store.GetPosition().Log, syncMarker)
}

func (f *Follower) writeFirstTerm(promotion *Promotion, prepared *Report) (err error) {
	lastKept := promotion.Genesis.Parent.TransactionID
	if f.writer.Store.GetPosition().LastID == lastKept && prepared.RefusalsHash != (Hash{}) {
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
