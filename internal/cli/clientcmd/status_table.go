package clientcmd

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/ledger"
)

func printClusterReport(printer *cmdline.ResultPrinter, report fleet.ClusterReport) {
	rows := [][]string{{"NODE", "ENDPOINT", "ROLE", "TERM", "COMMITTED", "LAG", "LEDGER", "BUILD", "STATE"}}
	for _, node := range report.Nodes {
		rows = append(rows, formatNodeRow(node, report.GetReferenceID()))
	}
	printer.PrintAlignedRows(rows)
	if report.RespondingCount == 0 && slices.ContainsFunc(report.Nodes, func(node fleet.NodeReport) bool { return node.RefusesCredential }) {
		fmt.Fprintln(printer, "\nThe state of the cluster is unknown, because no node accepts the credential. Check --credentials.")
		return
	}

	leader, ledgers := "No leader", ""
	if report.LeaderID != 0 {
		leader = fmt.Sprintf("Node %d leads", report.LeaderID)
	}
	switch report.Ledger {
	case fleet.LedgerDiffers:
		ledgers = "THE LEDGERS DIFFER"
	case fleet.LedgerAgrees:
		ledgers = fmt.Sprintf("The ledgers of %d nodes agree", report.ComparedCount)
	case fleet.LedgerUnchecked:
		ledgers = "No two ledgers could be compared"
	}
	fmt.Fprintf(printer, "\n%s. %d of %d nodes respond. %s.\n", leader, report.RespondingCount, len(report.Nodes), ledgers)
	printSites(printer, report)
	printLastBackup(printer, report.Nodes)
	printer.PrintUpgradeState(report.Versions)
}

// printSites prints nothing for a current cluster in one site without labels.
func printSites(printer *cmdline.ResultPrinter, report fleet.ClusterReport) {
	var labels, relays []string
	var replication client.ReplicationStatus
	for _, node := range report.Nodes {
		if node.Status != nil && node.Status.Site != "" {
			labels = append(labels, fmt.Sprintf("%d in %s", node.NodeID, cmdline.EscapeControlCharacters(node.Status.Site, "")))
		}
		if node.Status != nil && node.Status.Replication != nil && node.NodeID == report.LeaderID {
			replication = *node.Status.Replication
		}
	}
	for _, follower := range replication.Followers {
		if follower.RelayID != 0 {
			relays = append(relays, fmt.Sprintf("%d to %d", follower.RelayID, follower.ID))
		}
	}
	if len(labels) > 0 {
		fmt.Fprintf(printer, "Sites: node %s.\n", strings.Join(labels, ", "))
	}
	if len(relays) > 0 {
		fmt.Fprintf(printer, "Entries are relayed from node %s.\n", strings.Join(relays, ", from "))
	}
	if replication.FailoverStallSeconds >= 1 {
		fmt.Fprintf(printer, "If one more voter fails, commits wait about %.0f s for a lagging one.\n", replication.FailoverStallSeconds)
	}
}

func printLastBackup(printer *cmdline.ResultPrinter, nodes []fleet.NodeReport) {
	var last client.BackupStatus
	for _, node := range nodes {
		if node.Status != nil && node.Status.Backup != nil && node.Status.Backup.CompletedAt.After(last.CompletedAt) {
			last = *node.Status.Backup
		}
	}
	if last.Version != 0 {
		fmt.Fprintf(printer, "The last backup completed at %s (%s), through version %d.\n", last.CompletedAt.Format(time.RFC3339), humanize.Time(last.CompletedAt), last.Version)
	}
}

func formatNodeRow(node fleet.NodeReport, referenceID ledger.NodeID) []string {
	status := node.Status
	if status == nil {
		role := "unreachable"
		if node.RefusesCredential {
			role = "unknown"
		}
		return []string{cmdline.FormatNodeID(node.NodeID), node.Endpoint, role, "", "", "", "", "", node.Error}
	}
	var agreement string
	switch {
	case node.Comparison != nil && node.Comparison.IsEqual:
		agreement = "agrees"
	case node.Comparison != nil:
		agreement = "DIFFERS"
	case node.NodeID == referenceID:
		agreement = "reference"
	}
	if status.Diverged {
		agreement = "DIFFERS"
	}
	state := "ready"
	if !status.Ready {
		state = "not ready: " + status.Detail
	}
	var disconnected []string
	for _, member := range status.Members {
		if !member.Connected && member.ID != status.NodeID {
			disconnected = append(disconnected, fmt.Sprint(member.ID))
		}
	}
	if len(disconnected) > 0 {
		state += "; no link to " + strings.Join(disconnected, ",")
	}
	for _, alarm := range status.Alarms {
		state += "; alarm: " + alarm
	}
	if archive := status.Archive; archive != nil && len(archive.Alarms) > 0 {
		state += "; archive alarm: " + archive.Alarms[0]
	} else if archive != nil && archive.Failure != "" {
		state += "; archive failure: " + archive.Failure
	}
	if archive := status.Archive; archive != nil && archive.Behind {
		state += fmt.Sprintf("; archive is %.0f s behind", archive.LagSeconds)
	}
	return []string{
		cmdline.FormatNodeID(node.NodeID), node.Endpoint, status.Role, fmt.Sprint(status.Term), status.Committed.String(),
		fmt.Sprint(node.Lag), agreement, node.GetBuild().Release, state,
	}
}
