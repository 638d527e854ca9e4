package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"hubbard.example/ledgerkv/internal/base/textfile"
)

// The file names in a cluster directory and in a node directory.
const (
	AuthorityFileName = "ca.crt"
	// ClientAuthorityFileName is optional. Its CAs can issue no member's certificate.
	ClientAuthorityFileName = "client-ca.crt"
	AuthorityKeyFileName    = "ca.key"
	NodeCertificateFileName = "node.crt"
	NodeKeyFileName         = "node.key"
)

const (
	maxFileBytes         = 1 << 20
	certificateBlockType = "CERTIFICATE"
)

// CheckPrivateFile refuses a file that every user can access, or that its group can modify.
func CheckPrivateFile(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o027 != 0 {
		return fmt.Errorf("%s holds a secret but has mode %04o; run chmod 600 on it", path, mode)
	}
	return nil
}

func readFile(path string) ([]byte, error) {
	content, err := textfile.ReadLimited(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	if content, err = textfile.NormalizePEM(content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

func readKeyPair(certificatePath, keyPath string) (pair KeyPair, err error) {
	if pair.Certificate, err = readFile(certificatePath); err != nil {
		return pair, err
	}
	if err := CheckPrivateFile(keyPath); err != nil {
		return pair, err
	}
	pair.Key, err = readFile(keyPath)
	return pair, err
}

// ReadCertificates returns the certificates of a PEM file. There is at least one.
func ReadCertificates(path string) ([]*x509.Certificate, error) {
	content, err := readFile(path)
	if err != nil {
		return nil, err
	}
	certificates, err := parseCertificates(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certificates, nil
}

// ReadAuthorityFile returns a PEM file's certificates, without any key that it also holds.
func ReadAuthorityFile(path string) ([]byte, error) {
	certificates, err := ReadCertificates(path)
	return (&Authority{certificates: certificates}).EncodeCertificates(), err
}

// ReadCommonAuthorities returns the certificates that the file name holds in every one of
// directories. It returns nil if none has the file, and an error if they share no certificate.
func ReadCommonAuthorities(directories []string, name string) ([]byte, error) {
	var common []*x509.Certificate
	hasFile := false
	for index, directory := range directories {
		certificates, err := ReadCertificates(filepath.Join(directory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		hasFile = hasFile || err == nil
		common = slices.DeleteFunc(certificates, func(certificate *x509.Certificate) bool {
			return index > 0 && !slices.ContainsFunc(common, certificate.Equal)
		})
	}
	if hasFile && len(common) == 0 {
		return nil, fmt.Errorf("no CA is in the %s of all of %q; copy the current file into each of these directories", name, directories)
	}
	return (&Authority{certificates: common}).EncodeCertificates(), nil
}

func parseCertificates(content []byte) (certificates []*x509.Certificate, err error) {
	for block, remainder := pem.Decode(content); block != nil; block, remainder = pem.Decode(remainder) {
		if block.Type != certificateBlockType {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d: %w", len(certificates)+1, err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, errors.New("holds no PEM certificate")
	}
	return certificates, nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: der})
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
