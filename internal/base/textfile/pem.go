package textfile

import (
	"bytes"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const pemBoundaryText = `(BEGIN|END) ((TRUSTED|X509|RSA|EC|ENCRYPTED) )?(CERTIFICATE|PRIVATE KEY)`

var (
	// pemBoundaryPattern also matches a boundary that has lost a part, but not its words within other text.
	pemBoundaryPattern = regexp.MustCompile(fmt.Sprintf(`--%[1]s|\b%[1]s--|^\W*%[1]s\W*($|MII)|^-----BEGIN$`, pemBoundaryText))
	pemLineSeparator   = strings.NewReplacer("\r\n", "\n", "\r", "\n", "----------BEGIN", "-----\n-----BEGIN")
)

// NormalizePEM returns the PEM blocks of content in canonical form, or an error if one is damaged, which pem.Decode would skip.
// content may concatenate files in UTF-8 and UTF-16, with any line endings. Lines that start with # and text between blocks are ignored.
func NormalizePEM(content []byte) (normalized []byte, err error) {
	// PEM is ASCII, so this removes byte order marks, the high bytes of UTF-16, and the Ctrl-Z that the Windows copy command appends.
	content = slices.DeleteFunc(bytes.Clone(content), func(value byte) bool { return value == 0 || value == 0x1a || value >= 0x80 })
	var blockLines []string
	blockNumber := 1
	for line := range strings.Lines(pemLineSeparator.Replace(string(content))) {
		switch line = strings.TrimSpace(line); {
		case strings.HasPrefix(line, "#"):
		case blockLines == nil && strings.HasPrefix(line, "-----BEGIN "):
			blockLines = []string{line}
		case blockLines != nil && strings.HasPrefix(line, "-----"), pemBoundaryPattern.MatchString(line):
			block, _ := pem.Decode([]byte(strings.Join(append(blockLines, line), "\n")))
			if block == nil || block.Type == "CERTIFICATE" && !isCompleteDER(block.Bytes) {
				return nil, fmt.Errorf("PEM block %d is damaged: expected a BEGIN line, complete base64 data and a matching END line", blockNumber)
			}
			if strings.HasSuffix(block.Type, " CERTIFICATE") {
				return nil, fmt.Errorf(`PEM block %d has the type %.40q, expected CERTIFICATE; convert it with "openssl x509"`, blockNumber, block.Type)
			}
			normalized, blockLines = append(normalized, pem.EncodeToMemory(block)...), nil
			blockNumber++
		case blockLines != nil:
			blockLines = append(blockLines, line)
		}
	}
	if blockLines != nil {
		return nil, fmt.Errorf("PEM block %d is damaged: it has no END line", blockNumber)
	}
	return normalized, nil
}

func isCompleteDER(encoded []byte) bool {
	remainder, err := asn1.Unmarshal(encoded, &asn1.RawValue{})
	return err == nil && len(remainder) == 0
}
