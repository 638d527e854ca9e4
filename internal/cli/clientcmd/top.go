package clientcmd

import (
	"cmp"
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

var usageMetrics = []client.UsageMetric{client.UsageRequests, client.UsageRefusals, client.UsageBytes}

func NewTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest principals and keys",
		Long: `Show the principals and keys with the most requests, refusals or bytes in the last
30 to 60 s, added up over all members. You see yourself, the principals that you
manage, and the keys on which you have audit or admin. The exit status is 3 if a
member did not answer. "principal update" sets a rate limit.`,
		Example: `  ledgerkv top
  ledgerkv top --by refusals --limit 3 --json`,
		Args: cobra.NoArgs,
	}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	metric := command.Flags().String("by", string(client.UsageRequests), "order the rows by one of "+cmdline.JoinChoices(usageMetrics))
	limit := command.Flags().Int("limit", 10, "rows of each table, at most 1000")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !slices.Contains(usageMetrics, client.UsageMetric(*metric)) {
			return cmdline.NewUsageError("--by is %.40q, expected one of %s", *metric, cmdline.JoinChoices(usageMetrics))
		}
		if *limit < 1 {
			return cmdline.NewUsageError("--limit is %d, expected a positive number", *limit)
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			usage, err := connection.GetUsage(command.Context(), client.UsageOptions{By: client.UsageMetric(*metric), Limit: *limit})
			if err == nil {
				err = printUsage(printer, usage)
			}
			if err == nil && len(usage.MissingNodeIDs) > 0 {
				return cmdline.DegradedError{Err: fmt.Errorf("the counts lack the nodes %v, which did not answer", usage.MissingNodeIDs)}
			}
			return err
		})
	}
	return command
}

func printUsage(printer *cmdline.ResultPrinter, usage client.Usage) error {
	if printer.JSON {
		printer.PrintJSON(usage)
		return nil
	}
	fmt.Fprintf(printer, "Totals of the last %.0f s\n", usage.WindowSeconds)
	table := tabwriter.NewWriter(printer, 0, 0, 2, ' ', 0)
	printRows := func(title string, rows []client.UsageRow) {
		fmt.Fprintf(table, "\n%s\tREQUESTS\tREFUSALS\tBYTES\n", title)
		for _, row := range rows {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", cmp.Or(cmdline.QuoteField(row.Name), `""`), row.Requests, row.Refusals, humanize.IBytes(uint64(row.Bytes)))
		}
	}
	printRows("PRINCIPAL", usage.Principals)
	printRows("KEY", usage.Keys)
	return table.Flush()
}
