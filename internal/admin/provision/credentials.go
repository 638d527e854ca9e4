package provision

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/network/pki"
)

// Credentials is the content of a directory that client.LoadCredentials reads.
// Empty fields give no file.
type Credentials struct {
	Authority []byte
	Endpoints []string
	LedgerID  string
	Token     string
	KeyPair   pki.KeyPair
}

// WriteCredentials creates directory, which only its owner can read. It must not exist.
func WriteCredentials(directory string, credentials Credentials) error {
	parent := filepath.Dir(filepath.Clean(directory))
	if err := durable.CreateDirectoryIfMissing(vfs.Default, parent, 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	var err error
	for name, content := range map[string]string{
		client.AuthorityFileName:   string(credentials.Authority),
		client.EndpointsFileName:   strings.Join(credentials.Endpoints, "\n"),
		client.LedgerIDFileName:    credentials.LedgerID,
		client.TokenFileName:       credentials.Token,
		client.CertificateFileName: string(credentials.KeyPair.Certificate),
		client.KeyFileName:         string(credentials.KeyPair.Key),
	} {
		if content != "" {
			err = errors.Join(err, createFile(filepath.Join(directory, name), []byte(strings.TrimSpace(content)+"\n"), 0o600))
		}
	}
	if err := errors.Join(err, durable.SyncDirectory(vfs.Default, directory), durable.SyncDirectory(vfs.Default, parent)); err != nil {
		return errors.Join(fmt.Errorf("write credentials: %w", err), os.RemoveAll(directory))
	}
	return nil
}
