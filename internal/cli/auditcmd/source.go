package auditcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// archiveFlags selects one ledger in an archive.
type archiveFlags struct {
	location        string
	credentialsPath *string
	ledgerID        string
}

func addArchiveFlags(command *cobra.Command) *archiveFlags {
	f := &archiveFlags{credentialsPath: cmdline.AddStorageCredentialsFlag(command)}
	command.Flags().StringVar(&f.location, "archive", "", "`LOCATION` of the archive, alone or for the chunks that LEDGER_DIR has pruned")
	command.Flags().StringVar(&f.ledgerID, "ledger-id", "", "`ID` of the ledger in the archive (default: that of --trust or LEDGER_DIR, or the only one)")
	return f
}

// checkSingleSource is the argument check of a command that reads one ledger.
func (f *archiveFlags) checkSingleSource(command *cobra.Command, arguments []string) error {
	if f.location != "" {
		return requireDirectories(cobra.MaximumNArgs(1))(command, arguments)
	}
	return cmp.Or(f.checkNoLedgerID(), requireDirectories(cobra.ExactArgs(1))(command, arguments))
}

// checkNoLedgerID applies without --archive.
func (f *archiveFlags) checkNoLedgerID() error {
	if f.ledgerID != "" {
		return errors.New("--ledger-id applies only with --archive; --trust names the ledger that a directory must hold")
	}
	return nil
}

// openSource joins the optional directory in arguments with the optional archive. genesis may be nil.
func (f *archiveFlags) openSource(ctx context.Context, arguments []string, genesis *ledger.Genesis) (source audit.Source, err error) {
	if len(arguments) > 0 {
		source.Directory = arguments[0]
	}
	if f.location != "" {
		source.Archive, err = f.openArchive(ctx, source.Directory, genesis)
	}
	return source, err
}

func (f *archiveFlags) openArchive(ctx context.Context, directory string, genesis *ledger.Genesis) (*archiveaudit.Source, error) {
	if err := cmdline.CheckLocationLevel(f.location); err != nil {
		return nil, err
	}
	location, err := objectstore.ParseLocation(f.location)
	if err != nil {
		return nil, cmdline.NewUsageError("--archive: %w", err)
	}
	bucket, err := objectstore.Open(location, objectstore.Options{CredentialsFile: *f.credentialsPath})
	if err != nil {
		return nil, cmdline.NewUsageError("--archive: %w", err)
	}
	ledgerID := f.ledgerID
	if genesis != nil {
		if ledgerID = cmp.Or(ledgerID, genesis.LedgerID); ledgerID != genesis.LedgerID {
			return nil, cmdline.NewUsageError("--ledger-id is %.64q, and --trust is for ledger %s", ledgerID, genesis.LedgerID)
		}
	}
	if ledgerID = cmp.Or(ledgerID, readLedgerID(directory)); ledgerID == "" {
		const shownCount = 5
		ledgerIDs, err := archive.ListLedgerIDs(ctx, bucket, shownCount)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
		}
		if len(ledgerIDs) != 1 {
			return nil, cmdline.NewUsageError("--archive: expected one ledger in %s, or --ledger-id; the first ones are %v", location, ledgerIDs)
		}
		ledgerID = ledgerIDs[0]
	}
	stored, err := archive.New(bucket, ledgerID).ReadGenesis(ctx)
	if errors.Is(err, objectstore.ErrNotFound) {
		if objects, listErr := bucket.ListObjects(ctx, ledgerID, "", 1); listErr != nil {
			return nil, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, listErr)
		} else if len(objects) == 0 {
			return nil, cmdline.NewUsageError("--archive: %s holds nothing of ledger %.64q", location, ledgerID)
		}
	}
	// The description is an unauthenticated copy of trust.json, which genesis replaces.
	isLost := errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, archive.ErrDamaged) || errors.Is(err, objectstore.ErrUnreadable)
	if err != nil && (genesis == nil || !isLost) {
		return nil, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
	}
	source := archiveaudit.NewSource(ctx, archive.NewWithAncestors(bucket, cmp.Or(genesis, stored)), location.String())
	source.RejectsForeignFiles, source.Genesis = true, genesis
	return source, nil
}

// readLedgerID returns the ID in the last readable chunk header of directory, or "". Earlier chunks may be an ancestor's.
func readLedgerID(directory string) string {
	entries, _ := os.ReadDir(directory)
	for _, entry := range slices.Backward(entries) {
		if !entry.Type().IsRegular() {
			continue
		}
		if file, err := os.Open(filepath.Join(directory, entry.Name())); err == nil {
			start, _ := io.ReadAll(io.LimitReader(file, int64(ledger.MaxChunkHeaderBytes)))
			_ = file.Close()
			if _, ledgerID, err := ledger.ParseChunkHeader(start); err == nil {
				return ledgerID
			}
		}
	}
	return ""
}

// explainAuditError separates the errors that are no verdict on the ledger from failed checks.
func explainAuditError(err error) error {
	if errors.Is(err, audit.ErrUnsigned) {
		return fmt.Errorf("%w; --include-unsigned accepts them", err)
	}
	if errors.Is(err, audit.ErrSignersUnknown) {
		return fmt.Errorf("%w; add --archive, or --trust and, if the members have changed, --checkpoint", err)
	}
	if errors.Is(err, audit.ErrHistoryUnavailable) {
		return fmt.Errorf("%w; select later versions, or audit the parent's files", err)
	}
	if errors.Is(err, audit.ErrDeleteExpired) {
		return fmt.Errorf("%w; --ignore-snapshots searches the earlier records for its delete", err)
	}
	if errors.Is(err, audit.ErrNoSnapshot) {
		return fmt.Errorf("%w; name a later --from, or omit it to replay from version 1", err)
	}
	if errors.Is(err, audit.ErrPruned) {
		return cmdline.NewUsageError("%w: add --archive LOCATION", err)
	}
	if failure, isCheckError := errors.AsType[*audit.CheckError](err); isCheckError && errors.Is(err, audit.ErrArchiveUnreadable) {
		err = failure.Err
	}
	if errors.Is(err, audit.ErrArchiveUnreadable) {
		return fmt.Errorf("the audit is incomplete: %w", err)
	}
	return err
}
