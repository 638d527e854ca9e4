//go:build !linux && !darwin

package client

import "net"

func isReadable(net.Conn) bool { return false }
