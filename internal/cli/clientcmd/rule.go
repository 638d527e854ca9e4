package clientcmd

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func NewRuleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rule",
		Short: "Add, list and remove the rules that the cluster enforces",
		Long: `Add, list and remove the rules that the cluster enforces on every write.

Each change is a ledger record, and needs the right admin on every key.`,
		Args: cobra.NoArgs,
		RunE: cmdline.RefuseMissingSubcommand,
	}
	command.AddCommand(newRuleAddCommand(), newRuleListCommand(), newRuleRemoveCommand())
	return command
}

func newRuleAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME --write PATTERN --requires-absent PATTERN",
		Short: "Refuse the writes of some keys while a key exists under a prefix",
		Long: `Refuse each put, addition and delete of a key that matches --write while a key
exists under --requires-absent. {id} stands for the rest of the written key, up
to its next slash. The rule applies to every principal, admins too.`,
		Example: "  ledgerkv rule add customs-hold --write 'container/{id}' --requires-absent 'hold/{id}/'",
		Args:    cobra.ExactArgs(1),
	}
	var added client.Rule
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.Flags().StringVar(&added.Write, "write", "", "the keys that the rule protects: a `PATTERN` that ends in {id}")
	command.Flags().StringVar(&added.RequiresAbsent, "requires-absent", "", "the prefix under which no key may exist: a `PATTERN` with {id}/")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		added.Name = arguments[0]
		if err := added.Validate(); err != nil {
			return cmdline.UsageError{Err: err}
		}
		return changeRules(command, flags, func(rules []client.Rule) ([]client.Rule, error) {
			switch index := findRule(rules, added.Name); {
			case index < 0:
				return append(rules, added), nil
			case rules[index] != added:
				return nil, fmt.Errorf("rule %q exists with other patterns; add the new rule under another name, and then remove that one", added.Name)
			}
			return rules, nil
		})
	}
	return command
}

func newRuleRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME", Short: "Remove a rule", Example: "  ledgerkv rule remove customs-hold", Args: cobra.ExactArgs(1)}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return changeRules(command, flags, func(rules []client.Rule) ([]client.Rule, error) {
			index := findRule(rules, arguments[0])
			if index < 0 {
				return nil, fmt.Errorf("no rule has the name %.80q", arguments[0])
			}
			return slices.Delete(rules, index, index+1), nil
		})
	}
	return command
}

func findRule(rules []client.Rule, name string) int {
	return slices.IndexFunc(rules, func(rule client.Rule) bool { return rule.Name == name })
}

// changeRules prints the ID of the transaction that wrote the result of change.
func changeRules(command *cobra.Command, flags *cmdline.ClientFlags, change func([]client.Rule) ([]client.Rule, error)) error {
	return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
		current, err := connection.GetRules(command.Context())
		if err != nil {
			return err
		}
		changed, err := change(slices.Clone(current.Rules))
		if err != nil {
			return err
		}
		id := current.TransactionID
		if !slices.Equal(changed, current.Rules) {
			id, err = connection.PutRules(command.Context(), client.RuleSet{Rules: changed, TransactionID: id})
		}
		return printer.PrintCommit(client.Result{TransactionID: id}, err)
	})
}

func newRuleListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print the name and the two patterns of each rule", Args: cobra.NoArgs}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			current, err := connection.GetRules(command.Context())
			for _, rule := range current.Rules {
				if printer.JSON {
					printer.PrintJSON(rule)
				} else {
					fmt.Fprintf(printer, "%s\t%s\t%s\n", cmdline.QuoteField(rule.Name), cmdline.QuoteField(rule.Write), cmdline.QuoteField(rule.RequiresAbsent))
				}
			}
			return err
		})
	}
	return command
}
