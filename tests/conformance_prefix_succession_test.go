//go:build process

package tests

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

// The old ledger deletes the first of two pages and is lost. Its successor has both.
func TestConformanceOfSuccessionDuringADeletionByPrefix(t *testing.T) {
	runWithClientsThatHave(t, featureSuccession, func(ctx context.Context, t *testing.T, program []string) {
		oldID, newID := strings.Repeat("a", 32), strings.Repeat("b", 32)
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		var isPromoted, isFirstPageDeleted atomic.Bool
		const firstPage = `{"deleted_count":1,"has_more":true,"next_start_after":"a/1","transaction_id":"%d.2"}`
		standbyURL := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Ledger-Id", newID)
			text := fmt.Sprintf("ledgerkv-succession-v1 %s %s 2.1 %s %s", oldID, newID, strings.Repeat("0", 64), request.Host)
			switch content, _ := io.ReadAll(request.Body); {
			case !isPromoted.Load():
				fmt.Fprint(writer, `{"statements":[]}`)
			case request.URL.Path != "/v1/delete-prefix":
				fmt.Fprintf(writer, `{"statements":["%s %s"]}`, base64.StdEncoding.EncodeToString(ed25519.Sign(privateKey, []byte(text))), text)
			case strings.Contains(string(content), "a/1"):
				fmt.Fprint(writer, `{"deleted_count":0,"has_more":false,"transaction_id":"3.3"}`)
			default:
				isFirstPageDeleted.Store(true)
				fmt.Fprintf(writer, firstPage, 3)
			}
		})
		oldURL := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			if content, _ := io.ReadAll(request.Body); isPromoted.Load() || strings.Contains(string(content), "a/1") {
				isPromoted.Store(true)
				http.Error(writer, `{"error":{"code":"unavailable","message":"mock"},"outcome":"not_submitted"}`, http.StatusServiceUnavailable)
				return
			}
			writer.Header().Set("Ledger-Id", oldID)
			writer.Header().Set("Ledger-Members", "1.a "+request.Host)
			writer.Header().Set("Ledger-Succession", fmt.Sprint("1 ", base64.StdEncoding.EncodeToString(publicKey), " ", strings.TrimPrefix(standbyURL, "http://")))
			fmt.Fprintf(writer, firstPage, 2)
		})
		credentials := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(credentials, "endpoints"), []byte(oldURL), 0o600))
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials})
		messages := d.runCommand(conformance.Command{Operation: conformance.DeletePrefix, Key: "a/", Confirm: "a/", Position: "2.1"})
		require.True(t, isFirstPageDeleted.Load(), "the call skipped keys whose deletes were lost")
		require.EqualValues(t, 1, messages[0].Sequence, "the count includes a lost delete")
	})
}
