package auditcmd

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

func newAuditMembersCommand() *cobra.Command {
	var versions audit.Range
	var outputJSON bool
	var flags *signedSourceFlags
	var selection *rangeFlags
	command := &cobra.Command{
		Use:     "members [LEDGER_DIR]",
		Short:   "Print who changed the members, when, and to what",
		Example: "  ledgerkv audit members data/ledger",
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.readSource(command, arguments, "membership changes", func(source audit.Source) error {
				if err := selection.resolveTimes(command.Context(), source); err != nil {
					return err
				}
				printer := cmdline.NewResultPrinter(command.OutOrStdout(), outputJSON)
				return printer.FinishOutput(source.ReadMemberships(command.Context(), versions, func(record audit.MembershipRecord) error {
					printMembershipRecord(printer, record)
					return nil
				}))
			})
		},
	}
	flags = addSignedSourceFlags(command)
	flags.addIgnoreSnapshotsFlag(command)
	selection = addRangeFlags(command, &versions)
	command.Flags().BoolVar(&outputJSON, "json", false, "print JSON Lines, with the keys and addresses")
	return command
}

func printMembershipRecord(printer *cmdline.ResultPrinter, record audit.MembershipRecord) {
	recordedAt := time.UnixMicro(int64(record.Time)).UTC().Format(time.RFC3339Nano)
	if printer.JSON {
		printer.PrintJSON(struct {
			ID   ledger.TransactionID `json:"transaction_id"`
			Time string               `json:"time"`
			*ledger.Membership
		}{record.ID, recordedAt, record.Membership})
		return
	}
	var learnerIDs []ledger.NodeID
	for _, node := range record.Nodes {
		if node.IsLearner {
			learnerIDs = append(learnerIDs, node.ID)
		}
	}
	fmt.Fprintf(printer, "%s %s principal=%q voters=%v learners=%v\n", record.ID, recordedAt, record.Principal, record.GetVoterIDs(), learnerIDs)
}
