package main

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"

	"golang.org/x/net/dns/dnsmessage"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

// newMockResolver answers every query in this process, with configuration.HostAddresses.
func newMockResolver(configuration conformance.Configuration) *net.Resolver {
	var queryCount atomic.Int64
	listAddresses := func() []string {
		addresses, firstIndex := configuration.HostAddresses, 0
		if configuration.RotatesAddresses {
			firstIndex = int(queryCount.Add(1)-1) % len(addresses)
		}
		return slices.Concat(addresses[firstIndex:], addresses[:firstIndex])
	}
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go answerQuery(remote, listAddresses)
		return local, nil
	}}
}

// answerQuery serves one query of DNS over TCP. After any error, the resolver sees the closed socket.
func answerQuery(socket net.Conn, listAddresses func() []string) {
	defer socket.Close()
	var sizeBytes uint16
	if binary.Read(socket, binary.BigEndian, &sizeBytes) != nil {
		return
	}
	var message dnsmessage.Message
	if query, err := io.ReadAll(io.LimitReader(socket, int64(sizeBytes))); err != nil || message.Unpack(query) != nil {
		return
	}
	message.Response, message.Authoritative = true, true
	if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
		for _, address := range listAddresses() {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()},
			})
		}
	}
	if answer, err := message.Pack(); err == nil {
		_, _ = socket.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...)) // The resolver reports a missing answer.
	}
}
