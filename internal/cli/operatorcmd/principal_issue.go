package operatorcmd

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/model/access"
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

// checkPinnedCertificate returns an error if the principal could not authenticate with certificates[0].
func checkPinnedCertificate(certificates []*x509.Certificate, dropsCurrent bool) error {
	switch pinned, now := certificates[0], time.Now(); {
	case pki.IsNodeCertificate(pinned):
		return errors.New("is a node's, which is no credential")
	case !isSupportedKey(pinned.PublicKey):
		return errors.New("has an unsupported key, expected Ed25519, ECDSA with P-256, P-384 or P-521, or RSA (not RSA-PSS) of 1024 to 8192 bits")
	case now.After(pinned.NotAfter):
		return fmt.Errorf("expired at %s", pinned.NotAfter.Format(time.RFC3339))
	case dropsCurrent && now.Before(pinned.NotBefore):
		return fmt.Errorf("is valid only from %s, so it needs --keep-current", pinned.NotBefore.Format(time.RFC3339))
	case slices.ContainsFunc(certificates, func(other *x509.Certificate) bool {
		return !bytes.Equal(other.RawSubjectPublicKeyInfo, pinned.RawSubjectPublicKeyInfo) && other.CheckSignatureFrom(pinned) == nil
	}):
		return errors.New("is the issuer of a later one in the file, but the client's certificate must be first")
	case dropsCurrent && pinned.KeyUsage&(x509.KeyUsageCertSign|x509.KeyUsageDigitalSignature) == x509.KeyUsageCertSign:
		return errors.New("is a CA's without the key usage digitalSignature, expected the client's certificate")
	}
	return nil
}

// isSupportedKey reports whether crypto/tls accepts a client certificate with publicKey.
func isSupportedKey(publicKey any) bool {
	switch key := publicKey.(type) {
	case *rsa.PublicKey:
		return key.N.BitLen() >= 1024 && key.N.BitLen() <= 8192
	case *ecdsa.PublicKey:
		return key.Curve != elliptic.P224()
	case ed25519.PublicKey:
		return true
	}
	return false
}

func isClusterAdmin(principal client.Principal) bool {
	return !principal.Revoked && len(principal.Credentials) > 0 && slices.ContainsFunc(principal.Grants, func(grant client.Grant) bool {
		return grant.Prefix == "" && slices.Contains(grant.Rights, client.RightAdmin)
	})
}

// findOwnCredential returns the index in credentials of the one with which options authenticates, or -1.
func findOwnCredential(options client.Options, credentials []client.Credential) int {
	if options.Token != "" {
		return slices.Index(credentials, client.Credential{TokenSHA256: access.ComputeHash([]byte(options.Token))})
	}
	if options.TLSConfig == nil || options.TLSConfig.GetClientCertificate == nil {
		return -1
	}
	certificate, err := options.TLSConfig.GetClientCertificate(nil)
	if err != nil || certificate.Leaf == nil {
		return -1
	}
	if index := slices.Index(credentials, client.NewCertificateCredential(certificate.Leaf)); index >= 0 {
		return index
	}
	return slices.Index(credentials, client.Credential{CommonName: certificate.Leaf.Subject.CommonName})
}

// checkRemainingAdmin precedes a change after which principal may have no usable access as an admin. It returns an error
// if principal is the caller and no other admin has a token: a common name can be mistyped, and a certificate can expire or lack its key.
// remedy is empty for a change that removes the right admin.
func checkRemainingAdmin(command *cobra.Command, connection *client.Client, principal client.Principal, remedy string) error {
	if !isClusterAdmin(principal) {
		return nil
	}
	if own, err := connection.GetOwnPrincipal(command.Context()); err != nil || own.Name != principal.Name {
		return err
	}
	principals, err := connection.ListPrincipals(command.Context())
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(principals, func(other client.Principal) bool { return other.Name == principal.Name || !isClusterAdmin(other) })
	if len(others) == 0 && remedy == "" {
		return nil // The cluster refuses to remove its last admin.
	}
	for _, other := range others {
		if slices.ContainsFunc(other.Credentials, func(credential client.Credential) bool { return credential.TokenSHA256 != "" }) {
			return nil
		}
	}
	return fmt.Errorf("principal %q is the only admin whose credential is known to work, so %s; nothing was changed",
		principal.Name, cmp.Or(remedy, "run this command as another admin"))
}

