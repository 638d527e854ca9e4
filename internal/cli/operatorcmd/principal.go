package operatorcmd

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/model/access"
)

func NewPrincipalCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "principal",
		Short: "Issue, list, change and revoke access",
		Long: `Issue, list, change and revoke access on a running cluster.

Each change is a ledger record that holds no secret. All commands but whoami
need the right admin, which DIR/admin from init has.`,
		Args: cobra.NoArgs,
		RunE: cmdline.RefuseMissingSubcommand,
	}
	command.AddCommand(newPrincipalAddCommand(), newPrincipalListCommand(), newPrincipalUpdateCommand(),
		newPrincipalRotateCommand(), newPrincipalRevokeCommand(), newPrincipalWhoamiCommand())
	return command
}

// grantsFlag collects values of the form RIGHT[,RIGHT...][:PREFIX].
type grantsFlag []client.Grant

func (f *grantsFlag) Set(text string) error {
	names, prefix, hasPrefix := strings.Cut(text, ":")
	rights, err := access.ParseRights(strings.Split(names, ","))
	if err != nil {
		return err
	}
	// An unset shell variable must not widen a grant.
	if hasPrefix && prefix == "" {
		return fmt.Errorf("the prefix after the colon is empty; for every key, write %q", names)
	}
	if strings.HasSuffix(prefix, "*") {
		return fmt.Errorf("prefix %.80q ends in *, but a prefix has no wildcards", prefix)
	}
	grant := client.Grant{Prefix: prefix}
	for _, name := range rights.GetNames() {
		grant.Rights = append(grant.Rights, client.Right(name))
	}
	*f = append(*f, grant)
	return nil
}

func (f *grantsFlag) Type() string { return "RIGHTS[:PREFIX]" }

func (f *grantsFlag) String() string {
	var texts []string
	for _, grant := range *f {
		text := strings.ReplaceAll(cmdline.JoinChoices(grant.Rights), " ", "")
		if strings.Contains(grant.Prefix, " ") {
			text += ":" + strconv.QuoteToGraphic(grant.Prefix)
		} else if grant.Prefix != "" {
			text += ":" + cmdline.QuoteField(grant.Prefix)
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " ")
}

func addGrantsFlag(command *cobra.Command) *grantsFlag {
	grants := &grantsFlag{}
	command.Flags().Var(grants, "grant", "some of read,write,create,audit,admin on the keys that begin with PREFIX, or on every key; repeatable")
	return grants
}

// checkPrincipalName is the Args of a command that takes NAME.
func checkPrincipalName(command *cobra.Command, arguments []string) error {
	if err := cobra.ExactArgs(1)(command, arguments); err != nil {
		return err
	}
	return access.CheckName(arguments[0])
}

func newPrincipalAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME [--grant RIGHTS[:PREFIX] ...] [--output-dir DIR]",
		Short: "Add a principal and issue its credential",
		Long: `Add a principal and issue its credential: a bearer token, unless a flag selects a
certificate. The secret is created here and only its hash is sent to the cluster.

A condition needs read on its key. A principal without grants can see only the
status and the metrics.`,
		Example: `  ledgerkv principal add gate-17 --grant read,write:container/ --grant write:event/ --output-dir gate-17
  ledgerkv principal add auditor --grant audit --certificate --output-dir auditor
  ledgerkv principal add prometheus > prometheus.token`,
		Args: checkPrincipalName,
	}
	flags, grants, issuer := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout), addGrantsFlag(command), addIssueFlags(command)
	limitFlags := addRateLimitFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		principal := client.Principal{Name: arguments[0], Grants: *grants}
		if err := limitFlags.applyFlags(&principal.RateLimit); err != nil {
			return err
		}
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			err := issuer.issueCredential(command, flags, connection, printer, principal, false)
			if errors.Is(err, client.ErrPrincipalConflict) {
				err = fmt.Errorf(`%w; "principal update" and "principal rotate" change an existing principal`, err)
			}
			return err
		})
	}
	return command
}

func newPrincipalRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate NAME [--keep-current] [--output-dir DIR]",
		Short: "Replace a principal's credential",
		Long: `Replace a principal's credential. Its name, grants and request IDs stay.

To rotate without an interruption, use --keep-current, deploy the new credential,
and then run "principal update NAME --drop-old-credentials".`,
		Example: "  ledgerkv principal rotate gate-17 --output-dir gate-17-new",
		Args:    checkPrincipalName,
	}
	flags, issuer := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout), addIssueFlags(command)
	keepsCurrent := command.Flags().Bool("keep-current", false, "keep the current credentials valid as well")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			principal, err := getActivePrincipal(command, connection, arguments[0])
			if err != nil {
				return err
			}
			return issuer.issueCredential(command, flags, connection, printer, principal, !*keepsCurrent)
		})
	}
	return command
}

func getActivePrincipal(command *cobra.Command, connection *client.Client, name string) (client.Principal, error) {
	principal, err := connection.GetPrincipal(command.Context(), name)
	if err == nil && principal.Revoked {
		err = fmt.Errorf("principal %q was revoked by transaction %s, and a name is never issued again", name, principal.TransactionID)
	}
	return principal, err
}

func newPrincipalUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "update NAME [--grant RIGHTS[:PREFIX] ...] [--drop-old-credentials]",
		Short: "Replace a principal's grants, limit its rate, or end a rotation",
		Example: `  ledgerkv principal update gate-17 --grant read:container/
  ledgerkv principal update gate-17 --requests-per-second 50 --bytes-per-second 64KiB`,
		Args: checkPrincipalName,
	}
	flags, grants := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout), addGrantsFlag(command)
	dropsGrants := command.Flags().Bool("drop-grants", false, "remove every grant, which suspends the principal")
	dropsCredentials := command.Flags().Bool("drop-old-credentials", false, "keep only the newest credential")
	limitFlags := addRateLimitFlags(command)
	command.MarkFlagsOneRequired("grant", "drop-grants", "drop-old-credentials", "requests-per-second", "bytes-per-second")
	command.MarkFlagsMutuallyExclusive("grant", "drop-grants")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			principal, err := getActivePrincipal(command, connection, arguments[0])
			if err == nil {
				err = limitFlags.applyFlags(&principal.RateLimit)
			}
			if err != nil {
				return err
			}
			if *dropsCredentials {
				if err := checkNewestCredential(command, flags, connection, principal); err != nil {
					return err
				}
				principal.Credentials = principal.Credentials[max(len(principal.Credentials)-1, 0):]
			}
			if len(*grants) > 0 || *dropsGrants {
				previous := principal
				if principal.Grants = *grants; !isClusterAdmin(principal) {
					if err := checkRemainingAdmin(command, connection, previous, ""); err != nil {
						return err
					}
				}
			}
			id, err := connection.PutPrincipal(command.Context(), principal)
			return printer.PrintCommit(client.Result{TransactionID: id}, err)
		})
	}
	return command
}

func newPrincipalRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "End a principal's access permanently",
		Long: `End a principal's access permanently. No write of it follows the revocation in the
ledger, and its name is never issued again. To replace a lost secret, use rotate.`,
		Example: "  ledgerkv principal revoke gate-17",
		Args:    checkPrincipalName,
	}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			principal, err := connection.GetPrincipal(command.Context(), arguments[0])
			if err == nil {
				err = checkRemainingAdmin(command, connection, principal, "")
			}
			if err != nil && !errors.Is(err, client.ErrNotFound) {
				return err
			}
			id, err := connection.RevokePrincipal(command.Context(), arguments[0])
			return printer.PrintCommit(client.Result{TransactionID: id}, err)
		})
	}
	return command
}

func newPrincipalListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the principals that you manage", Args: cobra.NoArgs}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			principals, err := connection.ListPrincipals(command.Context())
			if err != nil {
				return err
			}
			return printPrincipals(printer, principals...)
		})
	}
	return command
}

func newPrincipalWhoamiCommand() *cobra.Command {
	command := &cobra.Command{Use: "whoami", Short: "Show the principal of your credential", Args: cobra.NoArgs}
	flags := cmdline.AddClientFlags(command, cmdline.DefaultRequestTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.RunWithClient(command, func(connection *client.Client, printer *cmdline.ResultPrinter) error {
			principal, err := connection.GetOwnPrincipal(command.Context())
			if err != nil {
				return err
			}
			return printPrincipals(printer, principal)
		})
	}
	return command
}

func printPrincipals(printer *cmdline.ResultPrinter, principals ...client.Principal) error {
	if printer.JSON {
		for _, principal := range principals {
			printer.PrintJSON(principal)
		}
		return nil
	}
	table := tabwriter.NewWriter(printer, 0, 0, 2, ' ', 0)
	hasRateLimits := slices.ContainsFunc(principals, func(principal client.Principal) bool { return principal.RateLimit != client.RateLimit{} })
	printRow := func(cells ...string) {
		if !hasRateLimits {
			cells = cells[:len(cells)-1]
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	printRow("NAME", "CHANGED", "CREDENTIALS", "GRANTS", "RATE LIMIT")
	for _, principal := range principals {
		var credentials []string
		for _, credential := range principal.Credentials {
			credentials = append(credentials, describeCredential(credential))
		}
		if principal.Revoked {
			credentials = []string{"revoked"}
		}
		printRow(cmp.Or(cmdline.QuoteField(principal.Name), "-"), principal.TransactionID.String(),
			cmp.Or(strings.Join(credentials, " "), "-"), cmp.Or((*grantsFlag)(&principal.Grants).String(), "-"), describeRateLimit(principal.RateLimit))
	}
	return table.Flush()
}

func describeCredential(credential client.Credential) string {
	switch {
	case credential.TokenSHA256 != "":
		return fmt.Sprintf("token:%.8s", cmdline.QuoteField(credential.TokenSHA256))
	case credential.CertificateSHA256 != "":
		return fmt.Sprintf("certificate:%.8s", cmdline.QuoteField(credential.CertificateSHA256))
	default:
		return "common-name:" + cmdline.QuoteField(credential.CommonName)
	}
}
