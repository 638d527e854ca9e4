//go:build process

package tests

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// driverVariable holds the command line of a third client's driver, which then is the only one under test.
const driverVariable = "LEDGERKV_CONFORMANCE_DRIVER"

var buildGoDriver = sync.OnceValues(func() (string, error) {
	path := filepath.Join(filepath.Dir(binaryPath), "godriver")
	// The paths in the overlay of a mutation are relative to the module's root.
	if output, err := exec.Command("go", "-C", "..", "build", "-o", path, "./internal/testkit/conformance/godriver").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return path, nil
})

var findClientPython = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("python3", "-c", "import sys; print(sys.executable, end=''); sys.exit(sys.version_info < (3, 10))").Output()
})

// getPythonCommand returns a command line that can import the client.
func getPythonCommand(t *testing.T, arguments ...string) []string {
	interpreter, err := findClientPython()
	if err != nil {
		t.Skip("needs python3, version 3.10 or later")
	}
	packagePath, err := filepath.Abs("../python")
	require.NoError(t, err)
	cachePath := filepath.Join(filepath.Dir(binaryPath), "pycache")
	return append([]string{"env", "PYTHONDONTWRITEBYTECODE=", "PYTHONPYCACHEPREFIX=" + cachePath, "PYTHONPATH=" + packagePath, string(interpreter)}, arguments...)
}

// clientFeature is an optional part of the suite. docs/reference/writing-a-client.md describes each.
type clientFeature string

const (
	featureCore           clientFeature = "core"
	featureOutbox         clientFeature = "outbox"
	featureOutboxRepair   clientFeature = "outbox-repair"
	featureOutboxUpgrade  clientFeature = "outbox-upgrade"
	featureDiscovery      clientFeature = "discovery"
	featureSuccession     clientFeature = "succession"
	featureSlowLinks      clientFeature = "slow-links"
	featureAdministration clientFeature = "administration"
)

// omittedFeaturesVariable lists the features that the client of driverVariable lacks, separated by spaces.
const omittedFeaturesVariable = "LEDGERKV_CONFORMANCE_OMIT"

func hasFeature(language string, feature clientFeature) bool {
	switch language {
	case "external":
		return !slices.Contains(strings.Fields(os.Getenv(omittedFeaturesVariable)), string(feature))
	case "java":
		return slices.Contains([]clientFeature{featureCore, featureOutbox, featureOutboxRepair, featureDiscovery, featureSuccession}, feature)
	case "typescript":
		return slices.Contains([]clientFeature{featureCore, featureDiscovery, featureSuccession}, feature)
	}
	return true
}

// hasOutbox is for a test of the core, or its subtest, that also uses the outbox of a client that has one.
func hasOutbox(t *testing.T) bool {
	return hasFeature(strings.Split(t.Name(), "/")[1], featureOutbox)
}

func listDriverLanguages(feature clientFeature) []string {
	languages := []string{"go", "python", "java", "typescript"}
	if strings.TrimSpace(os.Getenv(driverVariable)) != "" {
		languages = []string{"external"}
	}
	return slices.DeleteFunc(languages, func(language string) bool { return !hasFeature(language, feature) })
}

func runBuild(program string, arguments ...string) error {
	if output, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

const (
	javaLibraryPath    = "/usr/share/java/okhttp.jar:/usr/share/java/okio.jar:/usr/share/java/gson.jar"
	typeScriptCompiler = "../typescript/node_modules/.bin/tsc"
)

var buildJavaDriver = sync.OnceValues(func() ([]string, error) {
	directory := filepath.Join(filepath.Dir(binaryPath), "java")
	// A driver runs briefly beside many others, so it gets one collector thread and only the first compiler.
	command := []string{"java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xshare:auto", "-XX:-UsePerfData", "-cp", directory + "/*:" + javaLibraryPath, "example.hubbard.ledgerkv.ConformanceDriver"}
	return command, runBuild("../java/build", "--with-driver", directory)
})

var buildTypeScriptDriver = sync.OnceValues(func() ([]string, error) {
	directory := filepath.Join(filepath.Dir(binaryPath), "typescript")
	return []string{"node", filepath.Join(directory, "test", "conformance_driver.js")}, runBuild(typeScriptCompiler, "--project", "../typescript", "--outDir", directory)
})

func getDriverCommand(t *testing.T, language string) []string {
	requirePaths := func(remedy string, paths ...string) {
		for _, path := range paths {
			if _, err := os.Stat(path); err != nil {
				t.Skipf("needs %s: %s", path, remedy)
			}
		}
	}
	var command []string
	var err error
	switch language {
	case "external":
		return strings.Fields(os.Getenv(driverVariable))
	case "python":
		return getPythonCommand(t, "../python/tests/conformance_driver.py")
	case "java":
		requirePaths("install the packages that docs/reference/java.md names", append(filepath.SplitList(javaLibraryPath), "/usr/bin/javac")...)
		command, err = buildJavaDriver()
	case "typescript":
		requirePaths("run npm ci in typescript/", typeScriptCompiler)
		command, err = buildTypeScriptDriver()
	default:
		command = make([]string, 1)
		command[0], err = buildGoDriver()
	}
	require.NoError(t, err)
	return command
}

type clientTest func(ctx context.Context, t *testing.T, program []string)

func runWithEachClient(t *testing.T, run clientTest) {
	runWithClientsThatHave(t, featureCore, run)
}

func runWithClientsThatHave(t *testing.T, feature clientFeature, run clientTest) {
	t.Parallel()
	for _, language := range listDriverLanguages(feature) {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			program := getDriverCommand(t, language)
			run(newContext(t), t, program)
		})
	}
}
