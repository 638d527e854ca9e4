package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
)

func TestRateLimitNeedsClusterVersion3(t *testing.T) {
	var change PrincipalChange
	change.Record = access.Record{Name: "gate", Credentials: []access.Credential{{CommonName: "gate"}}, RateLimit: access.RateLimit{RequestsPerSecond: 1}}
	_, failure := New(Options{Ledger: version2Ledger{}}).PutPrincipal(new(Call), "gate", &change)
	require.Equal(t, CodeUpgradeRequired, failure.Code, "code below cluster version 3")
}
