package auditcmd

import (
	"bufio"
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
)

func newAuditSnapshotsCommand() *cobra.Command {
	var versions audit.Range
	var outputJSON bool
	var flags *signedSourceFlags
	var selection *rangeFlags
	command := &cobra.Command{
		Use:     "snapshots [LEDGER_DIR]",
		Short:   "Print the version and state digest of each snapshot point",
		Example: "  ledgerkv audit snapshots data/ledger",
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.readSource(command, arguments, "snapshot points", func(source audit.Source) error {
				if err := selection.resolveTimes(command.Context(), source); err != nil {
					return err
				}
				output := bufio.NewWriter(command.OutOrStdout())
				err := source.ReadSnapshots(command.Context(), versions, func(snapshot audit.Snapshot) (err error) {
					if outputJSON {
						_, err = fmt.Fprintf(output, `{"version":%d,"transaction_id":"%s","state_digest":"%s"}`+"\n", snapshot.ID.Version, snapshot.ID, snapshot.StateDigest)
					} else {
						_, err = fmt.Fprintf(output, "%d %s\n", snapshot.ID.Version, snapshot.StateDigest)
					}
					return err
				})
				return cmp.Or(err, output.Flush())
			})
		},
	}
	flags = addSignedSourceFlags(command)
	selection = addRangeFlags(command, &versions)
	command.Flags().BoolVar(&outputJSON, "json", false, "print JSON Lines")
	return command
}
