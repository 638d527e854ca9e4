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
	var names []string
	for _, match := range regexp.MustCompile(`\(tests/cases/[^/)]+/(\w+)\.py\)`).FindAllStringSubmatch(readProse(t, "../KNOWN_ISSUES.md"), -1) {
		names = append(names, match[1])
	}
	require.ElementsMatch(t, strings.Fields(string(content)), names)
}
