package httpapi

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

func TestStreamReportsAnUnannouncedTrailer(t *testing.T) {
	const head = "POST /v1/transactions/stream HTTP/1.1\nTransfer-Encoding: chunked\n\n24\n" + framedTransaction + "\n0\n"
	f := startFixture(t)
	require.Regexp(t, `(?s)"committed".*"invalid_request".*If-Match.*was ignored`, f.sendAndClose(t, formatRawRequest(head+"If-Match: 2.3\n\n")))
	require.NotContains(t, f.sendAndClose(t, formatRawRequest(head+"Checksum: 1\n\n")), "error")
}

// settledLedger has the newest cluster version, and no recent record. Its other methods panic.
type settledLedger struct{ service.LedgerBackend }

func (settledLedger) ConfirmClusterVersion(context.Context, ledger.ClusterVersion) (ledger.ClusterVersion, error) {
	return ledger.MaxClusterVersion, nil
}

func (settledLedger) FindKeyHorizon(context.Context) (ledger.Version, error) {
	return 1 << 20, nil
}

func TestStreamWithAnIdempotencyKeyWaitsForTheRateLimit(t *testing.T) {
	t.Parallel()
	const lineCount = 1001
	record := newTokenRecord("clerk", access.Grant{Rights: access.Write})
	record.RateLimit.RequestsPerSecond = 400
	f := startServer(t, service.Options{Backend: newMemoryBackend(), Ledger: settledLedger{}, Principals: access.NewTable(newTokenRecord("admin"))}, newTestLimits(t))
	f.applyRecord(record)
	body, _ := formatLines(lineCount, "v")
	results := summarizeResults(t, f.sendAs("clerk", "POST", streamPath, body, headerIdempotencyKey, "key").body)
	require.Equal(t, slices.Repeat([]string{"committed"}, lineCount), results)
}
