//go:build process

package main

import (
	"errors"
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/overlay"
)

// newImporter reads the export data of the unchanged packages.
func newImporter(t *testing.T, fileSet *token.FileSet) types.Importer {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-f", "{{.ImportPath}}={{.Export}}", "../../../cmd/ledgerkv", "../simulation").Output()
	require.NoError(t, err)
	exportPaths := map[string]string{}
	for line := range strings.Lines(string(output)) {
		importPath, exportPath, _ := strings.Cut(strings.TrimSpace(line), "=")
		exportPaths[importPath] = exportPath
	}
	return importer.ForCompiler(fileSet, "gc", func(importPath string) (io.ReadCloser, error) { return os.Open(exportPaths[importPath]) })
}

// parsePatchedPackage takes directory and the keys of patchedFiles relative to moduleRoot.
// It drops the function bodies of unchanged files, whose check would take most of the time.
func parsePatchedPackage(t *testing.T, fileSet *token.FileSet, moduleRoot, directory string, patchedFiles map[string]string) (files []*ast.File) {
	listing, err := build.ImportDir(filepath.Join(moduleRoot, directory), 0)
	require.NoError(t, err)
	for _, name := range listing.GoFiles {
		var source any
		if content, isPatched := patchedFiles[path.Join(directory, name)]; isPatched {
			source = content
		}
		file, err := parser.ParseFile(fileSet, filepath.Join(listing.Dir, name), source, parser.SkipObjectResolution)
		require.NoError(t, err)
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && source == nil {
				function.Body = nil
			}
		}
		files = append(files, file)
	}
	return files
}

func TestEveryMutationAppliesAndHasValidTypes(t *testing.T) {
	moduleRoot, err := overlay.FindModuleRoot(t.Context())
	require.NoError(t, err)
	names, fileSet := map[string]bool{}, token.NewFileSet()
	packages := newImporter(t, fileSet)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			require.False(t, names[m.name], "duplicate name")
			names[m.name] = true
			require.NotEmpty(t, m.edits)
			require.NotEmpty(t, m.test)
			require.NotEmpty(t, m.expectedFailure)
			patchedFiles, err := m.getPatch().RenderFiles(moduleRoot)
			require.NoError(t, err)
			// An edit of one package may use what another edit adds to a second one.
			directory := path.Dir(m.edits[0].Path)
			if !slices.ContainsFunc(m.edits, func(edit overlay.Replacement) bool { return path.Dir(edit.Path) != directory }) {
				checker := types.Config{Importer: packages, Error: func(err error) {
					for filePath := range patchedFiles {
						assert.NotContains(t, err.Error(), filePath+":")
					}
				}}
				_, _ = checker.Check(directory, fileSet, parsePatchedPackage(t, fileSet, moduleRoot, directory, patchedFiles), nil)
			}
		})
	}
}

func TestOnlyTheExpectedFailureKillsAMutation(t *testing.T) {
	m := mutation{expectedFailure: "P1: lost write"}
	exitError := &exec.ExitError{}
	for expected, run := range map[verdict]struct {
		output string
		err    error
	}{
		verdictKilled:            {"--- FAIL: TestExample\nP1: lost write", exitError},
		verdictSurvived:          {"P1: lost write\nok", nil},
		verdictNotApplied:        {"", overlay.ErrMismatch},
		verdictNotCompiled:       {"\"P1: lost write\" is not used\nFAIL example [build failed]", exitError},
		verdictUnexpectedFailure: {"panic: test timed out", exitError},
		verdictNotRun:            {"", errors.New("no space left on device")},
	} {
		require.Equal(t, expected, classifyRun(m, run.output, run.err))
		var report strings.Builder
		err := reportResults(&report, []mutation{m}, []result{{verdict: expected}}, false)
		require.Equal(t, expected == verdictKilled, err == nil, "verdict=%s error=%v", expected, err)
		require.Contains(t, report.String(), expected)
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for message, parsed := range map[string]options{
		"-parallel is 0": {},
		"parse -run":     {parallelCount: 1, namePattern: "("},
		"matches none":   {parallelCount: 1, namePattern: "^$"},
	} {
		require.ErrorContains(t, checkMutations(t.Context(), mutations, parsed, io.Discard), message)
	}
}
