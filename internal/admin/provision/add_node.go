package provision

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

// WriteNode creates the directory of a node that joins the cluster in
// clusterDirectory, and returns its configuration. members are the current
// ones, and replacedID is 0 or one of them.
//
// If the directory exists for the same addresses, it is kept: the cluster may
// yet accept the key that an earlier request named.
func WriteNode(clusterDirectory string, member config.Member, members []config.Member, replacedID ledger.NodeID, certificates CertificateOptions) (_ *config.Config, isNew bool, err error) {
	genesis, err := config.LoadGenesis(clusterDirectory)
	if err != nil {
		return nil, false, err
	}
	// The new node learns of the replaced one, whose addresses it may have, from the others.
	peers := slices.DeleteFunc(slices.Clone(members), func(peer config.Member) bool { return peer.ID == replacedID && len(members) > 1 })
	sources := listNodeDirectories(clusterDirectory, peers)
	if sources == nil {
		sources = []string{clusterDirectory}
	}
	options := ClusterOptions{Name: genesis.Name, Members: append(slices.Clone(peers), member), Insecure: IsInsecureCluster(clusterDirectory)}
	if err := config.ValidateMembers(options.Members...); err != nil {
		return nil, false, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	if options.archiveSection, err = config.CopyArchiveSection(clusterDirectory, peers); err != nil {
		return nil, false, err
	}
	nodeDirectory := config.GetNodeDirectory(clusterDirectory, member.ID)
	if err := os.Mkdir(nodeDirectory, 0o755); errors.Is(err, fs.ErrExist) {
		existing, err := loadUnusedNode(clusterDirectory, member)
		return existing, false, err
	} else if err != nil {
		return nil, false, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(nodeDirectory))
		}
	}()

	_, signingKey, err := genesis.GenerateMember(member.ID, rand.Reader)
	if err != nil {
		return nil, false, err
	}
	trust, err := config.ReadTextFile(config.GetTrustPath(clusterDirectory))
	if err == nil {
		err = writeNodeFiles(clusterDirectory, member.ID, options, signingKey, trust)
	}
	if err == nil && !options.Insecure {
		certificates, err = inheritTLSSettings(nodeDirectory, sources, certificates)
	}
	if err == nil && !options.Insecure {
		err = WriteNodeCertificate(clusterDirectory, nodeDirectory, genesis.LedgerID, member, certificates)
	}
	if err == nil {
		err = durable.SyncDirectory(vfs.Default, clusterDirectory)
	}
	if err != nil {
		return nil, false, err
	}
	created, err := config.Load(config.GetConfigPath(clusterDirectory, member.ID))
	if err != nil {
		return nil, false, err
	}
	return created, true, copyArchiveCredentials(created, sources)
}

// IsInsecureCluster reports whether init created the cluster without TLS.
func IsInsecureCluster(clusterDirectory string) bool {
	_, err := os.Stat(filepath.Join(clusterDirectory, config.FirstAdminFileName))
	return errors.Is(err, fs.ErrNotExist)
}

func loadUnusedNode(clusterDirectory string, member config.Member) (*config.Config, error) {
	existing, err := config.Load(config.GetConfigPath(clusterDirectory, member.ID))
	if err == nil {
		if own, _ := existing.GetMember(existing.NodeID); own != member {
			err = fmt.Errorf("it has the addresses %s and %s", own.PeerAddress, own.ClientAddress)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s exists, but node %d is no member, so it may be deleted: %w", config.GetNodeDirectory(clusterDirectory, member.ID), member.ID, err)
	}
	return existing, nil
}

func listNodeIDs(clusterDirectory string) ([]ledger.NodeID, error) {
	entries, err := os.ReadDir(clusterDirectory)
	if err != nil {
		return nil, err
	}
	var ids []ledger.NodeID
	for _, entry := range entries {
		if idText, isNode := strings.CutPrefix(entry.Name(), "node-"); isNode && entry.IsDir() {
			if id, err := ledger.ParseNodeID(idText); err == nil {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return ids, nil
}

// LoadNodes returns the configuration of each node directory in clusterDirectory, in ascending order of ID and without signers.
func LoadNodes(clusterDirectory string) (nodes []*config.Config, err error) {
	ids, err := listNodeIDs(clusterDirectory)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		node, err := config.LoadWithoutSigner(config.GetConfigPath(clusterDirectory, id))
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// UpdateAdminEndpoints edits the endpoints of the first credential, if the
// cluster directory has one. Lines that the operator added stay.
func UpdateAdminEndpoints(clusterDirectory string, addedAddresses, removedAddresses []string) error {
	path := filepath.Join(GetAdminDirectory(clusterDirectory), client.EndpointsFileName)
	content, err := config.ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	endpoints := slices.DeleteFunc(strings.Fields(string(content)), func(endpoint string) bool {
		return slices.Contains(removedAddresses, strings.TrimPrefix(endpoint, "https://"))
	})
	for _, address := range addedAddresses {
		if !slices.Contains(endpoints, "https://"+address) {
			endpoints = append(endpoints, "https://"+address)
		}
	}
	return durable.ReplaceFile(vfs.Default, path, []byte(strings.Join(endpoints, "\n")+"\n"))
}
