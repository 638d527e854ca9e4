package cli

import (
	"os"
	"strings"

	"github.com/spf13/cobra"
)

const (
	endpointsVariable = "LEDGERKV_ENDPOINTS"
	devEndpoints      = "http://127.0.0.1:7401,http://127.0.0.1:7402,http://127.0.0.1:7403,http://127.0.0.1:7404,http://127.0.0.1:7405"
)

// addEndpointsFlag defines --endpoints. Its default is LEDGERKV_ENDPOINTS or,
// if that is empty, the cluster of "ledgerkv dev".
func addEndpointsFlag(command *cobra.Command) *[]string {
	defaultValue := os.Getenv(endpointsVariable)
	if defaultValue == "" {
		defaultValue = devEndpoints
	}
	return command.Flags().StringSlice("endpoints", strings.Split(defaultValue, ","),
		"comma-separated client `URLs` of the nodes; also read from "+endpointsVariable)
}
