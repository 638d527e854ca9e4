package tests

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesNameExactlyTheOpenCases(t *testing.T) {
	content, err := os.ReadFile("cases/open_cases.txt")
	require.NoError(t, err)
	_, section, found := strings.Cut(readProse(t, "../README.md"), "\n## Known issues\n")
	require.True(t, found)
	section, _, _ = strings.Cut(section, "\n## ")
	var names []string
	for _, match := range regexp.MustCompile(`\(tests/cases/[^/)]+/(\w+)\.py\)`).FindAllStringSubmatch(section, -1) {
		names = append(names, match[1])
	}
	require.ElementsMatch(t, strings.Fields(string(content)), names)
}
