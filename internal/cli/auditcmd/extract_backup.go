package auditcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// extractBackupBeforeUpgrade writes to directory a backup of the records before the last finalize step, and returns their last version.
// The previous release decodes every record of a location, so it cannot restore one that continues after that step.
func extractBackupBeforeUpgrade(ctx context.Context, source *archiveaudit.Source, directory string) (last ledger.Version, _ error) {
	genesis, err := source.ReadGenesis()
	if err != nil {
		return 0, err
	} else if (&archive.BackupPlan{Genesis: genesis}).NeedsSnapshot() {
		return 0, errors.New("this ledger was restored without its whole history, so its records do not give its state; use a backup from before the finalize step")
	}
	if err := (audit.Source{Archive: source}).ReadUnverifiedRecords(ctx, audit.Range{}, func(record *ledger.Record) error {
		if record.Kind == ledger.KindUpgrade && record.ID.Version > genesis.GetID().Version {
			last = record.ID.Version - 1
		}
		return nil
	}); err != nil {
		return 0, err
	} else if last == 0 {
		return 0, fmt.Errorf("%s has no record of a finalize step", source.GetLocation())
	}
	versions := audit.Range{From: ledger.GenesisID.Version, To: last}
	names, _, err := source.ListChunkRange(versions)
	if err != nil {
		return 0, err
	}
	names = archiveaudit.SelectChunks(names, versions)
	if err := archiveaudit.CheckChunksAreConsecutive(names, versions); err != nil {
		return 0, fmt.Errorf("%s: %w", source.GetLocation(), err)
	}
	// The backup lacks the checkpoint of its last records, so the restore cannot check them. It checks that the keys of the first record are the trusted ones.
	if signedVersion, err := (audit.Source{Archive: source}).FindSignedVersion(ctx, versions); err != nil {
		return 0, err
	} else if signedVersion < last {
		return 0, fmt.Errorf("%w: the checkpoints in %s cover version %d, and the finalize step follows version %d; "+
			"repeat the command once the nodes have archived a later checkpoint", audit.ErrUnsigned, source.GetLocation(), signedVersion, last)
	}
	return last, createDirectoryAtomically(directory, func(temporaryDirectory string) error {
		bucket, err := objectstore.Open(objectstore.Location{Directory: temporaryDirectory}, objectstore.Options{})
		if err != nil {
			return err
		}
		destination := archive.Destination{Archive: archive.New(bucket, genesis.LedgerID), ReportRepair: func(string) {}}
		chunkDirectory := filepath.Join(temporaryDirectory, destination.GetObjectName(archive.ChunkDirectory))
		if err := errors.Join(destination.RepairDescription(ctx, genesis, false), os.MkdirAll(chunkDirectory, 0o750)); err != nil {
			return err
		}
		if err := extractChunks(ctx, source, names[:len(names)-1], chunkDirectory); err != nil {
			return err
		}
		lastName := names[len(names)-1]
		content, err := readChunkPrefix(source, lastName, last)
		if err != nil {
			return fmt.Errorf("extract chunk %s: %w", lastName, err)
		}
		return destination.WriteTail(ctx, lastName.FirstVersion, last, content)
	})
}

// readChunkPrefix returns the header of a chunk and its frames through version last.
func readChunkPrefix(source audit.Archive, name ledger.ChunkName, last ledger.Version) ([]byte, error) {
	object, err := source.OpenChunk(name)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(object)
	remainder := content[min(ledger.GetChunkHeaderSize(name.FirstVersion), len(content)):]
	for version := name.FirstVersion; err == nil && version <= last; version++ {
		_, remainder, err = ledger.CutFrame(remainder)
	}
	return content[:len(content)-len(remainder)], err
}
