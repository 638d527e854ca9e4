package localcluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestLinkFaultsSelectTheirLinks(t *testing.T) {
	for kind, expected := range map[FaultKind][]string{
		FaultFullCut:     {"1>2", "1>3", "2>1", "3>1"},
		FaultInboundCut:  {"2>1", "3>1"},
		FaultOutboundCut: {"1>2", "1>3"},
		FaultPartialCut:  {"1>3", "3>1"},
	} {
		var actual []string
		nodeIDs := []ledger.NodeID{1, 2, 3}
		for _, from := range nodeIDs {
			for _, to := range nodeIDs {
				if from != to && (Fault{Kind: kind, TargetIDs: nodeIDs[:1], OtherIDs: nodeIDs[1:]}).selectsLink(from, to) {
					actual = append(actual, fmt.Sprintf("%d>%d", from, to))
				}
			}
		}
		require.Equal(t, expected, actual, kind)
	}
}
