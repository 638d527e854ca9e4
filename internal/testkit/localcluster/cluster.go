// Package localcluster runs a cluster of real `ledgerkv serve` processes on loopback
// and injects process, disk and link faults from outside the product.
//
// The cluster is driven only through the command line and the HTTP API, so
// Options.Binary may be any build.
package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

// MaxNodeCount bounds Options.NodeCount.
const MaxNodeCount = 15

// Options describes a local cluster.
type Options struct {
	// Binary is the path of the ledgerkv executable.
	Binary string
	// Directory is empty or absent. It receives the configuration, the data
	// and the logs, and the caller removes it.
	Directory string
	NodeCount int
	// ChunkSizeBytes and SnapshotInterval keep the binary's defaults if zero.
	ChunkSizeBytes   uint64
	SnapshotInterval uint64
	// UseProxies routes all peer traffic through one Link per directed pair.
	UseProxies bool
	// Sites, unless nil, routes the traffic between its sites through Links that share its paths.
	Sites *sitenet.Network
	// LabelsSites gives each initial node the label of its site, which release 0.2.0 refuses.
	LabelsSites bool
	// InterceptsSyncs makes each sync of a node wait for this process, which adds SyncDelay and that of a fault.
	InterceptsSyncs bool
	SyncDelay       time.Duration
	// UseTLS selects TLS and authentication on both ports, as plain init does.
	UseTLS bool
	// Archive, if it has a Location, turns on archiving. A directory is created.
	Archive config.ArchiveOptions
	// CreateCommand, if set, replaces init: restore or recover, with its source.
	CreateCommand []string
	// StandbyOf, unless nil, replaces init by `standby init`. UseTLS must be that of the followed cluster, which supplies the other settings of init. CreateCommand then holds flags.
	StandbyOf *Cluster
	// IsInitialized means that Directory holds the files of an earlier cluster with
	// these options. Its nodes start at new addresses. It needs UseProxies.
	IsInitialized bool
	// Environment holds NAME=VALUE entries added to each process's environment.
	Environment []string
	// ServeArguments are added to the command line of each initial node.
	ServeArguments []string
	// DescriptorLimit, unless 0, is the open-file limit of each node.
	DescriptorLimit int
	// CoreLists, unless nil, holds the cores of each initial node, in the syntax of taskset.
	CoreLists []string
	// MemoryBudget, unless empty, is the memory_budget of each initial node.
	MemoryBudget string
	// WALRetention, unless empty, is the wal_retention of each initial node.
	WALRetention string
	// TombstoneLimit, unless 0, is the tombstone_limit of each initial node.
	TombstoneLimit int
	// MemoryGroups, unless nil, holds the cgroup of each initial node.
	MemoryGroups []*MemoryGroup
	// DiskDirectories, unless nil, holds the parent of each initial node's data directory.
	DiskDirectories []string
}

// Cluster is a set of local nodes. Its methods are safe for concurrent use.
type Cluster struct {
	// Nodes is in ID order.
	Nodes []*Node
	// Network is nil unless Options.UseProxies or Options.Sites is set.
	Network *Network
	// TrustPath is the path of the cluster's trust.json.
	TrustPath string
	// AdminDirectory is the first admin's credentials directory, with Options.UseTLS.
	AdminDirectory string
	// Archive is nil unless Options.Archive has a Location.
	Archive *Archive

	options          Options
	highestID        ledger.NodeID
	ports            portAllocator
	runtimeDirectory string
}

