package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

// ErrUntrustedPeer marks a handshake whose other end is not the expected member.
var ErrUntrustedPeer = errors.New("untrusted peer certificate")

func (i *Identity) newConfig(minVersion uint16) *tls.Config {
	return &tls.Config{
		MinVersion: minVersion,
		// Small first records help browsers, and would cost a system call each here.
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &i.getMaterial().certificate, nil },
	}
}

// NewClientPortConfig accepts any client certificate, or none. The handshake
// proves possession of its key; the API decides whose it is.
func (i *Identity) NewClientPortConfig() *tls.Config {
	config := i.newConfig(tls.VersionTLS12)
	config.ClientAuth = tls.RequestClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error { return checkParsedSize(state.PeerCertificates) }
	return config
}

// NewPeerPortConfig accepts node certificates from a trusted CA. The caller
// checks the sender with CheckNodeName and CheckCallingMember, and can then state its refusal.
func (i *Identity) NewPeerPortConfig() *tls.Config {
	config := i.newConfig(tls.VersionTLS13)
	config.ClientAuth, config.SessionTicketsDisabled = tls.RequireAnyClientCert, true
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if err := CheckClientHello(hello); err != nil {
			return nil, err
		}
		return i.getPeerCertificate()
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !IsNodeCertificate(state.PeerCertificates[0]) {
			return fmt.Errorf("%w: it is not a node certificate", ErrUntrustedPeer)
		}
		_, err := i.verifyPeerChain(state.PeerCertificates)
		return err
	}
	return config
}

// verifyPeerChain requires validity by the local clock and, if that is known, by the majority's.
func (i *Identity) verifyPeerChain(presented []*x509.Certificate) ([]*x509.Certificate, error) {
	chain, err := i.getMaterial().verifyMemberChain(presented)
	if err != nil {
		return nil, err
	}
	return chain, i.checkMajorityTime(getExpiry(chain))
}

// NewPeerDialConfig accepts only member id, at whichever address it is dialled.
func (i *Identity) NewPeerDialConfig(id ledger.NodeID) *tls.Config {
	config := i.newConfig(tls.VersionTLS13)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return i.getPeerCertificate() }
	// This disables the check of the host name. VerifyConnection checks the chain and the URI.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		chain, err := i.verifyPeerChain(state.PeerCertificates)
		if err == nil {
			err = i.CheckNodeName(state.PeerCertificates[0], id)
		}
		if err == nil {
			err = i.checkDialedMember(id, state.PeerCertificates, chain)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUntrustedPeer, err)
		}
		i.peerChains.Store(id, chain)
		return nil
	}
	return config
}

// CloseWhenUntrusted makes config, which is for one connection with a peer, close socket once the peer's certificate
// chain has expired or its CA was removed. The caller closes done when the connection ends.
func (i *Identity) CloseWhenUntrusted(config *tls.Config, socket io.Closer, done <-chan struct{}) *tls.Config {
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyConnection(state); err != nil {
			return err
		}
		chain := &Chain{identity: i, presented: state.PeerCertificates, verify: (*material).verifyMemberChain}
		go func() {
			if err := chain.WaitUntilUntrusted(done); err != nil {
				i.logger.Warn("closing a connection whose peer certificate is no longer trusted", "subject", state.PeerCertificates[0].Subject.String(), "error", err)
				_ = socket.Close() // Its owner sees the next read fail.
			}
		}()
		return nil
	}
	return config
}
