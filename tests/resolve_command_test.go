//go:build process

package tests

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestCommandsResolveAnUnknownOutcomeWithThePrintedSession(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	proxy := newReverseProxy(t, cluster.GetClientOptions())
	garbling := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			proxy.ServeHTTP(writer, request)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), request)
		fmt.Fprint(writer, "{}")
	}))
	t.Cleanup(garbling.Close)
	output := runFailingCommand(ctx, t, 1, "add", "count", "1", "--credentials", cluster.AdminDirectory, "--endpoints", garbling.URL)
	id := regexp.MustCompile(`outcome=unknown client_id="(\S+)" request_number=(\d+)\) session=(\w+)`).FindStringSubmatch(output)
	require.NotNil(t, id, output)

	other := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "other", "--grant", "read,write")
	arguments := []string{"add", "count", "1", "--credentials", other, "--client-id", id[1], "--request-number", id[2]}
	require.Contains(t, runFailingCommand(ctx, t, 1, arguments...), "permission_denied", "result without the session")
	require.Contains(t, runFailingCommand(ctx, t, 1, append(arguments, "--session", id[3]+"A")...), "does not belong")
	require.Regexp(t, "\tcount\t1\n$", runCommand(ctx, t, append(arguments, "--session", id[3])...))
	line := fmt.Sprintf(`{"client_id":%q,"session":%q,"request_number":%q,"writes":[{"key":"count","add":1}]}`+"\n", id[1], id[3], id[2])
	require.Equal(t, 2, strings.Count(runWithInput(ctx, t, 0, strings.NewReader(line+line), "txn", "--credentials", other), "\tcount\t1\n"), "results of txn with the first sum")
}
