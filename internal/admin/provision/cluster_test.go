package provision

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
)

func newClusterOptions() ClusterOptions {
	return ClusterOptions{Name: "rotterdam", Insecure: true, Members: []config.Member{
		{ID: 1, PeerAddress: "127.0.0.1:7501", ClientAddress: "127.0.0.1:7401"},
		{ID: 2, PeerAddress: "[::1]:7502", ClientAddress: "db2.example:7402"},
	}}
}

func TestWriteClusterNeverOverwrites(t *testing.T) {
	directory := t.TempDir()
	results := make([]error, 8)
	var writers sync.WaitGroup
	for index := range results {
		writers.Go(func() {
			options := newClusterOptions()
			options.Name = fmt.Sprint("writer-", index)
			results[index] = WriteCluster(directory, options)
		})
	}
	writers.Wait()
	require.ErrorIs(t, WriteCluster(directory, newClusterOptions()), fs.ErrExist)

	nodeConfig, err := config.Load(config.GetConfigPath(directory, 2))
	require.NoError(t, err)
	for index, err := range results {
		if nodeConfig.Genesis.Name == fmt.Sprint("writer-", index) {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, fs.ErrExist)
		}
	}
	require.NoError(t, os.Remove(config.GetTrustPath(directory)))
	require.ErrorContains(t, WriteCluster(directory, newClusterOptions()), "node-1")
}

func TestWriteClusterValidatesBeforeWriting(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	for expected, modify := range map[string]func(*ClusterOptions){
		"without a port":    func(options *ClusterOptions) { options.Certificates.ExtraHosts = []string{"db:443"} },
		"name is":           func(options *ClusterOptions) { options.Name = "two\nlines" },
		"member count is 0": func(options *ClusterOptions) { options.Members = nil },
		"appears twice":     func(options *ClusterOptions) { options.Members[1].ID = 1 },
		"IDs start at 1":    func(options *ClusterOptions) { options.Members[1].ID = 0 },
		"chunk size is 1 ":  func(options *ClusterOptions) { options.ChunkSizeBytes = 1 },
		"which is also":     func(options *ClusterOptions) { options.Members[0].PeerAddress = "DB2.example:07402" },
	} {
		options := newClusterOptions()
		modify(&options)
		require.ErrorContains(t, WriteCluster(directory, options), expected)
		require.NoDirExists(t, directory)
	}
}
