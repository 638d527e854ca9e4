// Package overlay builds and tests modified copies of this module's source
// through the go command's -overlay flag. The working tree is never changed,
// and the product does not import this package.
//
// Invariant: a Patch applies completely or returns an error, so a build is
// never mistaken for a modified one.
package overlay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// ErrMismatch marks a Patch that no longer fits the source.
var ErrMismatch = errors.New("patch does not match the source")

// Replacement changes the only occurrence of Old in the file at Path.
type Replacement struct {
	// Path is relative to the module root, with forward slashes.
	Path     string
	Old, New string
}

// Patch is a set of source changes.
type Patch struct {
	// Replacements apply in order, each to the result of the previous ones.
	Replacements []Replacement
	// AddedFiles maps paths that do not exist to their content.
	AddedFiles map[string]string
}

// FindModuleRoot returns the directory of the module that contains the working directory.
func FindModuleRoot(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("run go env GOMOD: %w", err)
	}
	path := strings.TrimSpace(string(output))
	if filepath.Base(path) != "go.mod" {
		return "", fmt.Errorf("the working directory is in no Go module: GOMOD is %q", path)
	}
	return filepath.Dir(path), nil
}

// RenderFiles returns the new content of each changed or added file, by relative path.
func (p Patch) RenderFiles(moduleRoot string) (map[string]string, error) {
	files := map[string]string{}
	for path, content := range p.AddedFiles {
		if _, err := os.Lstat(filepath.Join(moduleRoot, path)); err == nil {
			return nil, fmt.Errorf("%w: added file %s already exists", ErrMismatch, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("add file: %w", err)
		}
		files[path] = content
	}
	for _, replacement := range p.Replacements {
		content, isLoaded := files[replacement.Path]
		if !isLoaded {
			original, err := os.ReadFile(filepath.Join(moduleRoot, replacement.Path))
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrMismatch, err)
			}
			content = string(original)
		}
		if count := strings.Count(content, replacement.Old); count != 1 {
			return nil, fmt.Errorf("%w: %s has %d occurrences of %q, expected 1", ErrMismatch, replacement.Path, count, replacement.Old)
		}
		files[replacement.Path] = strings.Replace(content, replacement.Old, replacement.New, 1)
	}
	return files, nil
}

// RunGo runs "go subcommand arguments..." in moduleRoot with the patch applied.
// It returns the combined output. If the go command fails, the error wraps
// an *exec.ExitError.
func (p Patch) RunGo(ctx context.Context, moduleRoot, subcommand string, arguments ...string) (output []byte, err error) {
	directory, err := os.MkdirTemp("", "ledgerkv-overlay-")
	if err != nil {
		return nil, fmt.Errorf("create the overlay directory: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	overlayPath, err := p.writeOverlay(moduleRoot, directory)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "go", append([]string{subcommand, "-overlay", overlayPath}, arguments...)...)
	// GOFLAGS patches the binary that a process test builds in moduleRoot.
	command.Dir, command.Env = moduleRoot, append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlayPath)
	if output, err = command.CombinedOutput(); err != nil {
		return output, fmt.Errorf("run go %s with arguments %q: %w", subcommand, arguments, err)
	}
	return output, nil
}

// writeOverlay returns the value for -overlay.
func (p Patch) writeOverlay(moduleRoot, outputDirectory string) (string, error) {
	files, err := p.RenderFiles(moduleRoot)
	if err != nil {
		return "", err
	}
	// The keys stay relative, so they match even if moduleRoot contains a symbolic link.
	copyPaths := map[string]string{}
	for path, content := range files {
		copyPath := filepath.Join(outputDirectory, fmt.Sprintf("%d-%s", len(copyPaths), filepath.Base(path)))
		if err := os.WriteFile(copyPath, []byte(content), 0o600); err != nil {
			return "", fmt.Errorf("write the patched copy of %s: %w", path, err)
		}
		copyPaths[path] = copyPath
	}
	encoded, err := json.Marshal(struct{ Replace map[string]string }{copyPaths})
	if err != nil {
		return "", fmt.Errorf("encode the overlay: %w", err)
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}
