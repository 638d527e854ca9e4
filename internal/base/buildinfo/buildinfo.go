// Package buildinfo identifies the running build.
package buildinfo

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// Version is the release. CHANGELOG.md has a section for it, which is "Unreleased" while it ends in -dev.
const Version = "0.4.0-dev"

// Describe returns the release, the commit if the build recorded one, the compiler and the platform.
func Describe() string {
	const revisionLength = 12
	var commit, modified string
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			switch {
			case setting.Key == "vcs.revision":
				commit = fmt.Sprintf("commit %.*s, ", revisionLength, setting.Value)
			case setting.Key == "vcs.modified" && setting.Value == "true":
				modified = "modified, "
			}
		}
	}
	return fmt.Sprintf("%s (%s%s, %s/%s)", Version, commit+modified, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