// StartCluster initializes a cluster, starts every node and waits until all
// are ready or ctx ends. The caller must call Close.
func StartCluster(ctx context.Context, options Options) (*Cluster, error) {
	if options.NodeCount < 1 || options.NodeCount > MaxNodeCount {
		return nil, fmt.Errorf("start cluster: node count is %d, expected 1 to %d", options.NodeCount, MaxNodeCount)
	}
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 && !options.IsInitialized {
		return nil, fmt.Errorf("start cluster: directory %q is not empty", options.Directory)
	}
	cluster := &Cluster{options: options}
	if err := cluster.start(ctx, options); err != nil {
		return nil, errors.Join(fmt.Errorf("start cluster: %w", err), cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) start(ctx context.Context, options Options) (err error) {
	if c.runtimeDirectory, err = createRuntimeDirectory(); err != nil {
		return err
	}
	configDirectory := filepath.Join(options.Directory, "config")
	c.TrustPath = filepath.Join(configDirectory, "trust.json")
	for range options.NodeCount {
		node, err := c.CreateNode()
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, node)
	}
	if !options.IsInitialized {
		if err := c.writeConfiguration(ctx, configDirectory, options); err != nil {
			return err
		}
	}
	if err := c.setLimits(options); err != nil {
		return err
	}
	if err := c.openArchive(configDirectory, options.Archive); err != nil {
		return err
	}
	if options.UseTLS {
		c.AdminDirectory = filepath.Join(configDirectory, "admin")
		credentials, err := client.LoadCredentials(c.AdminDirectory)
		if err != nil {
			return err
		}
		for _, node := range c.Nodes {
			node.credentials = credentials
		}
	}
	if options.UseProxies || options.Sites != nil {
		c.Network = &Network{Sites: options.Sites}
		if err := c.Network.connectNodes(c.Nodes, &c.ports, options.UseProxies); err != nil {
			return err
		}
	}
	for _, node := range c.Nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx)
}

// createRuntimeDirectory prefers tmpfs, where a deployed node keeps its sync marker.
func createRuntimeDirectory() (string, error) {
	const pattern = "ledgerkv-runtime-"
	if directory, err := os.MkdirTemp("/dev/shm", pattern); err == nil {
		return directory, nil
	}
	return os.MkdirTemp("", pattern)
}

// CreateNode reserves the next ID, two addresses and the directories of a node. It does not join Nodes.
func (c *Cluster) CreateNode() (*Node, error) {
	c.highestID++
	id, configDirectory, options := c.highestID, c.GetConfigDirectory(), c.options
	peerAddress, peerErr := c.ports.reserveAddress()
	clientAddress, clientErr := c.ports.reserveAddress()
	name, scheme := fmt.Sprintf("node-%d", id), "http://"
	if options.UseTLS {
		scheme = "https://"
	}
	node := &Node{
		ID:               id,
		Endpoint:         scheme + clientAddress,
		DataDirectory:    filepath.Join(options.Directory, name),
		LogPath:          filepath.Join(options.Directory, name+".log"),
		peerAddress:      peerAddress,
		clientAddress:    clientAddress,
		runtimeDirectory: filepath.Join(c.runtimeDirectory, name),
		binary:           options.Binary,
		descriptorLimit:  options.DescriptorLimit,
		environment:      append(os.Environ(), options.Environment...),
	}
	if int(id) <= len(options.DiskDirectories) {
		node.DataDirectory = filepath.Join(options.DiskDirectories[id-1], name)
	}
	if int(id) <= len(options.CoreLists) {
		node.coreList = options.CoreLists[id-1]
	}
	node.arguments = []string{
		"serve", "--config", filepath.Join(configDirectory, name, "config.toml"),
		"--data-dir", node.DataDirectory, "--runtime-dir", node.runtimeDirectory,
	}
	node.arguments = append(node.arguments, options.ServeArguments...)
	if options.IsInitialized {
		node.arguments = append(node.arguments, "--peer-listen", peerAddress, "--client-listen", clientAddress)
	}
	if int(id) <= len(options.MemoryGroups) {
		node.memoryGroup = options.MemoryGroups[id-1]
	}
	if options.InterceptsSyncs {
		node.syncDelay = new(atomic.Int64)
		node.syncDelay.Store(int64(options.SyncDelay))
	}
	if len(c.Nodes) > 0 {
		node.credentials = c.Nodes[0].credentials
	}
	return node, errors.Join(peerErr, clientErr, os.MkdirAll(options.Directory, 0o750), os.Mkdir(node.runtimeDirectory, 0o700))
}

