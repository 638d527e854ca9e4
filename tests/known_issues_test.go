package tests

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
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

// A case may leave CI only while the test that stands in for it exists.
func TestCoveredCasesNameExistingCasesAndTests(t *testing.T) {
	definitionPattern := regexp.MustCompile(`(?m)^\s*(?:func|def) ((?:Test|Fuzz|test_)\w+)\(`)
	testNames := map[string]bool{}
	for _, path := range findRepositoryFiles(t, "*/*_test.go", "internal/*/*_test.go", "internal/*/*/*_test.go", "python/tests/*.py") {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range definitionPattern.FindAllSubmatch(source, -1) {
			testNames[string(match[1])] = true
		}
	}
	openCases, err := os.ReadFile("cases/open_cases.txt")
	require.NoError(t, err)
	coveredCases, err := os.ReadFile("cases/covered_cases.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(coveredCases)) {
		caseName, testName, _ := strings.Cut(strings.TrimSpace(line), " ")
		assert.Len(t, findRepositoryFiles(t, "tests/cases/*/"+caseName+".py"), 1)
		assert.NotContains(t, strings.Fields(string(openCases)), caseName)
		assert.True(t, testNames[testName], "case %s names the test %q, which does not exist", caseName, testName)
	}
}
