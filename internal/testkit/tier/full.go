//go:build process

package tier

// IsFull is true under the build tag process.
const IsFull = true