// writeConfiguration runs the binary's own init, so that the configuration
// format is the one that its servers read.
func (c *Cluster) writeConfiguration(ctx context.Context, configDirectory string, options Options) error {
	arguments := []string{"init", "--name", "local"}
	if options.CreateCommand != nil {
		arguments = slices.Clone(options.CreateCommand)
	}
	arguments = append(arguments, "--output-dir", configDirectory)
	if followed := options.StandbyOf; followed != nil {
		arguments = []string{"standby", "init", "--cluster-dir", followed.GetConfigDirectory(), "--output-dir", configDirectory, "--endpoints", strings.Join(followed.GetEndpoints(), ",")}
		arguments, options.ChunkSizeBytes, options.SnapshotInterval = append(arguments, options.CreateCommand...), 0, 0
		options.CreateCommand = nil
	} else if !options.UseTLS {
		arguments = append(arguments, "--insecure")
	}
	for _, node := range c.Nodes {
		member := fmt.Sprintf("%d,%s,%s", node.ID, node.peerAddress, node.clientAddress)
		if options.Sites != nil && options.LabelsSites {
			member += "," + options.Sites.Topology.GetSite(node.ID).String()
		}
		arguments = append(arguments, "--member", member)
	}
	if options.ChunkSizeBytes != 0 {
		arguments = append(arguments, "--chunk-size", strconv.FormatUint(options.ChunkSizeBytes, 10))
	}
	if options.SnapshotInterval != 0 {
		arguments = append(arguments, "--snapshot-interval", strconv.FormatUint(options.SnapshotInterval, 10))
	}
	archiveArguments, err := listArchiveArguments(options.Archive)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, options.Binary, append(arguments, archiveArguments...)...)
	command.Env = c.Nodes[0].environment
	if output, err := command.CombinedOutput(); err != nil {
		firstLine, _, _ := bytes.Cut(output, []byte("\n"))
		return fmt.Errorf("run %s %s: %w: %s", options.Binary, arguments[0], err, firstLine)
	}
	if options.CreateCommand == nil {
		return nil
	}
	for _, node := range c.Nodes {
		if err := os.Rename(filepath.Join(config.GetNodeDirectory(configDirectory, node.ID), datadir.DefaultName), node.DataDirectory); err != nil {
			return err
		}
	}
	return nil
}

// GetNode returns the node with id, which must be in Nodes.
func (c *Cluster) GetNode(id ledger.NodeID) *Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.ID == id })]
}

// GetEndpoints returns each node's client URL, in ID order.
func (c *Cluster) GetEndpoints() []string {
	endpoints := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		endpoints[index] = node.Endpoint
	}
	return endpoints
}

// CheckExits reports every process that exited without being told to, or that
// answered SIGTERM with a nonzero status, together with the end of its log.
func (c *Cluster) CheckExits() error {
	var failures []error
	for _, node := range c.Nodes {
		failures = append(failures, node.checkExits())
	}
	return errors.Join(failures...)
}

// Stop terminates all nodes at once and returns the result of CheckExits. The
// files remain, and the nodes can be started again.
func (c *Cluster) Stop(ctx context.Context) error {
	var group errgroup.Group
	for _, node := range c.Nodes {
		group.Go(func() error { return node.Terminate(ctx) })
	}
	err := group.Wait()
	if exitErr := c.CheckExits(); exitErr != nil {
		return exitErr
	}
	return err
}

// Close kills the nodes and releases the proxies, the ports and the runtime
// directory. It leaves Options.Directory in place.
func (c *Cluster) Close() error {
	var failures []error
	for _, node := range c.Nodes {
		failures = append(failures, node.Kill())
	}
	if c.Network != nil {
		c.Network.CloseLinks()
	}
	c.ports.releaseAll()
	return errors.Join(append(failures, os.RemoveAll(c.runtimeDirectory))...)
}

// StartSuccessor is StartCluster for a cluster whose node 1 has the addresses of
// predecessor, which is a stopped node of a cluster that outlives the new one.
func StartSuccessor(ctx context.Context, options Options, predecessor *Node) (*Cluster, error) {
	cluster := &Cluster{options: options, ports: portAllocator{inherited: []string{predecessor.peerAddress, predecessor.clientAddress}}}
	if err := cluster.start(ctx, options); err != nil {
		return nil, errors.Join(fmt.Errorf("start the successor of node %d: %w", predecessor.ID, err), cluster.Close())
	}
	return cluster, nil
}
