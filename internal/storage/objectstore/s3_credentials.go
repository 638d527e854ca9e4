package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

var (
	// syntaxErrorPattern matches the start of the parser's errors that go on to quote a line of the file.
	syntaxErrorPattern = regexp.MustCompile(`^(key-value delimiter not found|empty key name|missing closing key quote|unclosed section)`)
	// noProfilePattern matches the errors, other than a missing file, of a host without a default profile.
	noProfilePattern = regexp.MustCompile(`^(section "default" does not exist|\$HOME is not defined)$`)
)

// newCredentials implements Options.CredentialsFile. The library's chain of
// providers is unsuitable: it discards their errors and sends anonymous requests.
func newCredentials(credentialsFile string) *credentials.Credentials {
	environment := new(credentials.EnvAWS)
	if value, _ := environment.RetrieveWithCredContext(nil); credentialsFile == "" && !value.SignerType.IsAnonymous() { // It cannot fail.
		return credentials.New(environment)
	}
	return credentials.New(fileProvider{&credentials.FileAWSCredentials{Filename: credentialsFile}})
}

// fileProvider reads a profile. Its errors hold no secret, because every principal can see them in a node's status.
type fileProvider struct {
	*credentials.FileAWSCredentials
}

func (p fileProvider) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	value, process, err := readStaticCredentials(p.Filename)
	if process != "" {
		if value, err = runCredentialProcess(process, credentialProcessTimeout); err == nil {
			p.SetExpiration(value.Expiration, credentials.DefaultExpiryWindow)
		}
	} else if err == nil && value.AccessKeyID == "" {
		value, err = p.FileAWSCredentials.RetrieveWithCredContext(context)
	}
	if err == nil && value.AccessKeyID == "" && p.Filename != "" {
		err = errors.New("the profile has no aws_access_key_id and no credential_process that returns one")
	}
	if err == nil {
		return value, nil
	}
	pathErr, _ := errors.AsType[*fs.PathError](err)
	isFileMissing := pathErr != nil && pathErr.Op == "open" && errors.Is(err, fs.ErrNotExist)
	if p.Filename == "" && os.Getenv("AWS_PROFILE") == "" && (isFileMissing || noProfilePattern.MatchString(err.Error())) {
		return credentials.Value{SignerType: credentials.SignatureAnonymous}, nil
	}
	if kind := syntaxErrorPattern.FindString(err.Error()); kind != "" {
		err = errors.New("a line is malformed: " + kind)
	}
	return value, fmt.Errorf("load credentials from %s: %w", cmp.Or(p.Filename, "the default AWS files"), err)
}
