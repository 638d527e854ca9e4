//go:build !linux

package localcluster

import "errors"

// EvictFiles needs Linux.
func (c *Cluster) EvictFiles() error {
	return errors.New("evicting files from the page cache needs Linux")
}