// checkNewestCredential returns an error if principal is the only admin, and the command does not authenticate with
// its newest credential. The cluster has only a hash, so nothing else shows that the secret exists and is valid now.
func checkNewestCredential(command *cobra.Command, flags *cmdline.ClientFlags, connection *client.Client, principal client.Principal) error {
	newestIndex := len(principal.Credentials) - 1
	if newestIndex < 1 || findOwnCredential(flags.LoadedOptions, principal.Credentials) == newestIndex {
		return nil
	}
	return checkRemainingAdmin(command, connection, principal, fmt.Sprintf(`run --drop-old-credentials with its newest credential, %s; if that is lost, repeat "principal rotate"`,
		describeCredential(principal.Credentials[newestIndex])))
}

// checkOwnCertificatePin returns an error if the only admin pins the certificate with which the command authenticates
// to a principal that is no admin of the cluster. A pin takes precedence over the admin's common name.
func checkOwnCertificatePin(command *cobra.Command, flags *cmdline.ClientFlags, connection *client.Client, principal client.Principal, credential client.Credential) error {
	principal.Credentials = []client.Credential{credential}
	if credential.CertificateSHA256 == "" || isClusterAdmin(principal) || findOwnCredential(flags.LoadedOptions, principal.Credentials) < 0 {
		return nil
	}
	own, err := connection.GetOwnPrincipal(command.Context())
	if err != nil {
		return err
	}
	return checkRemainingAdmin(command, connection, own, fmt.Sprintf("pin another certificate than its own to %q, or run this command with another credential", principal.Name))
}

