package provision

import (
	"context"
	"errors"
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

// The file DIR/node-ID.removed records a removal. It lies outside the node's directory, from which a
// node may run that the cluster needs until the removal is settled.
const (
	removalRecordSuffix = ".removed"
	removalRecordText   = "This node is no longer a member, so renew-certificate refuses it.\n"
)

// RecordMembers brings clusterDirectory up to date with list: the records of removals, and the endpoints
// of the first credential. It writes nothing, and takes no lock, if they are current.
func RecordMembers(ctx context.Context, clusterDirectory string, list client.MemberList) error {
	if files, err := planMemberFiles(clusterDirectory, list); err != nil || len(files) == 0 {
		return err
	}
	unlock, err := LockClusterDirectory(ctx, clusterDirectory)
	if err != nil {
		return err
	}
	defer unlock()
	files, err := planMemberFiles(clusterDirectory, list)
	for path, content := range files {
		err = errors.Join(err, durable.ReplaceFile(vfs.Default, path, []byte(content)))
	}
	return err
}

// planMemberFiles returns the new content of each file that is outdated. Endpoints that the operator added stay.
func planMemberFiles(clusterDirectory string, list client.MemberList) (map[string]string, error) {
	ids, err := listNodeIDs(clusterDirectory)
	if err != nil {
		return nil, err
	}
	files := map[string]string{}
	var removedAddresses []string
	for _, id := range ids {
		if id > list.HighestID || slices.ContainsFunc(list.Members, func(member ledger.Node) bool { return member.ID == id }) {
			continue
		}
		if !hasRemovalRecord(clusterDirectory, id) {
			files[config.GetNodeDirectory(clusterDirectory, id)+removalRecordSuffix] = removalRecordText
		}
		if former, err := config.LoadWithoutSigner(config.GetConfigPath(clusterDirectory, id)); err == nil {
			own, _ := former.GetMember(id)
			removedAddresses = append(removedAddresses, own.ClientAddress)
		}
	}
	path := filepath.Join(GetAdminDirectory(clusterDirectory), client.EndpointsFileName)
	content, err := config.ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return files, nil
	} else if err != nil {
		return nil, err
	}
	previous := strings.Fields(string(content))
	endpoints := slices.DeleteFunc(slices.Clone(previous), func(endpoint string) bool {
		address := strings.TrimPrefix(endpoint, "https://")
		return slices.Contains(removedAddresses, address) && !slices.ContainsFunc(list.Members, func(member ledger.Node) bool { return member.ClientAddress == address })
	})
	// A file that names no current or former member names a proxy, behind which the members may be unreachable.
	namesMember := len(endpoints) < len(previous) || slices.ContainsFunc(list.Members, func(member ledger.Node) bool { return slices.Contains(endpoints, "https://"+member.ClientAddress) })
	for _, member := range list.Members {
		if endpoint := "https://" + member.ClientAddress; namesMember && !slices.Contains(endpoints, endpoint) {
			endpoints = append(endpoints, endpoint)
		}
	}
	if !slices.Equal(endpoints, previous) {
		files[path] = strings.Join(endpoints, "\n") + "\n"
	}
	return files, nil
}

func hasRemovalRecord(clusterDirectory string, id ledger.NodeID) bool {
	_, err := os.Stat(config.GetNodeDirectory(clusterDirectory, id) + removalRecordSuffix)
	return err == nil
}

// IsNodeRemoved reports whether a file in clusterDirectory shows that node id was removed.
func IsNodeRemoved(clusterDirectory string, id ledger.NodeID) bool {
	ids, _ := listNodeIDs(clusterDirectory) // A directory that cannot be listed shows nothing.
	return hasRemovalRecord(clusterDirectory, id) || slices.ContainsFunc(ids, func(otherID ledger.NodeID) bool {
		other, err := config.LoadWithoutSigner(config.GetConfigPath(clusterDirectory, otherID))
		return err == nil && (otherID == id && other.IsRemoved || other.KnownMembership.IsRetired(id))
	})
}
