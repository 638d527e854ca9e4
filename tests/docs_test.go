package tests

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern      = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpanPattern       = regexp.MustCompile("`[^`\n]*`")
	linkPattern           = regexp.MustCompile(`\]\(([^)#]*)(?:#([^)]*))?\)`)
	headingPattern        = regexp.MustCompile(`(?m)^#+ (.+?)\r?$`)
	punctuationPattern    = regexp.MustCompile(`[^\pL\pN _-]`)
	testCitationPattern   = regexp.MustCompile("`(?:([a-z]+)/)?(Test\\w+)`")
	testDefinitionPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

func TestDocumentationLinksResolve(t *testing.T) {
	linkCount := 0
	for _, page := range findRepositoryFiles(t, "*.md", "docs/*.md", "docs/*/*.md", "experiments/*.md", "journal/README.md") {
		text := codeSpanPattern.ReplaceAllString(readProse(t, page), "")
		for _, match := range linkPattern.FindAllStringSubmatch(text, -1) {
			path, anchor := match[1], match[2]
			if strings.Contains(path, "://") {
				continue
			}
			linkCount++
			target := filepath.Join(filepath.Dir(page), cmp.Or(path, filepath.Base(page)))
			if _, err := os.Stat(target); assert.NoError(t, err, "link in %s", page) && anchor != "" {
				assert.Contains(t, listAnchors(t, target), anchor, "link from %s to %s", page, target)
			}
		}
	}
	require.Positive(t, linkCount)
}

// A citation is a prefix of a test's name, after an optional package; the default is the simulator.
func TestGuaranteesCiteExistingTests(t *testing.T) {
	namesByPackage := map[string][]string{}
	for _, path := range findRepositoryFiles(t, "*/*_test.go", "internal/*/*_test.go", "internal/*/*/*_test.go") {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		packageName := filepath.Base(filepath.Dir(path))
		for _, match := range testDefinitionPattern.FindAllSubmatch(source, -1) {
			namesByPackage[packageName] = append(namesByPackage[packageName], string(match[1]))
		}
	}
	var citations [][]string
	for _, page := range findRepositoryFiles(t, "docs/reference/guarantees.md", "docs/*/rejoin.md", "docs/internals/storage-faults.md") {
		citations = append(citations, testCitationPattern.FindAllStringSubmatch(readProse(t, page), -1)...)
	}
	require.NotEmpty(t, citations)
	for _, citation := range citations {
		packageName, prefix := cmp.Or(citation[1], "simulation"), citation[2]
		hasPrefix := func(name string) bool { return strings.HasPrefix(name, prefix) }
		assert.True(t, slices.ContainsFunc(namesByPackage[packageName], hasPrefix), "package %s has no test with prefix %s", packageName, prefix)
	}
}

// findRepositoryFiles expands patterns relative to the repository root. Each must match a file.
func findRepositoryFiles(t *testing.T, patterns ...string) (paths []string) {
	t.Helper()
	for _, pattern := range patterns {
		matches, err := filepath.Glob(filepath.Join("..", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, matches, "pattern %s", pattern)
		paths = append(paths, matches...)
	}
	return paths
}

// readProse returns a Markdown file without its fenced code blocks.
func readProse(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

// listAnchors returns the anchors that GitHub derives from the headings of a Markdown file.
func listAnchors(t *testing.T, path string) (anchors []string) {
	t.Helper()
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		heading := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(heading, " ", "-"))
	}
	return anchors
}
