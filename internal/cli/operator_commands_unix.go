//go:build unix

package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/testkit/bench"
)

// addOperatorCommands adds the commands that run, change or measure a cluster. Their files have the build tag unix.
func addOperatorCommands(root *cobra.Command) {
	root.AddCommand(newDevCommand(), newInitCommand(), newServeCommand(), newRejoinCommand(), newForceRejoinCommand())
	root.AddCommand(newMemberCommand(), newUpgradeCommand(), newPrincipalCommand(), newRenewCertificateCommand())
	root.AddCommand(newBackupCommand(), newRestoreCommand(), newRecoverCommand(), newStandbyCommand(), newFleetCommand())
	root.AddCommand(newBenchCommand(), newSoakCommand(), newChaosCommand())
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
