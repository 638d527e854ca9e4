package auditcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/ledger"
)

// extractionConcurrency chunks are downloaded and decompressed at a time.
const extractionConcurrency = 8

func newAuditExtractCommand() *cobra.Command {
	var flags *archiveFlags
	var versions audit.Range
	var selection *rangeFlags
	var isBeforeUpgrade bool
	command := &cobra.Command{
		Use:   "extract OUTPUT_DIR --archive LOCATION",
		Short: "Copy an archive or a backup into an ordinary ledger directory",
		Long: `Copy an archive or a backup into an ordinary ledger directory.

OUTPUT_DIR must not exist, and appears once it is complete. It receives the
decompressed chunks that hold the selected versions. The sealed ones equal a
node's files. The command checks no signature: verify the directory afterwards.`,
		Example: `  ledgerkv audit extract ledger --archive s3://ledgers/ports
  ledgerkv audit extract part --archive /mnt/archive/ledgers --from 500000 --to 900000`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory := filepath.Clean(arguments[0])
			if flags.location == "" {
				return cmdline.NewUsageError("--archive is required: the location of the archive or the backup")
			} else if _, err := os.Lstat(directory); err == nil {
				return cmdline.NewUsageError("OUTPUT_DIR %q exists, expected the name of a new directory", directory)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			source, err := flags.openArchive(command.Context(), "", nil)
			if err != nil {
				return err
			}
			if isBeforeUpgrade {
				last, err := extractBackupBeforeUpgrade(command.Context(), source, directory)
				if err == nil {
					_, err = fmt.Fprintf(command.OutOrStdout(), "wrote a backup of the versions through %d to %s; restore it with the previous release and --include-unsigned, "+
						"because the signature of the last versions follows the finalize step; this command has checked it\n"+
						"the backup lacks every later change, so repeat each revocation of a principal or a right after the restore\n", last, directory)
				}
				return explainAuditError(err)
			}
			if err := selection.resolveChunkRange(command.Context(), audit.Source{Archive: source}, audit.SignatureOptions{}); err != nil {
				return explainAuditError(err)
			}
			names, _, err := source.ListChunkRange(versions)
			if err != nil {
				return err
			}
			if names = archiveaudit.SelectChunks(names, versions); len(names) == 0 {
				return fmt.Errorf("%s has no chunk with the selected versions", source.GetLocation())
			}
			if err := archiveaudit.CheckChunksAreConsecutive(names, versions); err != nil {
				return fmt.Errorf("%s: %w", source.GetLocation(), err)
			}
			if !names[len(names)-1].IsSealed() {
				if err := selection.checkRangeIsReached(command.Context(), source); err != nil {
					return explainAuditError(err)
				}
			}
			if err := createDirectoryAtomically(directory, func(temporaryDirectory string) error {
				return extractChunks(command.Context(), source, names, temporaryDirectory)
			}); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "extracted %s through %s to %s\n", names[0], names[len(names)-1], directory)
			return err
		},
	}
	flags = addArchiveFlags(command)
	selection = addRangeFlags(command, &versions)
	command.Flags().BoolVar(&isBeforeUpgrade, "before-upgrade", false, "write a backup of the records before the last upgrade finalize, which the previous release can restore")
	command.MarkFlagsMutuallyExclusive("before-upgrade", "from")
	command.MarkFlagsMutuallyExclusive("before-upgrade", "to")
	command.Flag("archive").Usage = "`LOCATION` of the archive or the backup"
	command.Flag("ledger-id").Usage = "`ID` of the ledger in the archive (default: the only one)"
	command.Flag("to").Usage = strings.Replace(command.Flag("to").Usage, "signed ", "", 1)
	return command
}

// createDirectoryAtomically renames a temporary directory, because a partial one would pass for a shorter ledger.
func createDirectoryAtomically(directory string, writeContent func(temporaryDirectory string) error) error {
	temporaryDirectory, err := os.MkdirTemp(filepath.Dir(directory), filepath.Base(directory)+".*.tmp")
	if err != nil {
		return err
	}
	if err = writeContent(temporaryDirectory); err == nil {
		err = os.Rename(temporaryDirectory, directory)
	}
	return errors.Join(err, os.RemoveAll(temporaryDirectory))
}

func extractChunks(ctx context.Context, source audit.Archive, names []ledger.ChunkName, directory string) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(extractionConcurrency)
	for _, name := range names {
		group.Go(func() error {
			if groupContext.Err() != nil {
				return groupContext.Err()
			} else if err := extractChunk(source, name, directory); err != nil {
				return fmt.Errorf("extract chunk %s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func extractChunk(source audit.Archive, name ledger.ChunkName, directory string) error {
	content, err := source.OpenChunk(name)
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(directory, name.String()))
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close())
}
