package cluster

import (
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// NormalizeAddress returns the same text for every spelling of a HOST:PORT. Any other text stays as it is.
func NormalizeAddress(address string) string {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil {
		return address
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(strings.ToLower(host), strconv.FormatUint(port, 10))
}
