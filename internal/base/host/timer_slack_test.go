package host

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The call does nothing in a test binary, which has cgo. In a release, it waits for a thread on a hung file system while all others are stopped.
func TestNoSystemCallRunsOnAllThreads(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	require.Contains(t, paths, "timer_slack_linux.go")
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if name, isName := node.(*ast.Ident); isName {
				require.False(t, strings.HasPrefix(name.Name, "AllThreadsSyscall"), "%s stops all threads", path)
			}
		}
	}
}
