// Package devcluster runs a cluster on loopback for `ledgerkv dev`, with one
// `ledgerkv serve` child process per node.
package devcluster

import (
	"context"
	"errors"
	"log"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/ledger"
)

// startTimeout bounds the wait for every node to become ready.
const startTimeout = time.Minute

// Options configures Run.
type Options struct {
	// Executable is the path of the ledgerkv binary.
	Executable string
	// Directory holds each node's configuration, data and log. A cluster that
	// it already holds is resumed.
	Directory string
	// NodeCount and BasePort are 0 to accept those of the existing cluster or,
	// for a new cluster, the defaults.
	NodeCount int
	BasePort  int
	// Sites, unless empty, holds the site label of each node.
	Sites []string
	// HasStandby adds a standby of as many nodes. One that Directory already holds is resumed regardless.
	HasStandby bool
	// OnReady is called once, when every node has become ready.
	OnReady func(nodes []NodeStatus, resumed bool)
	// Logger receives each exit and restart of a node.
	Logger *log.Logger
}

// NodeStatus describes a running node.
type NodeStatus struct {
	ID        ledger.NodeID
	Endpoint  string
	ProcessID int
	LogPath   string
	IsStandby bool
}

// Run starts the nodes and keeps them running until ctx ends, which is not an
// error. No node outlives Run or this process.
func Run(ctx context.Context, options Options) (err error) {
	members, resumed, err := prepareDirectory(options)
	if err != nil {
		return err
	}
	nodes := make([]*node, len(members))
	for index, member := range members {
		nodes[index] = newNode(options, member)
	}
	defer func() { err = errors.Join(err, stopNodes(nodes)) }()

	err = startNodes(ctx, nodes, !isStandbyPromoted(options))
	if err == nil {
		var standbyNodes []*node
		if standbyNodes, err = prepareStandby(ctx, options, members); err == nil {
			nodes = slices.Concat(nodes, standbyNodes)
			err = startNodes(ctx, standbyNodes, true)
		}
	}
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	statuses := make([]NodeStatus, len(nodes))
	for index, node := range nodes {
		statuses[index] = NodeStatus{ID: node.id, Endpoint: node.endpoint, ProcessID: node.command.Process.Pid, LogPath: node.logPath, IsStandby: node.isStandby}
	}
	options.OnReady(statuses, resumed)

	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error { return node.restartOnExit(ctx, options.Logger) })
	}
	return group.Wait()
}

func startNodes(ctx context.Context, nodes []*node, waitsUntilReady bool) error {
	for _, node := range nodes {
		if err := node.startProcess(); err != nil {
			return err
		}
	}
	if !waitsUntilReady {
		return nil
	}
	return waitUntilAllReady(ctx, nodes)
}

func waitUntilAllReady(ctx context.Context, nodes []*node) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error { return node.waitUntilReady(ctx) })
	}
	return group.Wait()
}

func stopNodes(nodes []*node) error {
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { failures[index] = node.stopProcess() })
	}
	group.Wait()
	return errors.Join(failures...)
}
