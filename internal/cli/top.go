package cli

import (
	"cmp"
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
)

var usageMetrics = []client.UsageMetric{client.UsageRequests, client.UsageRefusals, client.UsageBytes}

func newTopCommand() *cobra.Command {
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
	flags := addClientFlags(command, defaultRequestTimeout)
	metric := command.Flags().String("by", string(client.UsageRequests), "order the rows by one of "+joinChoices(usageMetrics))
	limit := command.Flags().Int("limit", 10, "rows of each table, at most 1000")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !slices.Contains(usageMetrics, client.UsageMetric(*metric)) {
			return newUsageError("--by is %.40q, expected one of %s", *metric, joinChoices(usageMetrics))
		}
		if *limit < 1 {
			return newUsageError("--limit is %d, expected a positive number", *limit)
		}
		return flags.runWithClient(command, func(connection *client.Client, printer *resultPrinter) error {
			usage, err := connection.GetUsage(command.Context(), client.UsageOptions{By: client.UsageMetric(*metric), Limit: *limit})
			if err == nil {
				err = printer.printUsage(usage)
			}
			if err == nil && len(usage.MissingNodeIDs) > 0 {
				return degradedError{fmt.Errorf("the counts lack the nodes %v, which did not answer", usage.MissingNodeIDs)}
			}
			return err
		})
	}
	return command
}

func (p *resultPrinter) printUsage(usage client.Usage) error {
	if p.json {
		p.printJSON(usage)
		return nil
	}
	fmt.Fprintf(p, "Totals of the last %.0f s\n", usage.WindowSeconds)
	table := tabwriter.NewWriter(p, 0, 0, 2, ' ', 0)
	printRows := func(title string, rows []client.UsageRow) {
		fmt.Fprintf(table, "\n%s\tREQUESTS\tREFUSALS\tBYTES\n", title)
		for _, row := range rows {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", cmp.Or(quoteField(row.Name), `""`), row.Requests, row.Refusals, humanize.IBytes(uint64(row.Bytes)))
		}
	}
	printRows("PRINCIPAL", usage.Principals)
	printRows("KEY", usage.Keys)
	return table.Flush()
}
