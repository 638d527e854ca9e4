package cmdline

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
)

const (
	EndpointsVariable = "LEDGERKV_ENDPOINTS"
	// tokenVariable has no flag, since every user of a host can see a command line.
	tokenVariable = "LEDGERKV_TOKEN"
	DevEndpoints  = "http://127.0.0.1:7401,http://127.0.0.1:7402,http://127.0.0.1:7403,http://127.0.0.1:7404,http://127.0.0.1:7405"
)

// addEndpointsFlag defines --endpoints. Its default is LEDGERKV_ENDPOINTS or,
// if that is empty, the cluster of "ledgerkv dev".
func addEndpointsFlag(command *cobra.Command) *[]string {
	defaultValue := cmp.Or(os.Getenv(EndpointsVariable), DevEndpoints)
	return command.Flags().StringSlice("endpoints", strings.Split(defaultValue, ","),
		"comma-separated client `URLs` of the nodes; also read from --credentials and "+EndpointsVariable)
}

// ConnectionFlags say where a cluster is, and how to trust it and authenticate to it.
type ConnectionFlags struct {
	command *cobra.Command
	// Endpoints is final after LoadClientOptions.
	Endpoints *[]string
	Directory string
	ledgerID  string
	files     client.CredentialFiles
}

func AddConnectionFlags(command *cobra.Command) *ConnectionFlags {
	flags := &ConnectionFlags{command: command, Endpoints: addEndpointsFlag(command)}
	addStringFlag := func(value *string, name, usage string) {
		variable := GetFlagVariable(name)
		command.Flags().StringVar(value, name, os.Getenv(variable), usage+"; also read from "+variable)
	}
	addStringFlag(&flags.Directory, "credentials", "credentials `DIR`, as written by init or principal add")
	addStringFlag(&flags.files.Authority, "ca-file", "`FILE` with the CA certificates to trust")
	addStringFlag(&flags.files.Token, "token-file", "`FILE` with a bearer token, in place of "+tokenVariable)
	addStringFlag(&flags.files.Certificate, "cert-file", "`FILE` with a client certificate")
	addStringFlag(&flags.files.Key, "key-file", "`FILE` with the key of the client certificate")
	addStringFlag(&flags.ledgerID, "ledger-id", "`ID` of the only ledger whose nodes may answer")
	return flags
}

// FindCredentialFiles merges the flags with the directory. A token or certificate
// that is given by itself replaces both of the directory's.
func (f *ConnectionFlags) FindCredentialFiles() (files client.CredentialFiles, token string, err error) {
	// A credential on the command line takes precedence over any in the environment.
	isGiven := f.command.Flags().Changed
	usesEnvironment := !isGiven("credentials") && !isGiven("token-file") && !isGiven("cert-file")
	if files = f.files; !usesEnvironment && !isGiven("token-file") {
		files.Token = ""
	}
	if !usesEnvironment && !isGiven("cert-file") && !isGiven("key-file") {
		files.Certificate, files.Key = "", ""
	}
	if (files.Certificate == "") != (files.Key == "") {
		return files, "", NewUsageError("--cert-file and --key-file must be given together")
	}
	hasOwnCredential := files.Token != "" || files.Certificate != ""
	if !hasOwnCredential && usesEnvironment {
		token = strings.TrimSpace(os.Getenv(tokenVariable))
	}
	if f.Directory == "" {
		return files, token, nil
	}
	found, err := client.FindCredentialFiles(f.Directory)
	files.Authority, files.Endpoints = cmp.Or(files.Authority, found.Authority), found.Endpoints
	files.LedgerID = found.LedgerID
	if !hasOwnCredential && token == "" {
		files.Token, files.Certificate, files.Key = found.Token, found.Certificate, found.Key
	}
	return files, token, err
}

// LoadClientOptions returns Endpoints, LedgerID, Token and TLSConfig.
func (f *ConnectionFlags) LoadClientOptions() (client.Options, error) {
	files, token, err := f.FindCredentialFiles()
	if err != nil {
		return client.Options{}, err
	}
	options, err := files.LoadOptions()
	if err != nil {
		return client.Options{}, err
	}
	// As with credentials, the command line takes precedence over the environment.
	isGiven := f.command.Flags().Changed
	hasVariable := os.Getenv(EndpointsVariable) != ""
	if f.ledgerID != "" && (options.LedgerID == "" || isGiven("ledger-id") || !isGiven("credentials")) {
		options.LedgerID = f.ledgerID
	}
	// Endpoints that the user names select those nodes.
	options.DisableDiscovery = true
	switch {
	case isGiven("endpoints"):
	case len(options.Endpoints) > 0 && (!hasVariable || isGiven("credentials")):
		*f.Endpoints, options.DisableDiscovery = options.Endpoints, false
		options.MembersFile = filepath.Join(f.Directory, client.MembersFileName)
	case !hasVariable && strings.Join(*f.Endpoints, ",") == DevEndpoints && (files != client.CredentialFiles{} || token != ""):
		// The dev cluster takes no credentials, so they are meant for another one.
		return client.Options{}, NewUsageError("the credentials name no endpoint: give --endpoints, or a --credentials directory with the file %s, such as CLUSTER/admin", client.EndpointsFileName)
	}
	options.Endpoints, options.Token = *f.Endpoints, cmp.Or(options.Token, token)
	*f.Endpoints = options.ResolveEndpoints()
	usesTLS := slices.ContainsFunc(options.Endpoints, func(endpoint string) bool { return strings.Contains(strings.ToLower(endpoint), "https://") })
	for _, name := range []string{"ca-file", "cert-file"} {
		if isGiven(name) && !usesTLS && f.command.Flags().Lookup(name).Value.String() != "" {
			return client.Options{}, NewUsageError("--%s applies only with https endpoints", name)
		}
	}
	return options, nil
}