// createCredential returns the credential to register, and its secrets if it is new.
func (f *issueFlags) createCredential(command *cobra.Command, principal *client.Principal, dropsCurrent bool) (credential client.Credential, secrets provision.Credentials, err error) {
	switch changed := command.Flags().Changed; {
	case changed("valid-days") && !f.createsCertificate:
		return credential, secrets, cmdline.NewUsageError("--valid-days applies only to --certificate; a token is valid until it is rotated or revoked")
	case changed("common-name"):
		return client.Credential{CommonName: f.commonName}, secrets, nil
	case changed("pin-cert"):
		certificates, err := pki.ReadCertificates(f.pinnedPath)
		if err != nil {
			return credential, secrets, err
		}
		if err := checkPinnedCertificate(certificates, dropsCurrent); err != nil {
			return credential, secrets, fmt.Errorf("--pin-cert %s: certificate %.200q %w; nothing was changed", f.pinnedPath, certificates[0].Subject, err)
		}
		return pinCertificate(principal, certificates[0]), secrets, nil
	case !f.createsCertificate:
		secrets.Token, credential = client.GenerateToken()
		return credential, secrets, nil
	case f.outputDirectory == "":
		return credential, secrets, cmdline.NewUsageError("--certificate needs --output-dir")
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
func (f *issueFlags) writeDirectory(flags *cmdline.ClientFlags, secrets provision.Credentials) error {
	files, _, err := flags.FindCredentialFiles()
	if err == nil && files.Authority != "" {
		secrets.Authority, err = pki.ReadAuthorityFile(files.Authority)
	}
	if err != nil {
		return err
	}
	options, err := flags.LoadClientOptions()
	if err != nil {
		return err
	}
	secrets.Endpoints, secrets.LedgerID = options.ResolveEndpoints(), options.ResolveLedgerID()
	return provision.WriteCredentials(f.outputDirectory, secrets)
}

// issueCredential adds a new credential to principal, in place of the current ones if dropsCurrent is set.
//
// Invariant: the current credentials stay valid until the new secret is in a directory or in the output.
func (f *issueFlags) issueCredential(command *cobra.Command, flags *cmdline.ClientFlags, connection *client.Client, printer *cmdline.ResultPrinter, principal client.Principal, dropsCurrent bool) error {
	credential, secrets, err := f.createCredential(command, &principal, dropsCurrent)
	if err != nil {
		return err
	}
	if isExternal := secrets.Token == "" && !f.createsCertificate; dropsCurrent && isExternal {
		remedy := fmt.Sprintf(`add --keep-current, and then run "principal update %s --drop-old-credentials" with the new certificate`, principal.Name)
		if err := checkRemainingAdmin(command, connection, principal, remedy); err != nil {
			return err
		}
	}
	if err := checkOwnCertificatePin(command, flags, connection, principal, credential); err != nil {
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
	// A token is printed after its commit, so a second transaction drops the current credentials.
	dropsLater := dropsCurrent && secrets.Token != ""
	if dropsLater && len(principal.Credentials) == access.MaxCredentialCount {
		return cmdline.NewUsageError("principal %q has %d credentials, which is the limit; give --output-dir", principal.Name, access.MaxCredentialCount)
	} else if dropsCurrent && !dropsLater {
		principal.Credentials = nil
	}
	// A repeated command finds credential in the record, and must not store it twice.
	principal.Credentials = append(slices.DeleteFunc(principal.Credentials, func(current client.Credential) bool { return current == credential }), credential)
	id, err := connection.PutPrincipal(command.Context(), principal)
	// A proxy that repeats a committed rotation gets 401, so no answer proves that the old credential is still valid.
	if mayBeValid := mayHaveCommitted(err) || dropsCurrent && !dropsLater; !mayBeValid {
		if f.outputDirectory != "" {
			return errors.Join(err, os.RemoveAll(f.outputDirectory))
		}
		return err
	}
	f.printCredential(printer, principal.Name, id, secrets.Token)
	switch {
	case err != nil && dropsLater:
		return fmt.Errorf(`%w; the earlier credentials are still valid, and the new token may be too: repeat this command`, err)
	case err != nil && f.pinnedPath != "" && mayHaveCommitted(err):
		return fmt.Errorf("%w; the certificate may be pinned: repeat this command", err)
	case err != nil:
		return fmt.Errorf(`%w; the new credential may be valid, which "principal whoami" with it shows`, err)
	}
	if err := errors.Join(printer.Flush(), cmdline.SyncOutput(command.OutOrStdout())); err != nil && secrets.Token != "" {
		return fmt.Errorf(`the new token was not saved, and no earlier credential was dropped; run "principal rotate %s": %w`, principal.Name, err)
	}
	if dropsLater {
		principal.TransactionID, principal.Credentials = id, []client.Credential{credential}
		if id, err = connection.PutPrincipal(command.Context(), principal); err != nil {
			return fmt.Errorf(`%w; the new token is valid, and the earlier credentials may be too: run "principal update %s --drop-old-credentials"`, err, principal.Name)
		}
	}
	if !printer.JSON {
		fmt.Fprintf(command.ErrOrStderr(), "committed %s\n", id)
		if f.outputDirectory != "" {
			fmt.Fprintf(command.ErrOrStderr(), "Use it with: --credentials %s\n", cmdline.QuoteShellWord(f.outputDirectory))
		}
	}
	return nil
}

func (f *issueFlags) printCredential(printer *cmdline.ResultPrinter, name string, id client.TransactionID, token string) {
	if printer.JSON {
		printer.PrintJSON(struct {
			Name          string               `json:"name"`
			TransactionID client.TransactionID `json:"transaction_id,omitzero"`
			Token         string               `json:"token,omitempty"`
			Directory     string               `json:"directory,omitempty"`
		}{name, id, token, f.outputDirectory})
	} else if token != "" {
		fmt.Fprintln(printer, token)
	}
}

// mayHaveCommitted reports whether a change with the result err may have taken effect, in which case its secret is kept.
// A node that is busy or not serving knows nothing of an attempt that a proxy sent to another node.
func mayHaveCommitted(err error) bool {
	if dialErr, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && dialErr.Op == "dial" {
		return client.GetOutcome(err) == client.OutcomeUnknown
	}
	return err == nil || client.GetOutcome(err) == client.OutcomeUnknown || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded)
}
