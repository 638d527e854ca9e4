package clientcmd

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

func NewRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retention",
		Short: "Set, list and remove the policies that remove old keys",
		Long: `Set, list and remove the policies that remove the keys under a prefix after some time.
Each change is a ledger record, and needs the right admin on every key.`,
		Args: cobra.NoArgs,
		RunE: cmdline.RefuseMissingSubcommand,
	}
	command.AddCommand(newRetentionSetCommand(), newRetentionListCommand(), newRetentionRemoveCommand())
	return command
}

// parseRetention also accepts whole days, such as 30d.
func parseRetention(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if digits, isDays := strings.CutSuffix(text, "d"); isDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(digits, 10, 16)
		duration = time.Duration(dayCount) * cmdline.Day
	}
	if err != nil || duration < time.Second || duration%time.Second != 0 || duration/time.Second > ledger.MaxRetentionSeconds {
		return 0, cmdline.NewUsageError("DURATION is %.40q, expected whole seconds from 1s to 36525d, such as 90s, 6h or 30d", text)
	}
	return duration, nil
}

func formatRetention(duration time.Duration) string {
	if duration%cmdline.Day == 0 {
		return fmt.Sprintf("%dd", duration/cmdline.Day)
	}
	return strings.Replace(strings.Replace(duration.String(), "m0s", "m", 1), "h0m", "h", 1)
}

func newRetentionSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set PREFIX DURATION [--confirm PREFIX]",
		Short: "Remove each key under a prefix some time after its last put",
		Long: `Remove each key that begins with PREFIX, DURATION of ledger time after its last put.
That includes the keys that exist now. Their history stays. DURATION is such as 90s, 6h or 30d.

A new or shorter policy needs --confirm. Without it the command changes nothing, and describes the keys.`,
		Example: "  ledgerkv retention set event/ 6h --confirm event/",
		Args:    cobra.ExactArgs(2),
	}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	confirm := command.Flags().String("confirm", "", "the `PREFIX` again, to confirm the removal of its keys")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		duration, err := parseRetention(arguments[1])
		if err != nil {
			return err
		} else if err := (&ledger.RetentionPolicy{Prefix: arguments[0], Seconds: 1}).Validate(); err != nil {
			return cmdline.UsageError{Err: err}
		} else if err := checkConfirmation(command, *confirm, arguments[0]); err != nil {
			return err
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			current, err := connection.GetRetention(command.Context())
			if err != nil {
				return err
			}
			id, err := connection.PutRetention(command.Context(), client.RetentionChange{Prefix: arguments[0], Duration: duration, Confirm: *confirm, TransactionID: current.TransactionID})
			if errors.Is(err, client.ErrConfirmationRequired) {
				keys, _, err := describeKeys(command.Context(), connection, client.ScanOptions{Prefix: arguments[0]})
				if err != nil {
					keys = fmt.Sprintf("the keys that exist cannot be listed (%v)", err)
				}
				return fmt.Errorf("nothing was changed. This policy removes every key that begins with %q, present or future, %s after its last put; %s. To confirm, repeat the command with --confirm %s",
					arguments[0], formatRetention(duration), keys, quoteArgument(arguments[0]))
			}
			return printer.PrintCommit(client.Result{TransactionID: id}, err)
		})
	}
	return command
}

func newRetentionRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove PREFIX", Short: "Keep the remaining keys of a prefix for ever", Example: "  ledgerkv retention remove event/", Args: cobra.ExactArgs(1),
	}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			current, err := connection.GetRetention(command.Context())
			if err != nil {
				return err
			}
			for _, policy := range current.Policies {
				if policy.Prefix == arguments[0] {
					id, err := connection.PutRetention(command.Context(), client.RetentionChange{Prefix: policy.Prefix, TransactionID: current.TransactionID})
					return printer.PrintCommit(client.Result{TransactionID: id}, err)
				}
			}
			return fmt.Errorf("prefix %.80q has no retention policy", arguments[0])
		})
	}
	return command
}

func newRetentionListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "Print the prefix, the duration and the progress of each policy", Args: cobra.NoArgs,
		Long: `Print the prefix and the duration of each policy, and the version through which its puts have expired.
The word "backlog" follows while keys from before the policy may remain.`,
	}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			current, err := connection.GetRetention(command.Context())
			for _, policy := range current.Policies {
				line := fmt.Sprintf("%s\t%s\t%d", cmdline.QuoteField(policy.Prefix), formatRetention(policy.GetDuration()), policy.ExpiredThrough)
				switch {
				case printer.JSON:
					printer.PrintJSON(policy)
				case policy.HasBacklog:
					fmt.Fprintln(printer, line+"\tbacklog")
				default:
					fmt.Fprintln(printer, line)
				}
			}
			return err
		})
	}
	return command
}

// checkConfirmation refuses a --confirm that names another prefix.
func checkConfirmation(command *cobra.Command, confirm, prefix string) error {
	if command.Flags().Changed("confirm") && confirm != prefix {
		return cmdline.NewUsageError("--confirm is %.80q, expected the prefix %.80q", confirm, prefix)
	}
	return nil
}

// quoteArgument quotes text for a POSIX shell.
func quoteArgument(text string) string {
	return "'" + strings.ReplaceAll(cmdline.EscapeControlCharacters(text, ""), "'", `'\''`) + "'"
}

// describeKeys names the first and the last key of a range, and counts them unless that would take long.
func describeKeys(ctx context.Context, connection *client.Client, keys client.ScanOptions) (description string, readAt client.TransactionID, _ error) {
	const maxCountTime = 2 * time.Second
	first, err := connection.Scan(ctx, client.ScanOptions{Prefix: keys.Prefix, StartAfter: keys.StartAfter, AsOf: keys.AsOf, KeysOnly: true, Limit: 1})
	if err != nil || len(first.Items) == 0 && !first.HasMore {
		return "no such key exists now", first.ReadAt, err
	}
	keyCount, firstKey, lastKey := 0, "", ""
	keys.AsOf, keys.KeysOnly, keys.Limit = first.ReadAt, true, scanPageItemCount
	deadline := time.Now().Add(maxCountTime)
	for item, err := range connection.ScanAll(ctx, keys) {
		if err != nil {
			return "", first.ReadAt, err
		} else if keyCount > 0 && time.Now().After(deadline) {
			return fmt.Sprintf("more than %d keys exist now, from %.200q to beyond %.200q", keyCount, firstKey, lastKey), first.ReadAt, nil
		}
		if keyCount, lastKey = keyCount+1, item.Key; keyCount == 1 {
			firstKey = item.Key
		}
	}
	if keyCount == 1 {
		return fmt.Sprintf("1 key exists now, %.200q", firstKey), first.ReadAt, nil
	}
	return fmt.Sprintf("%d keys exist now, from %.200q to %.200q", keyCount, firstKey, lastKey), first.ReadAt, nil
}
