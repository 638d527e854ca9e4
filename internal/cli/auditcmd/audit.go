package auditcmd

import (
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func NewAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit COMMAND",
		Short: "Verify, compare, export and replay ledger directories offline",
		Args:  cobra.NoArgs,
		RunE:  cmdline.RefuseMissingSubcommand,
	}
	command.AddCommand(newAuditVerifyCommand(), newAuditCompareCommand(), newAuditGetCommand(), newAuditExportCommand(), newAuditExtractCommand(),
		newAuditSnapshotsCommand(), newAuditMembersCommand(), newAuditReplayCommand())
	return command
}
