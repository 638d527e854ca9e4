package cmdline

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// PrintAlignedRows escapes every field, because nodes and inventories supply them.
func (p *ResultPrinter) PrintAlignedRows(rows [][]string) {
	table := tabwriter.NewWriter(p, 0, 0, 2, ' ', 0)
	for _, fields := range rows {
		for index, field := range fields {
			fields[index] = cmp.Or(EscapeControlCharacters(field, ""), "-")
		}
		fmt.Fprintln(table, strings.Join(fields, "\t"))
	}
	p.Err = errors.Join(p.Err, table.Flush())
}

func FormatNodeID(id ledger.NodeID) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprint(id)
}

var UpgradeAdvice = map[cluster.UpgradeState]string{
	cluster.UpgradeInProgress:      " An upgrade is in progress: run every member with the new release.",
	cluster.UpgradeFinalizePending: " A finalize step is pending: run `ledgerkv upgrade finalize`.",
	cluster.UpgradeFinalizing:      " The upgrade is being finalized, which completes once every member is up with the new release.",
}

func (p *ResultPrinter) PrintUpgradeState(versions fleet.Versions) {
	if versions.ClusterVersion != 0 {
		fmt.Fprintf(p, "The cluster version is %d.%s\n", versions.ClusterVersion, UpgradeAdvice[versions.Upgrade])
	}
}

func CheckClusterHealth(report fleet.ClusterReport) error {
	if report.Health.IsFailure() {
		return errors.New(EscapeControlCharacters(strings.Join(report.Problems, "; "), ""))
	}
	return nil
}
