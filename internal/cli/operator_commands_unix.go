//go:build unix

package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/cli/operatorcmd"
	"hubbard.example/ledgerkv/internal/cli/testcmd"
	"hubbard.example/ledgerkv/internal/testkit/bench"
)

// addOperatorCommands adds the commands that run, change or measure a cluster. Their packages import the server, which does not build for Windows.
func addOperatorCommands(root *cobra.Command) {
	root.AddCommand(
		operatorcmd.NewDevCommand(), operatorcmd.NewInitCommand(), operatorcmd.NewServeCommand(), operatorcmd.NewRejoinCommand(),
		operatorcmd.NewForceRejoinCommand(), operatorcmd.NewMemberCommand(), operatorcmd.NewUpgradeCommand(), operatorcmd.NewPrincipalCommand(),
		operatorcmd.NewRenewCertificateCommand(), operatorcmd.NewBackupCommand(), operatorcmd.NewRestoreCommand(), operatorcmd.NewRecoverCommand(),
		operatorcmd.NewStandbyCommand(),
	)
	root.AddCommand(testcmd.NewBenchCommand(), testcmd.NewSoakCommand(), testcmd.NewChaosCommand())
	fleet := operatorcmd.NewFleetCommand()
	fleet.AddCommand(testcmd.NewFleetBenchCommand())
	root.AddCommand(fleet)
}

func isNonZero(value string) bool {
	return value != "" && value != "0" && value != "false" && value != "[]"
}

var flagConditions = []flagCondition{
	{"read-terminals", "read-rate", "with --read-rate", isNonZero},
	{"holds", "hold-rule", "with --hold-rule", isNonZero},
	{"neighbour-turns", "neighbour", "with a --neighbour", isNonZero},
	{"neighbour-idle", "neighbour", "with a --neighbour", isNonZero},
	{"pipeline", "workload", "with --workload handoff-stream", func(value string) bool { return value == string(bench.WorkloadHandoffStream) }},
	{"event-keys", "workload", "with a handoff --workload", func(value string) bool { return strings.HasPrefix(value, string(bench.WorkloadHandoff)) }},
	{"fault-interval", "fault", "with a --fault", func(value string) bool { return value != string(bench.FaultNone) }},
	{"fault-interval", "fault-share", "with a --fault-share above 0", isNonZero},
}
