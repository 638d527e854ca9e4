package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func TestBenchRefusesBadFlags(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("request %s was sent despite a usage error", request.URL)
	}))
	defer server.Close()
	t.Setenv(cmdline.EndpointsVariable, server.URL)
	for flags, expectedMessage := range map[string]string{
		"--local --workload ycsb":                        `workload is "ycsb", expected one of`,
		"--local --rate -1":                              "rate is -1",
		"--local --keys 100":                             "expected at least 8000",
		"--local --value-size 8":                         "value-size is 8",
		"--local --driver grpc":                          "expected plain or client",
		"--local --driver client --terminal-delay 1ms":   "--terminal-delay applies only",
		"--local --driver client --attempt-timeout 1s":   "applies only to --driver plain",
		"--local --fault leader-kill --nodes 2":          "nodes is 2, expected 3",
		"--local --chunk-size large":                     "--chunk-size",
		"--local --report /absent/directory/a.html":      "--report",
		"--local --endpoints first":                      "none of the others",
		"--endpoints first":                              "not of the form http://HOST:PORT",
		"--fault leader-kill":                            "--fault leader-kill requires --local",
		"--sites 2+2+1":                                  "--sites requires --local",
		"--local --real-disk leader":                     "--real-disk requires --profile",
		"--local --profile full-size --real-disk all":    `real-disk is "all"`,
		"--local --profile full-size --cache-fraction 1": "--cache-fraction excludes",
		"--local --profile full-size --cache-per-key 0":  "cache-per-key is 0",
		"--local --profile full-size --file-system xfs":  "--file-system requires --real-disk",
	} {
		var stdout, stderr strings.Builder
		status := Run(strings.Fields("bench "+flags), nil, &stdout, &stderr)
		require.Equal(t, cmdline.ExitUsage, status, flags)
		require.Contains(t, stderr.String(), expectedMessage, flags)
		require.Empty(t, stdout.String(), flags)
	}
}
