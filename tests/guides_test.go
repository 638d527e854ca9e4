//go:build process

package tests

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

var guideBlockPattern = regexp.MustCompile("(?ms)^```(\\w+)\n(.*?)^```")

// A guide's sh blocks run in one shell. Each text block is the end of the output of the sh block before it.
func TestGuidesPrintTheDocumentedOutput(t *testing.T) {
	t.Parallel()
	const blockSeparator = "END OF BLOCK"
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	for _, name := range []string{"tutorial", "guides/offline-scanner", "guides/secondary-index", "guides/consistent-report", "guides/customs-hold", "guides/custody-at-a-time"} {
		t.Run(filepath.Base(name), func(t *testing.T) {
			page, err := os.ReadFile(filepath.Join("..", "docs", name+".md"))
			require.NoError(t, err)
			directory := t.TempDir()
			require.NoError(t, os.Symlink(cluster.GetConfigDirectory(), filepath.Join(directory, "cluster")))
			require.NoError(t, os.Symlink(cluster.Nodes[0].DataDirectory, filepath.Join(directory, "data")))

			script := []string{`python_command=("$@"); python3() { "${python_command[@]}" "$@"; }`}
			var pythonCommand, expectedOutputs []string
			for _, block := range guideBlockPattern.FindAllStringSubmatch(string(page), -1) {
				switch language, content := block[1], block[2]; language {
				case "python":
					pythonCommand = getPythonCommand(t)
					require.NoError(t, os.WriteFile(filepath.Join(directory, "scanner.py"), []byte(content), 0o600))
				case "text":
					script = append(script, "echo "+blockSeparator)
					expectedOutputs = append(expectedOutputs, content)
				default:
					script = append(script, content)
				}
			}
			require.NotEmpty(t, expectedOutputs)

			var stderr strings.Builder
			command := exec.CommandContext(ctx, "bash", append([]string{"-ec", strings.Join(script, "\n"), name}, pythonCommand...)...)
			command.Dir, command.Stderr = directory, &stderr
			command.Env = []string{"PATH=" + filepath.Dir(binaryPath) + ":" + os.Getenv("PATH"), "TMPDIR=" + directory, "LEDGERKV_CREDENTIALS=" + cluster.AdminDirectory}
			output, err := command.Output()
			require.NoError(t, err, "%s%s", output, &stderr)
			outputs := strings.Split(string(output), blockSeparator+"\n")
			for index, expected := range expectedOutputs {
				require.Regexp(t, `(^|\n)`+regexp.QuoteMeta(expected)+`$`, outputs[index], "%s", &stderr)
			}
		})
	}
}
