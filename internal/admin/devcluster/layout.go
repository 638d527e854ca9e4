package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// DefaultNodeCount and DefaultBasePort apply to a new cluster.
	DefaultNodeCount = 5
	DefaultBasePort  = 7400
	// MaxNodeCount bounds Options.NodeCount.
	MaxNodeCount = 15
	// MaxBasePort bounds Options.BasePort.
	MaxBasePort = 65535 - peerPortOffset - MaxNodeCount

	peerPortOffset = 100
	clusterName    = "dev"
)

// ErrConflictingOptions means that Options contradict the cluster in the directory.
var ErrConflictingOptions = errors.New("options contradict the existing cluster")

func newMember(id ledger.NodeID, basePort int) config.Member {
	return config.Member{
		ID:            id,
		PeerAddress:   fmt.Sprintf("127.0.0.1:%d", basePort+peerPortOffset+int(id)),
		ClientAddress: fmt.Sprintf("127.0.0.1:%d", basePort+int(id)),
	}
}

// prepareDirectory returns the members of the cluster in options.Directory,
// creating it if there is none. All of their ports were free just now.
func prepareDirectory(options Options) (members []config.Member, resumed bool, err error) {
	_, err = config.LoadGenesis(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		members, err = createCluster(options)
		return members, false, err
	}
	if err != nil {
		return nil, false, err
	}
	if members, err = loadMembers(options); err != nil {
		return nil, false, err
	}
	if err := checkPortsFree(members); err != nil {
		return nil, false, fmt.Errorf("%w; is the cluster in %s already running?", err, options.Directory)
	}
	return members, true, nil
}

// createCluster checks the ports first, so that a failure does not leave a
// directory that is tied to them.
func createCluster(options Options) ([]config.Member, error) {
	members := make([]config.Member, cmp.Or(options.NodeCount, DefaultNodeCount))
	for index := range members {
		members[index] = newMember(ledger.NodeID(index+1), cmp.Or(options.BasePort, DefaultBasePort))
		if index < len(options.Sites) {
			members[index].Site = options.Sites[index]
		}
	}
	if err := checkPortsFree(members); err != nil {
		return nil, fmt.Errorf("%w; stop the program that uses the port, or choose another --base-port", err)
	}
	return members, provision.WriteCluster(options.Directory, provision.ClusterOptions{Name: clusterName, Members: members, Insecure: true})
}

// loadMembers returns each node's own addresses, which are those it listens on.
func loadMembers(options Options) ([]config.Member, error) {
	const remedy = "omit the flag to resume it, or choose another --data-dir"
	nodes, err := provision.LoadNodes(options.Directory)
	if err != nil {
		return nil, err
	}
	known := slices.Clone(nodes)
	nodes = slices.DeleteFunc(nodes, func(node *config.Config) bool {
		return node.IsRemoved || slices.ContainsFunc(known, func(other *config.Config) bool { return other.KnownMembership.IsRetired(node.NodeID) })
	})
	if options.NodeCount != 0 && options.NodeCount != len(nodes) {
		return nil, fmt.Errorf("%w: --nodes is %d, but the cluster in %s has %d; %s",
			ErrConflictingOptions, options.NodeCount, options.Directory, len(nodes), remedy)
	}
	members := make([]config.Member, len(nodes))
	for index, nodeConfig := range nodes {
		id, path := nodeConfig.NodeID, config.GetConfigPath(options.Directory, nodeConfig.NodeID)
		member, _ := nodeConfig.GetMember(nodeConfig.NodeID)
		if options.BasePort != 0 && member != newMember(id, options.BasePort) {
			return nil, fmt.Errorf("%w: --base-port is %d, but node %d in %s serves clients on %s and peers on %s; %s",
				ErrConflictingOptions, options.BasePort, id, options.Directory, member.ClientAddress, member.PeerAddress, remedy)
		}
		if len(options.Sites) != 0 && (index >= len(options.Sites) || options.Sites[index] != nodeConfig.Placement.Site) {
			return nil, fmt.Errorf("%w: --sites is %q, but node %d in %s has site %q; %s", ErrConflictingOptions, options.Sites, id, options.Directory, nodeConfig.Placement.Site, remedy)
		}
		for _, address := range []string{member.ClientAddress, member.PeerAddress} {
			if host, _, _ := net.SplitHostPort(address); host != "localhost" && !net.ParseIP(host).IsLoopback() {
				return nil, fmt.Errorf("%s: address %s is not on loopback; start this cluster with ledgerkv serve", path, address)
			}
		}
		members[index] = member
	}
	return members, nil
}

// checkPortsFree also keeps another server's answer from being taken as readiness.
func checkPortsFree(members []config.Member) error {
	for _, member := range members {
		for _, address := range []string{member.ClientAddress, member.PeerAddress} {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("node %d: %w", member.ID, err)
			}
			listener.Close()
		}
	}
	return nil
}
