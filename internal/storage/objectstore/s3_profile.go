package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"hubbard.example/ledgerkv/internal/base/textfile"
)

const maxCredentialsFileBytes = 16 << 20

var (
	sectionPattern = regexp.MustCompile(`^\[\s*([^\]]*?)\s*\]`)
	settingPattern = regexp.MustCompile(`(?i)^(aws_access_key_id|aws_secret_access_key|aws_session_token|credential_process|sso_role_name)\s*[=:]\s*(.*)$`)
	quotedPattern  = regexp.MustCompile(`^("[^"]*"|'[^']*')$`)
	// trailingCommentPattern matches what some AWS tools read as a comment, and others as part of the value.
	trailingCommentPattern = regexp.MustCompile(`\s[#;]`)
)

// profileSource is a file, and the names that the selected profile can have in it, in order of precedence.
type profileSource struct {
	path         string
	sectionNames []string
}

func listProfileSources(credentialsFile string) []profileSource {
	profile := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	if credentialsFile != "" {
		return []profileSource{{credentialsFile, []string{profile, "profile " + profile}}}
	}
	getPath := func(variable, name string) string {
		if home, err := os.UserHomeDir(); err == nil {
			return cmp.Or(os.Getenv(variable), filepath.Join(home, ".aws", name))
		}
		return os.Getenv(variable)
	}
	configNames := []string{"profile " + profile}
	if profile == "default" {
		configNames = append(configNames, profile)
	}
	return []profileSource{{getPath("AWS_SHARED_CREDENTIALS_FILE", "credentials"), []string{profile}}, {getPath("AWS_CONFIG_FILE", "config"), configNames}}
}

// readStaticCredentials returns the profile's key pair exactly as it is written. Without one, it returns the credential_process that applies, if any.
// The library's INI parser cuts a value at # and ;, and interprets backquotes, \ and %(name)s.
func readStaticCredentials(credentialsFile string) (_ credentials.Value, process string, _ error) {
	var hasPrecedingSetting bool
	for _, source := range listProfileSources(credentialsFile) {
		content, err := textfile.ReadLimited(source.path, maxCredentialsFileBytes)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return credentials.Value{}, "", err
		}
		for _, name := range source.sectionNames {
			settings, err := parseCredentialSettings(string(textfile.NormalizeText(content)), name)
			if err != nil {
				return credentials.Value{}, "", err
			}
			if keyID, secret := settings["aws_access_key_id"], settings["aws_secret_access_key"]; keyID != "" && secret != "" {
				return credentials.Value{AccessKeyID: keyID, SecretAccessKey: secret, SessionToken: settings["aws_session_token"], SignerType: credentials.SignatureV4}, "", nil
			}
			process = cmp.Or(process, settings["credential_process"])
			hasPrecedingSetting = hasPrecedingSetting || settings["aws_access_key_id"]+settings["aws_secret_access_key"]+settings["sso_role_name"] != ""
		}
	}
	if strings.ContainsAny(process, "#;") {
		return credentials.Value{}, "", errors.New("credential_process contains # or ;, which would end the command; move the command to a script")
	}
	if hasPrecedingSetting {
		process = ""
	}
	return credentials.Value{}, process, nil
}

// parseCredentialSettings returns the settings of settingPattern in one section. Its errors quote no value.
func parseCredentialSettings(text, sectionName string) (map[string]string, error) {
	settings, isSelected := map[string]string{}, false
	for index, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		if section := sectionPattern.FindStringSubmatch(line); section != nil {
			isSelected = section[1] == sectionName
		}
		setting := settingPattern.FindStringSubmatch(line)
		if !isSelected || setting == nil {
			continue
		}
		name, value := strings.ToLower(setting[1]), setting[2]
		if quotedPattern.MatchString(value) {
			value = value[1 : len(value)-1]
		} else if trailingCommentPattern.MatchString(value) {
			return nil, fmt.Errorf("line %d: %s has # or ; after white space; move a comment to a line of its own, or put the whole value in quotes", index+1, name)
		}
		if previous, exists := settings[name]; exists && previous != value {
			return nil, fmt.Errorf("line %d: %s has a second value in the same profile", index+1, name)
		}
		settings[name] = value
	}
	return settings, nil
}
