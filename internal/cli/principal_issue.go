package cli

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/network/pki"
)

// issueFlags select a new credential and where it goes.
type issueFlags struct {
	outputDirectory    string
	createsCertificate bool
	validity           time.Duration
	commonName         string
	pinnedPath         string
}

func addIssueFlags(command *cobra.Command) *issueFlags {
	f, flags := &issueFlags{}, command.Flags()
	flags.StringVar(&f.outputDirectory, "output-dir", "", "create this `DIR` for the principal's --credentials (default: print the token)")
	flags.BoolVar(&f.createsCertificate, "certificate", false, "create a client certificate in --output-dir, in place of a token")
	addValidityFlag(command, &f.validity)
	flags.StringVar(&f.commonName, "common-name", "", "accept the client certificates with this common `NAME` that the cluster's CA signed")
	flags.StringVar(&f.pinnedPath, "pin-cert", "", "accept exactly the client certificate in this `FILE`")
	command.MarkFlagsMutuallyExclusive("certificate", "common-name", "pin-cert")
	command.MarkFlagsMutuallyExclusive("output-dir", "common-name", "pin-cert")
	return f
}

func pinCertificate(principal *client.Principal, certificate *x509.Certificate) client.Credential {
	principal.Certificates = [][]byte{certificate.Raw}
	return client.NewCertificateCredential(certificate)
}

// createCredential returns the credential to register, and its secrets if it is new.
func (f *issueFlags) createCredential(command *cobra.Command, principal *client.Principal) (credential client.Credential, secrets provision.Credentials, err error) {
	switch changed := command.Flags().Changed; {
	case changed("valid-days") && !f.createsCertificate:
		return credential, secrets, newUsageError("--valid-days applies only to --certificate; a token is valid until it is rotated or revoked")
	case changed("common-name"):
		return client.Credential{CommonName: f.commonName}, secrets, nil
	case changed("pin-cert"):
		certificates, err := pki.ReadCertificates(f.pinnedPath)
		if err != nil {
			return credential, secrets, err
		}
		return pinCertificate(principal, certificates[0]), secrets, nil
	case !f.createsCertificate:
		secrets.Token, credential = client.GenerateToken()
		return credential, secrets, nil
	case f.outputDirectory == "":
		return credential, secrets, newUsageError("--certificate needs --output-dir")
	}
	if secrets.KeyPair, err = pki.CreateSelfSignedClientCertificate(principal.Name, f.validity); err != nil {
		return credential, secrets, err
	}
	parsed, err := tls.X509KeyPair(secrets.KeyPair.Certificate, secrets.KeyPair.Key)
	if err != nil {
		return credential, secrets, err
	}
	return pinCertificate(principal, parsed.Leaf), secrets, nil
}

// writeDirectory also copies the caller's CA certificates, endpoints and ledger ID.
func (f *issueFlags) writeDirectory(flags *clientFlags, secrets provision.Credentials) error {
	files, _, err := flags.findCredentialFiles()
	if err == nil && files.Authority != "" {
		secrets.Authority, err = pki.ReadAuthorityFile(files.Authority)
	}
	if err != nil {
		return err
	}
	options, err := flags.loadClientOptions()
	if err != nil {
		return err
	}
	secrets.Endpoints, secrets.LedgerID = options.ResolveEndpoints(), options.LedgerID
	return provision.WriteCredentials(f.outputDirectory, secrets)
}

// issueCredential adds a new credential to principal and commits it. The secret
// is saved first and is kept unless the change is known to have failed.
func (f *issueFlags) issueCredential(command *cobra.Command, flags *clientFlags, connection *client.Client, printer *resultPrinter, principal client.Principal) error {
	credential, secrets, err := f.createCredential(command, &principal)
	if err != nil {
		return err
	}
	if f.outputDirectory != "" {
		if err := f.writeDirectory(flags, secrets); errors.Is(err, os.ErrExist) {
			return fmt.Errorf("--output-dir: %w; name a new directory, so that no credential is overwritten", err)
		} else if err != nil {
			return fmt.Errorf("--output-dir: %w", err)
		}
		secrets.Token = ""
	}
	principal.Credentials = append(principal.Credentials, credential)
	id, err := connection.PutPrincipal(command.Context(), principal)
	if err != nil && client.GetOutcome(err) != client.OutcomeUnknown {
		if f.outputDirectory != "" {
			return errors.Join(err, os.RemoveAll(f.outputDirectory))
		}
		return err
	}
	if printer.json {
		printer.printJSON(struct {
			Name          string               `json:"name"`
			TransactionID client.TransactionID `json:"transaction_id,omitzero"`
			Token         string               `json:"token,omitempty"`
			Directory     string               `json:"directory,omitempty"`
		}{principal.Name, id, secrets.Token, f.outputDirectory})
	} else if secrets.Token != "" {
		fmt.Fprintln(printer, secrets.Token)
	}
	if err != nil {
		return fmt.Errorf(`%w; the new credential may be valid, which "principal whoami" with it shows`, err)
	}
	if !printer.json {
		fmt.Fprintf(command.ErrOrStderr(), "committed %s\n", id)
		if f.outputDirectory != "" {
			fmt.Fprintf(command.ErrOrStderr(), "Use it with: --credentials %s\n", quoteShellWord(f.outputDirectory))
		}
	}
	return nil
}
