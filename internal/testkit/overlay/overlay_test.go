package overlay

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const originalSource = "package main\n\nfunc main() { println(\"original\", 1, 1) }\n"

func createModule(t *testing.T) string {
	moduleRoot := t.TempDir()
	for name, content := range map[string]string{"go.mod": "module example\n\ngo 1.26\n", "main.go": originalSource} {
		require.NoError(t, os.WriteFile(filepath.Join(moduleRoot, name), []byte(content), 0o600))
	}
	return moduleRoot
}

func TestRunGoAppliesPatchWithoutChangingSource(t *testing.T) {
	moduleRoot := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(createModule(t), moduleRoot))
	patch := Patch{
		Replacements: []Replacement{{"main.go", `"original"`, "first"}, {"main.go", "first, 1", "added, 2"}},
		AddedFiles:   map[string]string{"added.go": "package main\n\nconst added = \"patched\"\n"},
	}
	output, err := patch.RunGo(t.Context(), moduleRoot, "run", ".")
	require.NoError(t, err, "%s", output)
	require.Equal(t, "patched 2 1\n", string(output))

	source, err := os.ReadFile(filepath.Join(moduleRoot, "main.go"))
	require.NoError(t, err)
	require.Equal(t, originalSource, string(source))
	require.NoFileExists(t, filepath.Join(moduleRoot, "added.go"))
}

func TestRunGoReturnsCompilerOutput(t *testing.T) {
	patch := Patch{Replacements: []Replacement{{"main.go", `"original"`, "missing"}}}
	output, err := patch.RunGo(t.Context(), createModule(t), "build", ".")
	var exitError *exec.ExitError
	require.ErrorAs(t, err, &exitError)
	require.Contains(t, string(output), "undefined: missing")
}

func TestMismatchIsAnError(t *testing.T) {
	for expectedMessage, patch := range map[string]Patch{
		`main.go has 0 occurrences of "absent"`: {Replacements: []Replacement{{"main.go", "absent", ""}}},
		`main.go has 2 occurrences of "1"`:      {Replacements: []Replacement{{"main.go", "1", "2"}}},
		"renamed.go":                            {Replacements: []Replacement{{"renamed.go", "main", ""}}},
		"added file main.go already exists":     {AddedFiles: map[string]string{"main.go": ""}},
	} {
		_, err := patch.RunGo(t.Context(), createModule(t), "build", ".")
		require.ErrorIs(t, err, ErrMismatch)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestFindModuleRoot(t *testing.T) {
	moduleRoot, err := FindModuleRoot(t.Context())
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(moduleRoot, "internal", "testkit", "overlay", "overlay.go"))

	t.Chdir(t.TempDir())
	_, err = FindModuleRoot(t.Context())
	require.ErrorContains(t, err, "in no Go module")
}
