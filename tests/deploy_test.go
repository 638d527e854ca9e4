//go:build process

package tests

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const deployDirectory = "../deploy"

func readDeployFile(t *testing.T, name string) string {
	content, err := os.ReadFile(filepath.Join(deployDirectory, name))
	require.NoError(t, err)
	return string(content)
}

// runChecker skips the test if program is missing, and returns its output.
func runChecker(t *testing.T, input, program string, arguments ...string) string {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not installed; .ci/run installs it", program)
	}
	command := exec.CommandContext(newContext(t), program, arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestNodeHasEveryDeployedMetricAndPassesPromtool(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	// Some metrics exist only with TLS or with an archive.
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true, Archive: config.ArchiveOptions{Location: t.TempDir()}})
	runCommand(ctx, t, "put", "key", "value", "--credentials", cluster.AdminDirectory)
	readMetrics := func(node *localcluster.Node) []byte {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.Endpoint+"/metrics", nil)
		require.NoError(t, err)
		response, err := localcluster.NewHTTPClient(node.GetClientOptions(), false).Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return metrics
	}
	metrics, standbyMetrics := readMetrics(cluster.Nodes[0]), readMetrics(startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1}).Nodes[0])

	queries := readDeployFile(t, "alerts.yml") + readDeployFile(t, "dashboard.json")
	names := regexp.MustCompile(`\b(ledgerkv|process|go)_\w+`).FindAllString(queries, -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		exposed := metrics
		if strings.HasPrefix(name, "ledgerkv_standby_") {
			exposed = standbyMetrics
		}
		require.True(t, regexp.MustCompile(`(?m)^`+name+`[ {]`).Match(exposed), "a running node has no metric %s", name)
	}
	runChecker(t, string(metrics), "promtool", "check", "metrics")
	runChecker(t, string(standbyMetrics), "promtool", "check", "metrics")
}

func TestEveryAlertRuleHasPassingTest(t *testing.T) {
	t.Parallel()
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readDeployFile(t, "alerts.yml"), -1) {
		require.Contains(t, readDeployFile(t, "alerts_test.yml"), "alertname: "+match[1]+"\n")
	}
	runChecker(t, "", "promtool", "test", "rules", filepath.Join(deployDirectory, "alerts_test.yml"))
}

func TestDashboardQueriesAreValid(t *testing.T) {
	t.Parallel()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readDeployFile(t, "dashboard.json")), &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for panelIndex, panel := range dashboard.Panels {
		require.NotEmpty(t, panel.Targets)
		for index, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel_%d_%d, expr: %q}\n", panelIndex, index, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	require.NoError(t, os.WriteFile(path, []byte(rules), 0o600))
	runChecker(t, "", "promtool", "check", "rules", path)
}

func TestSystemdUnitIsValid(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "ledgerkv.service")
	unit := strings.Replace(readDeployFile(t, "ledgerkv.service"), "/usr/local/bin/ledgerkv", binaryPath, 1)
	require.NoError(t, os.WriteFile(path, []byte(unit), 0o600))
	// An unknown key is only a warning.
	require.NotContains(t, runChecker(t, "", "systemd-analyze", "verify", path), "ledgerkv.service")
}
