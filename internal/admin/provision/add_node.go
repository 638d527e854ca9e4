package provision

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

// WriteNode creates the directory of a node that joins the cluster in
// clusterDirectory, and returns its configuration. members are the current
// ones, and replacedID is 0 or one of them.
//
// The directory appears whole or not at all. If it exists for the same addresses, it is kept: the cluster may
// yet accept the key that an earlier request named.
func WriteNode(clusterDirectory string, member config.Member, members []config.Member, replacedID ledger.NodeID, certificates CertificateOptions) (_ *config.Config, isNew bool, err error) {
	genesis, err := config.LoadGenesis(clusterDirectory)
	if err != nil {
		return nil, false, err
	}
	peers := slices.DeleteFunc(slices.Clone(members), func(peer config.Member) bool { return peer.ID == replacedID && len(members) > 1 })
	sources := listNodeDirectories(clusterDirectory, peers)
	if sources == nil {
		sources = []string{clusterDirectory}
	}
	options := ClusterOptions{Name: genesis.Name, Members: listConfiguredMembers(member, members, replacedID), Insecure: IsInsecureCluster(clusterDirectory)}
	if err := config.ValidateMembers(options.Members...); err != nil {
		return nil, false, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	if options.archiveSection, err = config.CopyArchiveSection(clusterDirectory, peers); err != nil {
		return nil, false, err
	}
	nodeDirectory := config.GetNodeDirectory(clusterDirectory, member.ID)
	if _, err := os.Lstat(nodeDirectory); err == nil {
		existing, err := loadUnusedNode(clusterDirectory, member)
		return existing, false, err
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	staging, err := os.MkdirTemp(clusterDirectory, nodeStagingPrefix)
	if err != nil {
		return nil, false, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(staging)) }()
	stagedDirectory := config.GetNodeDirectory(staging, member.ID)
	if err := os.Mkdir(stagedDirectory, 0o755); err != nil {
		return nil, false, err
	}

	_, signingKey, err := genesis.GenerateMember(member.ID, rand.Reader)
	if err != nil {
		return nil, false, err
	}
	trust, err := config.ReadTextFile(config.GetTrustPath(clusterDirectory))
	if err == nil {
		err = writeNodeFiles(staging, member.ID, options, signingKey, trust)
	}
	if err == nil && !options.Insecure {
		certificates, err = inheritTLSSettings(stagedDirectory, sources, certificates)
	}
	if err == nil && !options.Insecure {
		err = WriteNodeCertificate(clusterDirectory, stagedDirectory, genesis.LedgerID, member, certificates)
	}
	if err != nil {
		return nil, false, err
	}
	staged, err := config.Load(config.GetConfigPath(staging, member.ID))
	if err == nil {
		err = copyArchiveCredentials(staged, sources)
	}
	if err == nil {
		err = os.Rename(stagedDirectory, nodeDirectory)
	}
	if err == nil {
		err = durable.SyncDirectory(vfs.Default, clusterDirectory)
	}
	if err != nil {
		return nil, false, err
	}
	created, err := config.Load(config.GetConfigPath(clusterDirectory, member.ID))
	return created, true, err
}

// listConfiguredMembers returns the tables of added's config.toml. It omits a member whose address belongs to
// a replacement, which has a higher ID. Any other stays, since the membership records may hold a former address.
func listConfiguredMembers(added config.Member, members []config.Member, replacedID ledger.NodeID) []config.Member {
	sharesAddress := func(a, b config.Member) bool {
		node := ledger.Node{PeerAddress: a.PeerAddress, ClientAddress: a.ClientAddress}
		return membership.HasAddress(node, b.PeerAddress) || membership.HasAddress(node, b.ClientAddress)
	}
	return append(slices.DeleteFunc(slices.Clone(members), func(member config.Member) bool {
		return member.ID == replacedID && len(members) > 1 && sharesAddress(member, added) ||
			slices.ContainsFunc(members, func(other config.Member) bool { return other.ID > member.ID && sharesAddress(member, other) })
	}), added)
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
	// An interrupted run of an earlier release left a part of the files.
	if err == nil && !existing.Insecure {
		_, _, err = existing.LoadSecurity(slog.New(slog.DiscardHandler))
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
