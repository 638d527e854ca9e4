package cli

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

// visitCommands calls visit with every command that has no subcommand, and the words that select it.
func visitCommands(command *cobra.Command, visit func(command *cobra.Command, path []string)) {
	if !command.HasSubCommands() {
		visit(command, strings.Fields(command.CommandPath())[1:])
	}
	for _, subcommand := range command.Commands() {
		visitCommands(subcommand, visit)
	}
}

func runForDiagnostics(arguments ...string) (status int, stderr string) {
	var output strings.Builder
	status = Run(arguments, strings.NewReader(`{"writes":[{"key":"a","value":"1"}]}`), io.Discard, &output)
	return status, output.String()
}

func TestNoFlagDropsOrChangesItsValue(t *testing.T) {
	visitCommands(newRootCommand(), func(command *cobra.Command, path []string) {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			value, description := flag.Value.(*cmdline.StrictValue), strings.Join(path, " ")+" --"+flag.Name
			if !slices.Contains(cmdline.EmptyValueFlagNames, flag.Name) && !value.OverridesEnvironment() {
				require.ErrorContains(t, command.Flags().Set(flag.Name, ""), "is empty", description)
			}
			first, isKnown := map[string]string{"int": "010", "uint64": "010", "string": "10", "duration": "10s", "bool": "true", "ID": "10.1"}[value.Type()]
			if isKnown {
				require.NoError(t, command.Flags().Set(flag.Name, first), description)
				require.Equal(t, strings.TrimPrefix(first, "0"), value.String(), description)
				// A second value is refused, or is the one that applies.
				second := strings.NewReplacer("010", "20", "10", "20", "true", "false").Replace(first)
				if err := command.Flags().Set(flag.Name, second); err == nil {
					require.Equal(t, second, value.String(), description)
				} else {
					require.ErrorContains(t, err, "takes one value", description)
				}
			}
		})
		require.NotRegexp(t, `\(default (\[\]|0s?|false|"")\)`, command.Flags().FlagUsages())
	})
}

func TestFlagWithoutEffectIsRefused(t *testing.T) {
	directory := t.TempDir()
	for commandLine, expectedMessage := range map[string]string{
		"bench --local --read-terminals 5":                    "--read-terminals applies only with --read-rate",
		"bench --local --pipeline 5":                          "--pipeline applies only",
		"bench --local --workload get --event-keys 5":         "--event-keys applies only",
		"bench --local --fault-interval 1s":                   "--fault-interval applies only",
		"bench --local --ledger-id a":                         "ledger-id",
		"bench --local --key-file a":                          "key-file",
		"soak --fault none --fault-interval 1s":               "--fault-interval applies only",
		"fleet bench --fault-share 0 --fault-interval 1s":     "--fault-interval applies only",
		"audit export DIR --s3-credentials a":                 "--s3-credentials applies only",
		"audit verify --archive DIR --s3-credentials a":       "--s3-credentials applies only",
		"restore DIR --output-dir DIR --s3-credentials a":     "--s3-credentials applies only",
		"audit export DIR --ledger-id a":                      "--ledger-id applies only with --archive",
		"audit compare DIR DIR/.. --ledger-id a":              "--ledger-id applies only with --archive",
		"audit compare DIR DIR/.. --trust DIR/absent":         "--trust",
		"audit export DIR --prefix a --prefix b":              "takes one value",
		"add a 1 --credentials DIR --max 5 --max 500":         "takes one value",
		"add a 1 --credentials DIR --min 5 --min 0":           "takes one value",
		"import - --dry-run --after-restore":                  "no effect",
		"put a 1 --credentials DIR --if-value a --if-value b": "takes one value",
		"member list --cluster-dir DIR --wait -1s":            "not negative",
		"get a --credentials DIR --min-transaction-id 0.0":    "names no transaction",
	} {
		status, stderr := runForDiagnostics(strings.Fields(strings.ReplaceAll(commandLine, "DIR", directory))...)
		require.Equal(t, cmdline.ExitUsage, status, commandLine)
		require.Contains(t, strings.SplitN(stderr, "\n", 2)[0], expectedMessage, commandLine)
	}
}

// Every command that has the connection flags is found by its flags, so a new one is covered too.
func TestConnectionFlagsReachEveryRequest(t *testing.T) {
	ledgerID := strings.Repeat("ab", 16)
	var mutex sync.Mutex
	var received []string
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		if request.URL.Path == "/v1/status" || request.URL.Path == "/metrics" {
			request.Header.Set("Ledger-Id", ledgerID) // These describe a node of any ledger.
		}
		received = append(received, request.Header.Get("Ledger-Id")+" "+request.Header.Get("Authorization"))
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(http.StatusForbidden)
		_, _ = io.WriteString(writer, `{"error":{"code":"permission_denied","message":"mock"},"outcome":"not_submitted"}`)
	}))
	defer server.Close()
	directory := t.TempDir()
	tokenPath, authorityPath, clusterDirectory := filepath.Join(directory, "token"), filepath.Join(directory, "ca.crt"), filepath.Join(directory, "cluster")
	require.NoError(t, os.WriteFile(tokenPath, []byte("secret"), 0o600))
	require.NoError(t, os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	status, stderr := runForDiagnostics("init", "--output-dir", clusterDirectory, "--name", "a", "--member", "1,127.0.0.1:1,127.0.0.1:2")
	require.Equal(t, cmdline.ExitSuccess, status, stderr)

	addition := " --cluster-dir " + clusterDirectory + " --peer-address 127.0.0.1:3 --client-address 127.0.0.1:4"
	requiredArguments := map[string]string{
		"get": "a", "put": "a 1", "add": "a 1", "delete": "a", "history": "a", "import": "-", "receipt get": "2.3", "backup": t.TempDir(),
		"checkpoint": "--trust " + filepath.Join(clusterDirectory, "trust.json"), "bench": "--keys 10 --terminals 1 --rate 1",
		"member add": addition, "member replace": "1" + addition, "member remove": "1",
		"rule add": "a --write a/{id} --requires-absent b/{id}/", "rule remove": "a",
		"delete-prefix": "a", "retention set": "a 1h", "retention remove": "a",
		"principal add": "a", "principal rotate": "a", "principal revoke": "a", "principal update": "a --drop-grants",
	}
	settings := map[string]string{"endpoints": server.URL, "ledger-id": ledgerID, "token-file": tokenPath, "ca-file": authorityPath}
	var flags []string
	for name, value := range settings {
		flags = append(flags, "--"+name, value)
	}
	checkCommands := func(flags []string) {
		visitCommands(newRootCommand(), func(command *cobra.Command, path []string) {
			// The commands of a standby need its nodes first; tests/standby_test.go runs them.
			if command.Flags().Lookup("token-file") == nil || path[0] == "standby" {
				return
			}
			_, stderr := runForDiagnostics(slices.Concat(path, strings.Fields(requiredArguments[strings.Join(path, " ")]), flags)...)
			mutex.Lock()
			defer mutex.Unlock()
			require.Equal(t, []string{ledgerID + " Bearer secret"}, slices.Compact(received), "%v: %s", path, stderr)
			received = nil
		})
	}
	checkCommands(flags)
	for name, value := range settings {
		t.Setenv(cmdline.GetFlagVariable(name), value)
	}
	checkCommands(nil)

	status, stderr = runForDiagnostics("get", "a", "--ca-file", authorityPath, "--endpoints", "http://"+server.Listener.Addr().String())
	require.Equal(t, cmdline.ExitUsage, status)
	require.Contains(t, stderr, "--ca-file applies only with https")
}
