package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func TestBenchRefusesBadSiteFlags(t *testing.T) {
	for flags, expectedMessage := range map[string]string{
		"--link rtt=1ms":                                "--link requires --sites",
		"--sites 5":                                     "two or more sites",
		"--sites 2+2+1 --nodes 3":                       "nodes is 3, expected the 5 of --sites",
		"--sites 2+2+1 --link a-d:rtt=1ms":              `pair is "a-d"`,
		"--sites 2+2+1 --uplink-mbit -1":                "uplink-mbit is -1",
		"--sites 2+2+1 --terminal-sites d":              `terminal-sites: site is "d"`,
		"--sites 2+2+1 --outage 6":                      `outage is "6"`,
		"--sites 2+2+1 --outage a,5":                    "outage has 3 of 5 nodes",
		"--sites 2+2+1 --outage a --outage-kind flood":  `outage-kind is "flood"`,
		"--sites 2+2+1 --outage a --outage-duration 1h": "their sum to be below the duration",
		"--sites 2+2+1 --outage a --fault leader-kill":  "expected none with --outage",
		"--sites 2+2+1 --outage-start 1s":               "require --outage",
		"--sites 2+2+1 --stall 3s":                      "stall is 3s",
		"--sites 2+2+1 --stall-interval 1s":             "requires --stall",
		"--sites 2+2+1 --workload handoff-stream":       "--sites supports neither",
		"--sites 2+2+1 --profile production":            "--sites supports neither",
	} {
		var stdout, stderr strings.Builder
		require.Equal(t, cmdline.ExitUsage, Run(strings.Fields("bench --local "+flags), nil, &stdout, &stderr), flags)
		require.Contains(t, stderr.String(), expectedMessage, flags)
	}
}
