//go:build !linux

package iofault

func exchangeDirectories(path, siblingPath string) error {
	return exchangeByRenames(path, siblingPath)
}
