package client

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// rotatingDialer starts at another IP address of a host after each failed attempt. A paused node, or a proxy without
// a node, accepts connections, so net.Dialer would select it for as long as the resolver lists it first.
type rotatingDialer struct {
	lookupHost    func(ctx context.Context, host string) ([]string, error)
	rotationCount atomic.Uint64
	// lastAddress is the IP address of the latest dial, and failedAddress its value at the latest rotation.
	lastAddress, failedAddress atomic.Pointer[string]
}

// rotateAddresses takes the rotationCount from before the dial, so that all connections to one address rotate once.
func (d *rotatingDialer) rotateAddresses(rotationCount uint64) {
	if lastAddress := d.lastAddress.Load(); d.rotationCount.CompareAndSwap(rotationCount, rotationCount+1) {
		d.failedAddress.Store(lastAddress)
	}
}

func (d *rotatingDialer) dialAddress(ctx context.Context, address string) (socket net.Conn, err error) {
	var dialer net.Dialer
	if d.rotationCount.Load() == 0 {
		if socket, err = dialer.DialContext(ctx, "tcp", address); err == nil {
			ipAddress, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
			d.lastAddress.Store(&ipAddress)
		}
		return socket, err
	}
	host, port, _ := net.SplitHostPort(address) // parseEndpoint has joined them.
	ipAddresses, err := d.lookupHost(ctx, host)
	slices.Sort(ipAddresses) // A resolver that rotates too could cancel the rotation.
	firstIndex := 0
	if failedAddress := d.failedAddress.Load(); failedAddress != nil {
		firstIndex = slices.Index(ipAddresses, *failedAddress) + 1
	}
	for index := range ipAddresses {
		if deadline, exists := ctx.Deadline(); exists {
			dialer.Timeout = time.Until(deadline) / time.Duration(len(ipAddresses)-index)
		}
		ipAddress := ipAddresses[(firstIndex+index)%len(ipAddresses)]
		d.lastAddress.Store(&ipAddress)
		if socket, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, port)); err == nil || ctx.Err() != nil {
			break
		}
		d.failedAddress.Store(&ipAddress)
	}
	return socket, err
}
