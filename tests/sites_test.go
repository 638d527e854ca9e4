//go:build process

package tests

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

const siteRoundTripMilliseconds = 20

// runSiteBench accepts a run that a busy machine made invalid, since its checks and its lower bounds still hold.
func runSiteBench(t *testing.T, flags string) bench.Result {
	command := exec.CommandContext(newContext(t), binaryPath, append(strings.Fields(
		"bench --local --json --tls --keys 1000 --terminals 30 --rate 100 --warmup 500ms --duration 5s --drain-timeout 1m --sites 2+2+1 --link rtt=20ms,jitter=1ms,mbit=20 "+flags),
		"--data-dir", t.TempDir())...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, runErr := command.Output()
	var result bench.Result
	require.NoError(t, json.Unmarshal(output, &result), stderr.String())
	require.Equal(t, result.CheckSites() != nil, runErr != nil, stderr.String())
	require.Subset(t, result.Checks, []string{"answers", "final state", "ledger records", "equal replicas", "audit"})
	return result
}

func TestSiteBenchChargesRoundTripsAndStalls(t *testing.T) {
	t.Parallel()
	result := runSiteBench(t, "--stall 400ms --stall-interval 2s --link loss=1%")
	whole := result.Sites.Periods[0]
	require.Len(t, whole.Wait.Sites, 3)
	require.Equal(t, result.Writes.Latency, whole.Wait.All)
	require.GreaterOrEqual(t, whole.Request.LeaderSite.P50, bench.Milliseconds(siteRoundTripMilliseconds))
	require.GreaterOrEqual(t, whole.Wait.All.Max, bench.Milliseconds(300))
	require.Positive(t, result.Sites.ProxyLag.Count)
	var bytesPerCommit float64
	for _, path := range whole.Paths {
		bytesPerCommit += path.BytesPerCommit
	}
	require.Greater(t, bytesPerCommit, float64(2*result.Options.ValueBytes))
}

func TestSiteBenchTerminalsOfALostSitePayForAnotherSite(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{"--outage-kind power --driver client", "--outage-kind kill", "--outage-kind cut"} {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			result := runSiteBench(t, "--terminal-sites a --outage a --outage-start 1s "+flags)
			outage := result.Sites.Periods[len(result.Sites.Periods)-1]
			require.Equal(t, "outage", outage.Name)
			require.Len(t, outage.Wait.Sites, 1)
			require.GreaterOrEqual(t, outage.Wait.Sites[sitenet.Site(0)].P50, bench.Milliseconds(2*siteRoundTripMilliseconds))
			require.Nil(t, result.Sites.Return)
		})
	}
}

func TestSiteBenchReportsTheReturnOfANode(t *testing.T) {
	t.Parallel()
	sites := runSiteBench(t, "--outage 3 --outage-start 1s --outage-duration 2s").Sites
	require.Equal(t, "catch-up", sites.Periods[3].Name)
	require.Positive(t, sites.Return.StartLag)
	require.Contains(t, sites.Lags[2].Versions, int64(-1))
}
