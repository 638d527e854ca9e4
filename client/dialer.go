package client

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// rotatingDialer starts at another IP address of a host after each timeout. A paused node
// accepts connections, so net.Dialer would select it for as long as the resolver lists it first.
type rotatingDialer struct {
	lookupHost    func(ctx context.Context, host string) ([]string, error)
	rotationCount atomic.Uint64
}

// rotateAddresses takes the rotationCount from the start of the attempt, so that concurrent attempts rotate once.
func (d *rotatingDialer) rotateAddresses(rotationCount uint64) {
	d.rotationCount.CompareAndSwap(rotationCount, rotationCount+1)
}

func (d *rotatingDialer) dialAddress(ctx context.Context, address string) (socket net.Conn, err error) {
	var dialer net.Dialer
	rotationCount := d.rotationCount.Load()
	if rotationCount == 0 {
		return dialer.DialContext(ctx, "tcp", address)
	}
	host, port, _ := net.SplitHostPort(address) // parseEndpoint has joined them.
	ipAddresses, err := d.lookupHost(ctx, host)
	slices.Sort(ipAddresses) // A resolver that rotates too could cancel the rotation.
	for index := range ipAddresses {
		if deadline, exists := ctx.Deadline(); exists {
			dialer.Timeout = time.Until(deadline) / time.Duration(len(ipAddresses)-index)
		}
		ipAddress := ipAddresses[(rotationCount+uint64(index))%uint64(len(ipAddresses))]
		if socket, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, port)); err == nil {
			break
		}
	}
	return socket, err
}
