//go:build process

package tests

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/ledger"
)

// The entries of an earlier release have up to 32 client IDs, of which a restore by release 0.1.0 retired
// only those that it knew. In one request, the others would execute before an entry that must be sent again.
func TestConformanceOfTheOrderOfStoredEntries(t *testing.T) {
	runWithClientsThatHave(t, featureOutboxUpgrade, func(ctx context.Context, t *testing.T, program []string) {
		for _, name := range []string{"0.2.0-go", "0.2.0-python", "0.2.0-dev-go", "0.2.0-dev-python"} {
			directory, _ := loadStoredOutbox(t, name, ledger.GetClientTag(mockLedgerID))
			endpoint := startMockOutboxNode(t, func(writer http.ResponseWriter, _ *http.Request, lineCount int) {
				assert.Equal(t, 1, lineCount, "count of stored entries in one request of outbox %s", name)
				fmt.Fprint(writer, strings.Repeat(mockCommitBody+"\n", lineCount))
			})
			d := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{endpoint}})
			d.openOutbox(directory)
			require.Len(t, d.runCommand(flushCommand), storedEntryCount-storedAcknowledgedCount, name)
		}
	})
}
