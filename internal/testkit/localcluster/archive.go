package localcluster

import (
	"context"
	"fmt"
	"os"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// Archive is the archive of a local cluster.
type Archive struct {
	*archive.Archive
	// Chunks reads the archived chunks as an auditor does.
	Chunks   *archiveaudit.Source
	Location objectstore.Location
}

// listArchiveArguments returns the flags of init for options, and creates the archive if it is a directory.
func listArchiveArguments(options config.ArchiveOptions) (arguments []string, err error) {
	for _, flag := range [][2]string{
		{"--archive", options.Location}, {"--local-retention", options.LocalRetention}, {"--archive-snapshot-every", options.SnapshotEvery},
	} {
		if flag[1] != "" {
			arguments = append(arguments, flag[:]...)
		}
	}
	if options.Location != "" && !objectstore.IsURL(options.Location) {
		err = os.MkdirAll(options.Location, 0o750)
	}
	return arguments, err
}

// openArchive sets c.Archive if the cluster has one.
func (c *Cluster) openArchive(configDirectory string, options config.ArchiveOptions) error {
	if options.Location == "" {
		return nil
	}
	configuration, err := config.Load(config.GetConfigPath(configDirectory, c.Nodes[0].ID))
	if err != nil {
		return err
	}
	bucket, err := configuration.OpenArchive()
	if err != nil {
		return err
	}
	c.Archive = &Archive{Archive: archive.New(bucket, configuration.Genesis.LedgerID), Location: configuration.Archive.Location}
	c.Archive.Chunks = archiveaudit.NewSource(context.Background(), c.Archive.Archive, c.Archive.Location.String())
	return nil
}

// GetLedger returns the whole ledger of node: its directory and, if it has pruned any, the archived chunks.
func (c *Cluster) GetLedger(node *Node) audit.Source {
	source := audit.Source{Directory: node.GetLedgerDirectory()}
	if c.Archive != nil {
		source.Archive = c.Archive.Chunks
	}
	return source
}

// Disconnect makes an archive directory disappear, as an unmounted one does, until reconnect is called.
func (a *Archive) Disconnect() (reconnect func() error, err error) {
	directory := a.Location.Directory
	if err := os.Rename(directory, directory+".disconnected"); err != nil {
		return nil, fmt.Errorf("disconnect the archive %s: %w", a.Location, err)
	}
	return func() error { return os.Rename(directory+".disconnected", directory) }, nil
}
