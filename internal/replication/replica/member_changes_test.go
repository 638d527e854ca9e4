package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestConfiguredAddressesReplaceRecordedOnes(t *testing.T) {
	r := &Replica{options: Options{GetAddresses: func(id ledger.NodeID) (string, string) {
		if id == 1 {
			return "moved:1", "moved:2"
		}
		return "", ""
	}}}
	unlisted := ledger.Node{Member: ledger.Member{ID: 2}, PeerAddress: "db2:1", ClientAddress: "db2:2"}
	recorded := &ledger.Membership{Nodes: []ledger.Node{{Member: ledger.Member{ID: 1}, PeerAddress: "db1:1", ClientAddress: "db1:2"}, unlisted}}
	require.Equal(t, []ledger.Node{{Member: ledger.Member{ID: 1}, PeerAddress: "moved:1", ClientAddress: "moved:2"}, unlisted}, r.addConfiguredAddresses(recorded).Nodes)
}
