//go:build !linux

package transport

import "net"

func shortenRetransmissions(net.Conn) {}
