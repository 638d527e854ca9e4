// Package tier tells a test whether it runs in the default tier, which must pass within
// five minutes on two cores, or in the full tier, which the build tag process selects.
package tier

import "testing"

// SkipUnlessFull skips a test that takes several seconds, unless the full tier runs.
func SkipUnlessFull(t testing.TB) {
	t.Helper()
	if !IsFull {
		t.Skip("this slow test needs the build tag process")
	}
}

// Select returns fullValue in the full tier, and otherwise defaultValue.
func Select[T any](defaultValue, fullValue T) T {
	if IsFull {
		return fullValue
	}
	return defaultValue
}
