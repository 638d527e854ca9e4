package provision

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
)

// listNodeDirectories returns the directories of those members that have one in clusterDirectory.
func listNodeDirectories(clusterDirectory string, members []config.Member) (directories []string) {
	for _, member := range members {
		if _, err := os.Stat(config.GetConfigPath(clusterDirectory, member.ID)); err == nil {
			directories = append(directories, config.GetNodeDirectory(clusterDirectory, member.ID))
		}
	}
	return directories
}

// inheritTLSSettings makes a new node trust the CAs that all of sources trust, and returns options with
// their client CAs and shared host names where it has none. A replaced CA stays in the cluster directory's
// own ca.crt, so the members' directories come first.
func inheritTLSSettings(nodeDirectory string, sources []string, options CertificateOptions) (CertificateOptions, error) {
	authorities, err := pki.ReadCommonAuthorities(sources, pki.AuthorityFileName)
	if err == nil && authorities != nil {
		err = createFile(filepath.Join(nodeDirectory, pki.AuthorityFileName), authorities, 0o644)
	}
	if err == nil && options.ClientAuthorities == nil {
		options.ClientAuthorities, err = pki.ReadCommonAuthorities(sources, pki.ClientAuthorityFileName)
	}
	if options.ExtraHosts == nil {
		options.ExtraHosts = listSharedHosts(sources)
	}
	return options, err
}

// listSharedHosts returns the names, such as a load balancer's, that the certificate
// in each of directories has besides the host of its own client address.
func listSharedHosts(directories []string) (shared []string) {
	for index, directory := range directories {
		hosts := readCertificateHosts(filepath.Join(directory, pki.NodeCertificateFileName))
		if node, err := config.LoadWithoutSigner(filepath.Join(directory, config.FileName)); err == nil {
			own, _ := node.GetMember(node.NodeID)
			ownHost, _, _ := net.SplitHostPort(own.ClientAddress)
			hosts = slices.DeleteFunc(hosts, func(host string) bool { return host == strings.TrimSuffix(ownHost, ".") })
		}
		shared = slices.DeleteFunc(hosts, func(host string) bool { return index > 0 && !slices.Contains(shared, host) })
	}
	return shared
}

// copyArchiveCredentials copies the credentials file of node's archive from the first of sources
// that has it, if it lies inside the node's directory.
func copyArchiveCredentials(node *config.Config, sources []string) error {
	if node.Archive == nil || !filepath.IsLocal(node.Archive.CredentialsFile) {
		return nil
	}
	path := filepath.Join(node.Directory, node.Archive.CredentialsFile)
	for _, source := range sources {
		content, err := config.ReadTextFile(filepath.Join(source, node.Archive.CredentialsFile))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		directory := filepath.Dir(path)
		return errors.Join(durable.CreateDirectoryIfMissing(vfs.Default, directory, 0o700), createFile(path, content, 0o600), durable.SyncDirectory(vfs.Default, directory))
	}
	return nil
}

// FindClientAuthorities returns the client CAs of the cluster directory or node directory that holds trustPath, or nil. A removed node has no effect.
func FindClientAuthorities(trustPath string) ([]byte, error) {
	directory := filepath.Dir(trustPath)
	// A directory that cannot be listed, such as that of a pipe, has no nodes.
	ids, _ := listNodeIDs(directory)
	var sources []string
	for _, id := range ids {
		if !IsNodeRemoved(directory, id) {
			sources = append(sources, config.GetNodeDirectory(directory, id))
		}
	}
	return readClientAuthorities(directory, sources)
}

// readClientAuthorities returns the client CAs that all of sources trust, or those of directory if there is no source.
func readClientAuthorities(directory string, sources []string) ([]byte, error) {
	if sources == nil {
		sources = []string{directory}
	}
	return pki.ReadCommonAuthorities(sources, pki.ClientAuthorityFileName)
}
