package testcmd

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/bench"
)

func TestBenchDefaultsNeverReplaceAnExplicitFlag(t *testing.T) {
	for _, test := range []struct {
		arguments                 string
		coreCount, rate, keyCount int
		duration                  time.Duration
	}{
		{"--local", 32, 30_000, 1_000_000, 20 * time.Second},
		{"--local", 2, 1500, 50_000, 20 * time.Second},
		{"--local --keys 1000000 --duration 1m", 2, 1500, 1_000_000, time.Minute},
		{"--local --rate 30000", 2, 30_000, 1_000_000, time.Minute},
		{"", 2, 30_000, 1_000_000, time.Minute},
		{"--local --profile production", 2, 30_000, 16_000_000, 10 * time.Minute},
		{"--local --profile production --keys 1000000 --duration 1m", 2, 30_000, 1_000_000, time.Minute},
	} {
		f, flags := &benchFlags{options: bench.GetDefaultOptions()}, pflag.NewFlagSet("bench", pflag.ContinueOnError)
		f.addLoadFlags(flags)
		f.addClusterFlags(flags)
		f.addProfileFlags(flags)
		require.NoError(t, flags.Parse(strings.Fields(test.arguments)))
		f.fitToMachine(flags, test.coreCount)
		require.NoError(t, f.applyProfile(flags))
		require.Equal(t, []any{test.rate, test.keyCount, test.duration}, []any{f.options.Rate, f.options.KeyCount, f.options.Duration}, test.arguments)
	}
}
