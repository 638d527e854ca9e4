package access

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
)

// Limits on a record. docs/operations/security.md lists them.
const (
	// MinTokenBytes refuses passwords: the ledger shows a token's unsalted hash to auditors.
	MinTokenBytes      = 32
	maxGrantCount      = 64
	MaxCredentialCount = 8
	maxPrefixBytes     = 1 << 10
	maxSubjectBytes    = 256

	recordFormatVersion = 1
)

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)
	hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// Credential identifies what a client presents, without any secret. Exactly one field is set.
type Credential struct {
	// TokenSHA256 is the hash of a bearer token's text, in hexadecimal.
	TokenSHA256 string `json:"token_sha256,omitempty"`
	// CertificateSHA256 is the hash of one DER certificate, whoever signed it.
	CertificateSHA256 string `json:"certificate_sha256,omitempty"`
	// CommonName matches every client certificate with this subject common name that the cluster's CA signed.
	CommonName string `json:"common_name,omitempty"`
}

// ComputeHash returns the value of TokenSHA256 or CertificateSHA256.
func ComputeHash(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:])
}

func (c Credential) checkCredential() error {
	hash := c.TokenSHA256 + c.CertificateSHA256
	switch {
	case (hash == "") == (c.CommonName == ""), c.TokenSHA256 != "" && c.CertificateSHA256 != "":
		return errors.New("expected exactly one of token_sha256, certificate_sha256 and common_name")
	case hash != "" && !hashPattern.MatchString(hash):
		// The value is not repeated: it may be the token itself.
		return fmt.Errorf("hash has %d characters, expected 64 lowercase hexadecimal digits", len(hash))
	case len(c.CommonName) > maxSubjectBytes || !utf8.ValidString(c.CommonName):
		return fmt.Errorf("common_name is %.40q, expected at most %d bytes of UTF-8", c.CommonName, maxSubjectBytes)
	}
	return nil
}

// RateLimit bounds what each node serves a principal. A rate of 0 is no bound.
type RateLimit struct {
	RequestsPerSecond uint64 `json:"requests_per_second,omitzero"`
	BytesPerSecond    uint64 `json:"bytes_per_second,omitzero"`
}

// Record is the value of a principal's key.
type Record struct {
	Name        string       `json:"name"`
	Grants      []Grant      `json:"grants"`
	Credentials []Credential `json:"credentials"`
	// RateLimit is zero below cluster version 3: a node of release 0.2.0 takes a record with an unknown field for revoked.
	RateLimit RateLimit `json:"rate_limit,omitzero"`
	// Revoked is final, so a name in the ledger and in a request ID means one
	// party forever. A revoked record has no grant and no credential.
	Revoked bool `json:"revoked"`
}

type storedRecord struct {
	FormatVersion int `json:"format_version"`
	Record
}

// CheckName returns an error unless name can be a principal's.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name is %.80q, expected 1 to 64 ASCII letters, digits, '.', '_', '@' or '-', starting with a letter or digit", name)
	}
	return nil
}

// Validate returns an error that names the first invalid field.
func (r *Record) Validate() error {
	if err := CheckName(r.Name); err != nil {
		return err
	}
	switch {
	case r.Revoked && len(r.Grants)+len(r.Credentials) > 0:
		return errors.New("a revoked principal has grants or credentials, expected none")
	case len(r.Grants) > maxGrantCount:
		return fmt.Errorf("grants: has %d elements, the limit is %d", len(r.Grants), maxGrantCount)
	case !r.Revoked && (len(r.Credentials) == 0 || len(r.Credentials) > MaxCredentialCount):
		return fmt.Errorf("credentials: has %d elements, expected 1 to %d", len(r.Credentials), MaxCredentialCount)
	}
	for index, grant := range r.Grants {
		if grant.Rights == 0 {
			return fmt.Errorf("grants[%d].rights: is empty, expected some of %v", index, rightNames)
		}
		if len(grant.Prefix) > maxPrefixBytes || !utf8.ValidString(grant.Prefix) {
			return fmt.Errorf("grants[%d].prefix: is %.40q, expected at most %d bytes of UTF-8", index, grant.Prefix, maxPrefixBytes)
		}
	}
	for index, credential := range r.Credentials {
		if err := credential.checkCredential(); err != nil {
			return fmt.Errorf("credentials[%d]: %w", index, err)
		}
	}
	return nil
}

// Encode returns the stored form of a valid record.
func (r *Record) Encode() []byte {
	value, err := json.Marshal(storedRecord{recordFormatVersion, *r})
	if err != nil {
		panic(fmt.Sprintf("encode the validated record of principal %q: %v", r.Name, err))
	}
	return value
}

// DecodeRecord parses and validates what Encode wrote.
func DecodeRecord(value []byte) (Record, error) {
	var stored storedRecord
	err := json.Unmarshal(value, &stored, json.RejectUnknownMembers(true))
	if err == nil && stored.FormatVersion != recordFormatVersion {
		err = fmt.Errorf("format_version is %d, this release supports %d", stored.FormatVersion, recordFormatVersion)
	}
	if err == nil {
		err = stored.Validate()
	}
	if err != nil {
		return Record{}, fmt.Errorf("decode principal record: %w", err)
	}
	return stored.Record, nil
}

// IsEqual reports whether both records have the same stored form.
func (r *Record) IsEqual(other *Record) bool {
	return r.Name == other.Name && r.Revoked == other.Revoked && r.RateLimit == other.RateLimit && slices.Equal(r.Grants, other.Grants) && slices.Equal(r.Credentials, other.Credentials)
}

// HasRight reports whether some grant, for any prefix, has one of rights.
func (r *Record) HasRight(rights Rights) bool {
	return slices.ContainsFunc(r.Grants, func(grant Grant) bool { return grant.Rights&rights != 0 })
}

// allowsPrefix reports whether one grant has one of rights on every key that begins with prefix.
func (r *Record) allowsPrefix(rights Rights, prefix string) bool {
	return slices.ContainsFunc(r.Grants, func(grant Grant) bool {
		return grant.Rights&rights != 0 && strings.HasPrefix(prefix, grant.Prefix)
	})
}

// IncludesGrants reports whether r allows everything that other allows.
func (r *Record) IncludesGrants(other *Record) bool {
	for _, grant := range other.Grants {
		for right := Read; right <= Create; right <<= 1 {
			if grant.Rights&right != 0 && !r.allowsPrefix(right, grant.Prefix) && (right != Create || !r.allowsPrefix(Write, grant.Prefix)) {
				return false
			}
		}
	}
	return true
}
