package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

const defaultStatusTimeout = 2 * time.Second

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [TRANSACTION_ID]",
		Short: "Show the state of every node, or of one transaction",
		Long: `Query every member in parallel and show its role, its lag in versions, and why it
is not ready. The exit status is 1 if no leader is ready or the nodes disagree
on the ledger. With an ID, show that transaction's status: committed, invalid,
pending or unknown. The exit status is then 1 unless it is committed.`,
		Example: `  ledgerkv status
  ledgerkv status --endpoints http://10.0.0.1:7400 --json
  ledgerkv status 3.1052`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addClientFlags(command, defaultStatusTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithClient(command, func(connection *client.Client, printer *resultPrinter) error {
			if len(arguments) == 1 {
				return showTransactionStatus(command.Context(), connection, arguments[0], printer)
			}
			report := newClusterReport(queryMembers(command.Context(), connection, *flags.endpoints, flags.timeout))
			if printer.json {
				printer.printJSON(report)
			} else {
				printer.printClusterReport(report)
			}
			if len(report.Problems) > 0 {
				return errors.New(strings.Join(report.Problems, "; "))
			}
			return nil
		})
	}
	return command
}

func showTransactionStatus(ctx context.Context, connection *client.Client, text string, printer *resultPrinter) error {
	id, err := ledger.ParseTransactionID(text)
	if err != nil {
		return usageError{err}
	}
	status, err := connection.GetTransactionStatus(ctx, id)
	if err != nil {
		return err
	}
	printer.printTransactionStatus(id, status)
	if status != client.StatusCommitted {
		return fmt.Errorf("transaction %s has status %q", id, status)
	}
	return nil
}

// nodeReport is the response of one endpoint, or the reason why there is none.
type nodeReport struct {
	// NodeID is 0 for an unreachable endpoint that is no member's client address.
	NodeID   ledger.NodeID      `json:"node_id"`
	Endpoint string             `json:"endpoint"`
	Status   *client.NodeStatus `json:"status,omitempty"`
	Error    string             `json:"error,omitempty"`
}

// queryMembers queries the endpoints, and then the members that these name but
// do not include. The result is in order of node ID.
func queryMembers(ctx context.Context, connection *client.Client, endpoints []string, timeout time.Duration) []nodeReport {
	var nodes []nodeReport
	for _, endpoint := range endpoints {
		nodes = append(nodes, nodeReport{Endpoint: strings.TrimSuffix(strings.TrimSpace(endpoint), "/")})
	}
	queryNodes(ctx, connection, nodes, timeout)
	for _, source := range slices.Clone(nodes) {
		if source.Status == nil {
			continue
		}
		for _, member := range source.Status.Members {
			if slices.ContainsFunc(nodes, func(node nodeReport) bool { return node.NodeID == member.ID }) {
				continue
			}
			scheme, _, _ := strings.Cut(source.Endpoint, "://")
			endpoint := scheme + "://" + member.ClientAddress
			index := slices.IndexFunc(nodes, func(node nodeReport) bool { return node.NodeID == 0 && node.Endpoint == endpoint })
			if index >= 0 {
				nodes[index].NodeID = member.ID
			} else {
				nodes = append(nodes, nodeReport{NodeID: member.ID, Endpoint: endpoint})
			}
		}
	}
	queryNodes(ctx, connection, nodes[len(endpoints):], timeout)
	slices.SortStableFunc(nodes, func(a, b nodeReport) int {
		return cmp.Compare(cmp.Or(a.NodeID, math.MaxUint64), cmp.Or(b.NodeID, math.MaxUint64))
	})
	return nodes
}

func queryNodes(ctx context.Context, connection *client.Client, nodes []nodeReport, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group sync.WaitGroup
	for index := range nodes {
		node := &nodes[index]
		group.Go(func() {
			status, err := connection.GetNodeStatus(ctx, node.Endpoint)
			if networkErr, found := errors.AsType[*net.OpError](err); found {
				node.Error = networkErr.Err.Error()
			} else if err != nil {
				node.Error = err.Error()
			} else {
				node.NodeID, node.Status = status.NodeID, &status
			}
		})
	}
	group.Wait()
}

// clusterReport is the output of the status command.
type clusterReport struct {
	// LeaderID is the ready leader of the highest term, or 0.
	LeaderID ledger.NodeID `json:"leader_id"`
	// ComparedCheckpointCount counts the nodes whose checkpoint version another
	// node also reports. Only those roots can be compared.
	ComparedCheckpointCount int          `json:"compared_checkpoint_count"`
	CheckpointRootsDiffer   bool         `json:"checkpoint_roots_differ"`
	Problems                []string     `json:"problems"`
	Nodes                   []nodeReport `json:"nodes"`

	respondingCount int
	highestVersion  ledger.Version
}

