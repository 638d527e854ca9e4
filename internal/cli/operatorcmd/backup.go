package operatorcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/admin/backup"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

const minBackupBytesPerSecond = 64 << 10

func openLocation(text, credentialsPath string) (objectstore.Bucket, error) {
	if err := errors.Join(cmdline.CheckLocationLevel(text), ResolveArchiveLocation(&text)); err != nil {
		return nil, err
	}
	if _, err := os.Stat(text); !objectstore.IsURL(text) && errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("LOCATION %q does not exist; mount or create it", text)
	}
	location, err := objectstore.ParseLocation(text)
	if err != nil {
		return nil, cmdline.NewUsageError("LOCATION: %w", err)
	}
	bucket, err := objectstore.Open(location, objectstore.Options{CredentialsFile: credentialsPath})
	if err != nil {
		return nil, cmdline.NewUsageError("LOCATION: %w", err)
	}
	return bucket, nil
}

func NewBackupCommand() *cobra.Command {
	var options backup.Options
	command := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Copy a running cluster to a directory or an S3 bucket",
		Long: `Copy a running cluster to a directory or an S3 bucket, which must exist.

The backup holds every write that was acknowledged before the command began. It
copies only what LOCATION lacks or holds damaged, and continues on another node
after a failure. It refuses a LOCATION that holds another history of this ledger.
It needs the right audit or admin on every key.`,
		Example: `  ledgerkv backup /mnt/backups --credentials cluster/admin
  ledgerkv backup 's3://backups/ports?region=eu-1' --rate 200MiB --keep-snapshots 14`,
		Args: cobra.ExactArgs(1),
	}
	connection, credentialsPath, flags := cmdline.AddConnectionFlags(command), cmdline.AddStorageCredentialsFlag(command), command.Flags()
	trustPath := flags.String("trust", "", "trust.json `file` that the cluster must have (default: the one that it reports)")
	rateText := flags.String("rate", "64MiB", "`SIZE` to read from the cluster per second")
	scrubText := flags.String("scrub", "64GiB", "least `SIZE` of the older history in LOCATION to read again; the next run continues there")
	outputJSON := flags.Bool("json", false, "print the result as JSON")
	flags.DurationVar(&options.OutageTimeout, "timeout", time.Minute, "fail when no node answers for this long")
	flags.BoolVar(&options.SkipHistory, "skip-history", false, "omit the records before the snapshot, for a cluster whose archive has them")
	flags.BoolVar(&options.UpgradeLocation, "upgrade-location", false, "after upgrade finalize, continue a LOCATION of earlier backups; the previous release may then fail to restore it")
	flags.IntVar(&options.KeptSnapshotCount, "keep-snapshots", 0, "delete all but the newest `COUNT` snapshots; records are never deleted (default: keep all)")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.ScrubBytes, err = config.ParseSize(*scrubText); err != nil {
			return cmdline.NewUsageError("--scrub: %w", err)
		}
		switch options.BytesPerSecond, err = config.ParseSize(*rateText); {
		case err != nil:
			return cmdline.NewUsageError("--rate: %w", err)
		case options.BytesPerSecond < minBackupBytesPerSecond:
			return cmdline.NewUsageError("--rate is %d bytes, expected at least %d", options.BytesPerSecond, minBackupBytesPerSecond)
		case options.OutageTimeout <= 0:
			return cmdline.NewUsageError("--timeout is %v, expected a positive duration", options.OutageTimeout)
		case options.KeptSnapshotCount != 0 && options.KeptSnapshotCount < 2:
			return cmdline.NewUsageError("--keep-snapshots is %d, expected at least 2", options.KeptSnapshotCount)
		case *trustPath != "":
			if options.Genesis, err = cmdline.ReadTrustFile(*trustPath); err != nil {
				return err
			}
		}
		if options.Bucket, err = openLocation(arguments[0], *credentialsPath); err != nil {
			return err
		}
		if options.Client, err = connection.LoadClientOptions(); err != nil {
			return err
		}
		options.Report = func(message string) { fmt.Fprintln(command.ErrOrStderr(), message) }
		result, err := backup.Run(command.Context(), options)
		if err != nil {
			return err
		}
		if *outputJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		}
		printBackupResult(command.OutOrStdout(), result)
		return nil
	}
	return command
}

func printBackupResult(stdout io.Writer, result *backup.Result) {
	fmt.Fprintf(stdout, "Backed up ledger %s through %s, signed through version %d.\n", result.LedgerID, result.LastID, result.SignedVersion)
	fmt.Fprintf(stdout, "Received %s, with the records from version %d.\n", humanize.IBytes(uint64(result.ReceivedBytes)), result.FirstVersion)
	fmt.Fprintf(stdout, "Verified %s of earlier backups, and made %d repairs.\n", humanize.IBytes(uint64(result.VerifiedBytes)), result.RepairCount)
	if result.UnreadBytes > 0 || result.UnreadSnapshotCount > 0 {
		fmt.Fprintf(stdout, "%s of older chunks and %d older snapshots, which the newest state does not need, are left to other runs; see --scrub.\n",
			humanize.IBytes(uint64(result.UnreadBytes)), result.UnreadSnapshotCount)
	}
	if result.FirstRestorableVersion != 0 {
		fmt.Fprintf(stdout, "This restored ledger needs a snapshot for each restore, so the first restorable version is %d.\n", result.FirstRestorableVersion)
	}
	if result.SnapshotVersion != 0 {
		fmt.Fprintf(stdout, "The newest snapshot is at version %d; %d files were reused.\n", result.SnapshotVersion, result.ReusedFileCount)
	}
}
