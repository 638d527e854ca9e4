package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/testkit/fleetbench"
)

func newCreateCommand() *cobra.Command {
	options := fleetbench.GetDefaultOptions()
	command := &cobra.Command{Use: "create PLAN_DIRECTORY", Short: "Assign the nodes to hosts, and write their configurations and an inventory", Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	hosts := flags.StringSlice("hosts", nil, "names or addresses of the servers")
	mixesHosts := flags.Bool("mix", false, "spread the clusters over all combinations of hosts, and not over fixed groups of five")
	binary := flags.String("binary", "ledgerkv", "executable that runs init")
	firstPort := flags.Int("first-port", 9000, "each cluster takes the next two ports")
	flags.IntVar(&options.ClusterCount, "clusters", 300, "number of clusters")
	flags.IntVar(&options.Rate, "rate", 188_775, "handoffs per second of all clusters; by default the busiest gets 30,000")
	flags.IntVar(&options.TerminalCount, "terminals", 25_131, "terminals of all clusters; by default the busiest gets 4,000")
	flags.Float64Var(&options.Skew, "skew", options.Skew, "cluster k gets a share in proportion to 1/k^skew")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := options.Validate(); err != nil {
			return err
		}
		clusters, err := planClusters(options, *hosts, *mixesHosts)
		if err != nil {
			return err
		}
		return createClusters(command.Context(), clusters, arguments[0], *binary, *firstPort)
	}
	return command
}

func createClusters(ctx context.Context, clusters []plannedCluster, directory, binary string, firstPort int) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	inventory := []byte("name,credentials\n")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU())
	for index, cluster := range clusters {
		inventory = fmt.Appendf(inventory, "%s,%[1]s/admin\n", cluster.Name)
		arguments := []string{"init", "--name", cluster.Name, "--output-dir", filepath.Join(directory, cluster.Name)}
		peerPort, clientPort := strconv.Itoa(firstPort+2*index), strconv.Itoa(firstPort+2*index+1)
		for nodeIndex, host := range cluster.Hosts {
			arguments = append(arguments, "--member", fmt.Sprintf("%d,%s,%s", nodeIndex+1, net.JoinHostPort(host, peerPort), net.JoinHostPort(host, clientPort)))
		}
		group.Go(func() error {
			if output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput(); err != nil {
				return fmt.Errorf("initialize cluster %s: %w: %s", cluster.Name, err, output)
			}
			return nil
		})
	}
	var plan bytes.Buffer
	if err := errors.Join(group.Wait(), writeJSONLines(&plan, clusters)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(directory, "inventory.csv"), inventory, 0o600), os.WriteFile(filepath.Join(directory, planFileName), plan.Bytes(), 0o600))
}