func newClusterReport(nodes []nodeReport) clusterReport {
	report := clusterReport{Nodes: nodes, Problems: []string{}}
	var statuses []*client.NodeStatus
	var leaderTerm ledger.Term
	for _, node := range nodes {
		if status := node.Status; status != nil {
			statuses = append(statuses, status)
			report.highestVersion = max(report.highestVersion, status.Committed.Version)
			if status.Role == "leader" && status.Ready && status.Term > leaderTerm {
				report.LeaderID, leaderTerm = status.NodeID, status.Term
			}
		}
	}
	report.respondingCount = len(statuses)
	switch {
	case len(statuses) == 0:
		report.Problems = append(report.Problems, `no node responds; check --endpoints, or start a local cluster with "ledgerkv dev"`)
	case report.LeaderID == 0:
		report.Problems = append(report.Problems, "no responding node is a ready leader")
	}
	report.compareLedgers(statuses)
	return report
}

// compareLedgers reports each node that disagrees with an earlier one.
func (r *clusterReport) compareLedgers(statuses []*client.NodeStatus) {
	var reference *client.NodeStatus
	byVersion := map[ledger.Version][]*client.NodeStatus{}
	for _, status := range statuses {
		if status.LedgerID == "" {
			continue
		}
		if reference = cmp.Or(reference, status); status.LedgerID != reference.LedgerID {
			r.Problems = append(r.Problems, fmt.Sprintf("node %d has ledger_id %.64q, but node %d has %.64q",
				status.NodeID, status.LedgerID, reference.NodeID, reference.LedgerID))
			continue
		}
		if status.CheckpointVersion == 0 {
			continue
		}
		byVersion[status.CheckpointVersion] = append(byVersion[status.CheckpointVersion], status)
		if first := byVersion[status.CheckpointVersion][0]; first.CheckpointRoot != status.CheckpointRoot {
			r.CheckpointRootsDiffer = true
			r.Problems = append(r.Problems, fmt.Sprintf("the checkpoint roots of nodes %d and %d differ at version %d",
				first.NodeID, status.NodeID, status.CheckpointVersion))
		}
	}
	for _, group := range byVersion {
		if len(group) > 1 {
			r.ComparedCheckpointCount += len(group)
		}
	}
}

func (p *resultPrinter) printClusterReport(report clusterReport) {
	table := tabwriter.NewWriter(p, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tENDPOINT\tROLE\tTERM\tCOMMITTED\tLAG\tCHECKPOINT\tSTATE")
	for _, node := range report.Nodes {
		fields := formatNodeRow(node, report.highestVersion)
		for index, field := range fields {
			fields[index] = cmp.Or(escapeControlCharacters(field, ""), "-")
		}
		fmt.Fprintln(table, strings.Join(fields, "\t"))
	}
	p.err = errors.Join(p.err, table.Flush())

	leader, roots := "No leader", "No two nodes report the same checkpoint version"
	if report.LeaderID != 0 {
		leader = fmt.Sprintf("Node %d leads", report.LeaderID)
	}
	if report.CheckpointRootsDiffer {
		roots = "CHECKPOINT ROOTS DIFFER"
	} else if report.ComparedCheckpointCount > 0 {
		roots = fmt.Sprintf("Checkpoint roots agree (%d nodes compared)", report.ComparedCheckpointCount)
	}
	fmt.Fprintf(p, "\n%s. %d of %d nodes respond. %s.\n", leader, report.respondingCount, len(report.Nodes), roots)
}

func formatNodeRow(node nodeReport, highestVersion ledger.Version) []string {
	var nodeID, checkpoint string
	if node.NodeID != 0 {
		nodeID = fmt.Sprint(node.NodeID)
	}
	status := node.Status
	if status == nil {
		return []string{nodeID, node.Endpoint, "unreachable", "", "", "", "", node.Error}
	}
	if status.CheckpointVersion != 0 {
		checkpoint = fmt.Sprintf("%d:%.8s", status.CheckpointVersion, status.CheckpointRoot)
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
	return []string{
		nodeID, node.Endpoint, status.Role, fmt.Sprint(status.Term), status.Committed.String(),
		fmt.Sprint(highestVersion - status.Committed.Version), checkpoint, state,
	}
}
