package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/textfile"
)

// The files of a credentials directory, such as the one that "ledgerkv init"
// writes to DIR/admin. Each is optional.
const (
	AuthorityFileName   = "ca.crt"
	EndpointsFileName   = "endpoints"
	LedgerIDFileName    = "ledger_id"
	TokenFileName       = "token"
	CertificateFileName = "client.crt"
	KeyFileName         = "client.key"
	// MembersFileName is the only file that a client writes.
	MembersFileName = "discovered.json"
)

// CredentialFiles names the files with which a client trusts a cluster and
// authenticates to it. An empty field selects no file.
type CredentialFiles struct {
	// Authority holds the PEM certificates of the trusted CAs. The default is the system's roots.
	Authority string
	// Endpoints holds client URLs, one per line.
	Endpoints string
	// LedgerID holds Options.LedgerID.
	LedgerID string
	// Token holds a bearer token.
	Token string
	// Certificate and Key hold a client certificate and its key in PEM form.
	Certificate string
	Key         string
	// Members is Options.MembersFile. It need not exist.
	Members string
}

// FindCredentialFiles returns the files that exist in a credentials directory.
func FindCredentialFiles(directory string) (CredentialFiles, error) {
	var files CredentialFiles
	if info, err := os.Stat(directory); err != nil {
		return files, fmt.Errorf("find credentials: %w", err)
	} else if !info.IsDir() {
		return files, fmt.Errorf("find credentials: %s is a file, expected a directory", directory)
	}
	for name, field := range map[string]*string{
		AuthorityFileName: &files.Authority, EndpointsFileName: &files.Endpoints, TokenFileName: &files.Token,
		CertificateFileName: &files.Certificate, KeyFileName: &files.Key, LedgerIDFileName: &files.LedgerID,
	} {
		path := filepath.Join(directory, name)
		if _, err := os.Stat(path); err == nil {
			*field = path
		} else if !errors.Is(err, fs.ErrNotExist) {
			return files, fmt.Errorf("find credentials: %w", err)
		}
	}
	if files == (CredentialFiles{}) {
		return files, fmt.Errorf("find credentials: %s has none of the files %s, %s and %s", directory, AuthorityFileName, TokenFileName, CertificateFileName)
	}
	files.Members = filepath.Join(directory, MembersFileName)
	return files, nil
}

// LoadCredentials returns the Endpoints, MembersFile, LedgerID, Token and TLSConfig of a credentials directory.
func LoadCredentials(directory string) (Options, error) {
	files, err := FindCredentialFiles(directory)
	if err != nil {
		return Options{}, err
	}
	return files.LoadOptions()
}

// LoadOptions returns Endpoints, LedgerID, Token and TLSConfig from the files. Each
// handshake rereads the certificate, so it can be renewed in place for the same principal.
// A Client with these Options also follows the changes of the CA file.
func (f CredentialFiles) LoadOptions() (Options, error) {
	contents, rawContents := map[string]string{}, map[string][]byte{}
	for _, path := range []string{f.Authority, f.Endpoints, f.LedgerID, f.Token} {
		if path == "" {
			continue
		}
		content, err := os.ReadFile(path)
		if contents[path] = strings.TrimSpace(string(textfile.NormalizeText(content))); err == nil && contents[path] == "" {
			err = fmt.Errorf("%s is empty", path)
		}
		if err != nil {
			return Options{}, fmt.Errorf("load credentials: %w", err)
		}
		rawContents[path] = content
	}
	options := Options{Endpoints: strings.Fields(contents[f.Endpoints]), LedgerID: contents[f.LedgerID], Token: contents[f.Token], TLSConfig: &tls.Config{}, MembersFile: f.Members}
	if f.Authority != "" {
		roots, err := parseAuthorities(f.Authority, rawContents[f.Authority])
		if err != nil {
			return Options{}, fmt.Errorf("load credentials: %w", err)
		}
		options.TLSConfig.RootCAs, options.authority = roots, newAuthorityFile(f.Authority, roots)
	}
	if f.Certificate == "" && f.Key == "" {
		return options, nil
	}
	initial, err := f.loadKeyPair(os.ReadFile)
	if err != nil {
		return Options{}, fmt.Errorf("load client certificate %q with key %q: %w", f.Certificate, f.Key, err)
	}
	var lastLoaded atomic.Pointer[tls.Certificate]
	lastLoaded.Store(&initial)
	options.TLSConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		// The two files do not match while they are being replaced.
		if current, err := f.loadKeyPair(rereadFile); err == nil {
			lastLoaded.Store(&current)
		}
		return lastLoaded.Load(), nil
	}
	return options, nil
}

func (f CredentialFiles) loadKeyPair(readFile func(string) ([]byte, error)) (tls.Certificate, error) {
	var contents [2][]byte
	for index, path := range []string{f.Certificate, f.Key} {
		content, err := readFile(path)
		if err != nil {
			return tls.Certificate{}, err
		}
		if contents[index], err = textfile.NormalizePEM(content); err != nil {
			return tls.Certificate{}, fmt.Errorf("%s: %w", path, err)
		}
	}
	return tls.X509KeyPair(contents[0], contents[1])
}

// rereadFile reads only a regular file, since opening a named pipe again would block.
func rereadFile(path string) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	return os.ReadFile(path)
}

// reloadsCertificate reports whether two handshakes may authenticate with different certificates.
func (o *Options) reloadsCertificate() bool {
	return o.Token == "" && o.TLSConfig != nil && o.TLSConfig.GetClientCertificate != nil
}

// retryWithCurrentCertificate makes a refused certificate retryable if it may be
// outdated: a reused connection and a resumed session keep that of their first handshake.
func (c *Client) retryWithCurrentCertificate(link *connection, failure *Error) *Error {
	secured, isTLS := link.socket.(*tls.Conn)
	config := c.options.TLSConfig
	if failure.Code != ErrUnauthenticated || !isTLS || !c.options.reloadsCertificate() {
		return failure
	}
	link.endpoint.tlsConfig.Store(nil) // This drops the session, unless the cache is the caller's.
	c.pool.closeConnections(link.endpoint)
	if !link.lastUsed.IsZero() || secured.ConnectionState().DidResume && config.ClientSessionCache == nil {
		failure.Code = ErrUnavailable
	}
	return failure
}
