//go:build !linux

package localcluster

import "errors"

// ReserveCores needs Linux.
func ReserveCores(int, int) ([]string, error) {
	return nil, errors.New("pinning nodes to cores needs Linux")
}
