package cli

import "github.com/spf13/cobra"

// Only the operator's commands have such flags.
var flagConditions []flagCondition

// addOperatorCommands adds none.
func addOperatorCommands(root *cobra.Command) {
	root.Long = root.Short + ".\n\nThis build has the client, receipt and audit commands. Those that run, change or\nmeasure a cluster need Linux or macOS."
}
