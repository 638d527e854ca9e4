// Package testconfig supplies the configuration for the unit tests of the server's packages.
package testconfig

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

// New returns the configuration of node 2 of three. Its addresses cannot be dialled.
func New(t *testing.T) *config.Config {
	genesis, _, err := ledger.NewGenesis("test", 1<<20, 100, []ledger.NodeID{1, 2, 3}, 1, rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	nodeConfig := &config.Config{Directory: t.TempDir(), NodeID: 2, Genesis: genesis}
	for _, id := range genesis.GetMemberIDs() {
		nodeConfig.Members = append(nodeConfig.Members, config.Member{ID: id, PeerAddress: fmt.Sprint("configured-", id)})
	}
	return nodeConfig
}
