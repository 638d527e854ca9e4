package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/fleet"
	"hubbard.example/ledgerkv/internal/base/child"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

const upgradePollInterval = time.Second

// supervisor runs the nodes of one host.
type supervisor struct {
	binary, upgradeBinary           string
	dataDirectory, runtimeDirectory string
	upgradeSpread                   time.Duration
	// upgradeStart ends when the upgrade is to begin.
	upgradeStart context.Context
	logger       *log.Logger
}

func newServeCommand() *cobra.Command {
	var s supervisor
	command := &cobra.Command{Use: "serve PLAN_DIRECTORY HOST DATA_DIRECTORY", Short: "Run the nodes of one host until SIGTERM", Args: cobra.ExactArgs(3)}
	flags := command.Flags()
	flags.StringVar(&s.binary, "binary", "ledgerkv", "executable of the nodes")
	flags.StringVar(&s.runtimeDirectory, "runtime-dir", "", "parent of the nodes' runtime directories (default: that of ledgerkv serve)")
	flags.StringVar(&s.upgradeBinary, "upgrade-binary", "", "executable to which SIGUSR1 upgrades the nodes, one at a time in each cluster")
	flags.DurationVar(&s.upgradeSpread, "upgrade-spread", 30*time.Second, "time over which the clusters begin their upgrades")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		nodes, err := readHostNodes(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		s.dataDirectory, s.logger = arguments[2], log.New(command.ErrOrStderr(), "", log.Ltime|log.Lmicroseconds)
		return s.runNodes(command.Context(), nodes)
	}
	return command
}

// runNodes keeps the other nodes running when one fails.
func (s *supervisor) runNodes(ctx context.Context, nodes []plannedNode) error {
	if err := os.MkdirAll(s.dataDirectory, 0o700); err != nil {
		return err
	}
	if s.upgradeStart = ctx; s.upgradeBinary != "" {
		var stop context.CancelFunc
		s.upgradeStart, stop = signal.NotifyContext(ctx, syscall.SIGUSR1)
		defer stop()
	}
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			if err := s.runNode(ctx, node); err != nil {
				failures[index] = fmt.Errorf("%s: %w", node.getName(), err)
				s.logger.Print(failures[index])
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

func (s *supervisor) runNode(ctx context.Context, node plannedNode) error {
	options, err := node.cluster.loadClientOptions()
	if err != nil {
		return err
	}
	options.DisableDiscovery = true
	connection, err := client.New(options)
	if err != nil {
		return err
	}
	defer connection.Close()
	firstContext, stopFirst := context.WithCancel(ctx)
	defer stopFirst()
	context.AfterFunc(s.upgradeStart, func() {
		s.waitForUpgradeTurn(firstContext, node, connection, options.Endpoints)
		stopFirst()
	})
	if err := s.runProcess(firstContext, node, s.binary); err != nil || ctx.Err() != nil {
		return err
	}
	s.logger.Printf("upgrading %s", node.getName())
	return s.runProcess(ctx, node, s.upgradeBinary)
}

// waitForUpgradeTurn returns once the previous node is upgraded and the cluster is healthy, or when ctx ends.
func (s *supervisor) waitForUpgradeTurn(ctx context.Context, node plannedNode, connection *client.Client, endpoints []string) {
	fraction := float64(crc32.ChecksumIEEE([]byte(node.cluster.Name))) / (1 << 32)
	timing.SleepContext(ctx, time.Duration(fraction*float64(s.upgradeSpread)))
	for timing.SleepContext(ctx, upgradePollInterval) {
		if node.id > 1 && !isUpgraded(ctx, connection, endpoints[node.id-2]) {
			continue
		}
		options := fleet.QueryOptions{Timeout: fleet.DefaultTimeout, MaxLag: ledger.Version(node.cluster.Load.Rate)}
		if fleet.QueryCluster(ctx, connection, endpoints, options).Health == fleet.HealthOK {
			return
		}
	}
}

func isUpgraded(ctx context.Context, connection *client.Client, endpoint string) bool {
	ctx, cancel := context.WithTimeout(ctx, fleet.DefaultTimeout)
	defer cancel()
	status, err := connection.GetNodeStatus(ctx, endpoint)
	return err == nil && status.MaxClusterVersion == ledger.MaxClusterVersion
}

// runProcess stops the process with SIGTERM when ctx ends. Any earlier exit is an error.
func (s *supervisor) runProcess(ctx context.Context, node plannedNode, binary string) error {
	dataDirectory := filepath.Join(s.dataDirectory, node.getName())
	command := exec.Command(binary, "serve", "--config", filepath.Join(node.cluster.directory, fmt.Sprint("node-", node.id), "config.toml"), "--data-dir", dataDirectory)
	if s.runtimeDirectory != "" {
		command.Args = append(command.Args, "--runtime-dir", filepath.Join(s.runtimeDirectory, node.getName()))
	}
	exited, logPath := make(chan struct{}), dataDirectory+".log"
	logOffset, err := child.StartWithLog(command, logPath, func() { close(exited) })
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Signal(syscall.SIGTERM) })()
	if <-exited; ctx.Err() == nil || !command.ProcessState.Success() {
		return fmt.Errorf("%s ended with %s: %s", binary, command.ProcessState, child.ReadLogTail(logPath, logOffset))
	}
	return nil
}
