package operatorcmd

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/server/config"
)

// rateLimitFlags change only the rates that the command line gives.
type rateLimitFlags struct {
	command  *cobra.Command
	requests *uint64
	bytes    *string
}

func addRateLimitFlags(command *cobra.Command) rateLimitFlags {
	return rateLimitFlags{
		command:  command,
		requests: command.Flags().Uint64("requests-per-second", 0, "most reads and writes that each node serves the principal; 0 is no limit"),
		bytes:    command.Flags().String("bytes-per-second", "", "the same for the bodies of their requests and responses, as a `SIZE` such as 1MiB"),
	}
}

func (f rateLimitFlags) applyFlags(limit *client.RateLimit) error {
	if f.command.Flags().Changed("requests-per-second") {
		limit.RequestsPerSecond = *f.requests
	}
	if *f.bytes != "" {
		sizeBytes, err := config.ParseSize(*f.bytes)
		if err != nil {
			return cmdline.NewUsageError("--bytes-per-second: %v", err)
		}
		limit.BytesPerSecond = uint64(sizeBytes)
	}
	return nil
}

func describeRateLimit(limit client.RateLimit) string {
	var rates []string
	if limit.RequestsPerSecond != 0 {
		rates = append(rates, fmt.Sprintf("%d/s", limit.RequestsPerSecond))
	}
	if limit.BytesPerSecond != 0 {
		rates = append(rates, strings.ReplaceAll(humanize.IBytes(limit.BytesPerSecond), " ", "")+"/s")
	}
	return cmp.Or(strings.Join(rates, ","), "-")
}
