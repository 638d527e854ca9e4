package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"hubbard.example/ledgerkv/internal/admin/promotion"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/server/config"
)

// standbyPortOffset separates each port of a standby node from that of the cluster's node with the same ID.
const standbyPortOffset = 50

// GetStandbyDirectory returns the directory of the standby of the cluster in directory.
func GetStandbyDirectory(directory string) string {
	return filepath.Join(directory, "standby")
}

// isStandbyPromoted reports whether the cluster's nodes will never be ready again.
func isStandbyPromoted(options Options) bool {
	_, err := config.LoadGenesis(GetStandbyDirectory(options.Directory))
	return err == nil
}

// prepareStandby returns the nodes of the existing standby, or of a new one if options.HasStandby is set. The cluster must be running.
func prepareStandby(ctx context.Context, options Options, clusterMembers []config.Member) (nodes []*node, err error) {
	clusterDirectory := options.Directory
	options.Directory, options.NodeCount, options.BasePort, options.Sites = GetStandbyDirectory(clusterDirectory), 0, 0, nil
	var members []config.Member
	if _, err = os.Stat(options.Directory); err == nil {
		if members, err = loadMembers(options); err == nil {
			err = checkPortsFree(members)
		}
	} else if errors.Is(err, fs.ErrNotExist) && !options.HasStandby {
		return nil, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		members, err = createStandby(ctx, clusterDirectory, clusterMembers)
	}
	if err != nil {
		return nil, fmt.Errorf("the standby in %s: %w", options.Directory, err)
	}
	for _, member := range members {
		created := newNode(options, member)
		created.isStandby = true
		nodes = append(nodes, created)
	}
	return nodes, nil
}

func createStandby(ctx context.Context, clusterDirectory string, clusterMembers []config.Member) ([]config.Member, error) {
	options := promotion.CreateOptions{KeyPath: filepath.Join(clusterDirectory, provision.SuccessionKeyFileName)}
	options.ClusterDirectory, options.OutputDirectory, options.OmitsArchive = clusterDirectory, GetStandbyDirectory(clusterDirectory), true
	for _, member := range clusterMembers {
		address, err := netip.ParseAddrPort(member.ClientAddress)
		if err != nil {
			return nil, err
		}
		options.Members = append(options.Members, newMember(member.ID, int(address.Port())-int(member.ID)+standbyPortOffset))
		options.Client.Endpoints = append(options.Client.Endpoints, "http://"+member.ClientAddress)
	}
	if err := checkPortsFree(options.Members); err != nil {
		return nil, err
	}
	_, err := promotion.Create(ctx, options)
	return options.Members, err
}
