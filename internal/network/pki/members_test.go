package pki

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// memberFixture has node 1, whose ca.crt holds every CA, and a server at the address of node 2.
type memberFixture struct {
	t            *testing.T
	genesis      *ledger.Genesis
	signers      map[ledger.NodeID]*ledger.Signer
	authorities  []*Authority
	node         *Identity
	address      string
	majorityTime time.Time
	// server answers at address, unless it is nil.
	server atomic.Pointer[Identity]
}

func newMemberFixture(t *testing.T) *memberFixture {
	genesis, keys, err := ledger.NewGenesis("test", 1<<20, 1000, []ledger.NodeID{1, 2, 3}, ledger.NewTimestamp(time.Now()), rand.Reader)
	require.NoError(t, err)
	f := &memberFixture{t: t, genesis: genesis, signers: map[ledger.NodeID]*ledger.Signer{}}
	for id, key := range keys {
		f.signers[id], err = ledger.NewSigner(genesis, key)
		require.NoError(t, err)
	}
	for _, name := range []string{"members", "other members", "clients"} {
		f.authorities = append(f.authorities, createAuthority(t, name, DefaultValidity))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	f.address = listener.Addr().String()
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			if server := f.server.Load(); server != nil {
				_ = tls.Server(socket, server.NewPeerPortConfig()).Handshake() // The dialer reports the result.
			}
			socket.Close()
		}
	}()
	f.restartNode()
	return f
}

func (f *memberFixture) restartNode() {
	options := MemberOptions{
		Signer: f.signers[1], GetMajorityTime: func() time.Time { return f.majorityTime }, OnPeerKeysChanged: func() {},
		FindMember: func(id ledger.NodeID) (ledger.Member, string) {
			if id == 2 {
				return f.genesis.Members[1], f.address
			}
			return ledger.Member{}, ""
		},
	}
	if f.node != nil {
		options.PeerKeys = f.node.ListPeerKeys()
	}
	f.node = f.createIdentity(1, f.authorities[0])
	f.node.RequireMembers(options)
}

// createIdentity returns a new TLS key without a proof, as a node of release 0.3.0 has.
func (f *memberFixture) createIdentity(id ledger.NodeID, issuer *Authority) *Identity {
	pair, err := issuer.IssueNodeCertificate(f.genesis.LedgerID, id, nil, time.Hour)
	require.NoError(f.t, err)
	directory, trusted := f.t.TempDir(), []byte{}
	for _, authority := range f.authorities {
		trusted = append(trusted, authority.EncodeCertificates()...)
	}
	for name, content := range map[string][]byte{AuthorityFileName: trusted, NodeCertificateFileName: pair.Certificate, NodeKeyFileName: pair.Key} {
		require.NoError(f.t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	identity, err := LoadIdentity(directory, f.genesis.LedgerID, id, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	return identity
}

// withSigner returns the TLS key of identity, with a proof by signer or, if that is nil, without one.
func (f *memberFixture) withSigner(identity *Identity, signer *ledger.Signer) *Identity {
	loaded, err := LoadIdentity(identity.directory, identity.ledgerID, identity.nodeID, identity.logger)
	require.NoError(f.t, err)
	if signer != nil {
		loaded.RequireMembers(MemberOptions{Signer: signer, GetMajorityTime: time.Now})
	}
	return loaded
}

func (f *memberFixture) getPresented(identity *Identity) (presented []*x509.Certificate) {
	certificate, err := identity.getPeerCertificate()
	require.NoError(f.t, err)
	presented, err = x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	require.NoError(f.t, err)
	return presented
}

func (f *memberFixture) checkCaller(id ledger.NodeID, presented []*x509.Certificate) error {
	if err := f.node.NewPeerPortConfig().VerifyConnection(tls.ConnectionState{PeerCertificates: presented}); err != nil {
		return err
	}
	return f.node.CheckCallingMember(f.t.Context(), id, presented)
}

func (f *memberFixture) checkServer(presented []*x509.Certificate) error {
	return f.node.NewPeerDialConfig(2).VerifyConnection(tls.ConnectionState{PeerCertificates: presented})
}

// Node 2 is upgraded, goes back and is renewed at random, and node 1 restarts. An impostor has certificates for node 2, but not its signing key.
func TestOnlyTheHolderOfAMemberKeyIsAdmitted(t *testing.T) {
	for seed := range uint64(10) {
		random, f := mathrand.New(mathrand.NewPCG(seed, 1)), newMemberFixture(t)
		issuer, hasProven := f.authorities[random.IntN(2)], false
		var signer *ledger.Signer
		member := f.createIdentity(2, issuer)
		for step := range 25 {
			description := fmt.Sprintf("seed %d, step %d", seed, step)
			switch random.IntN(4) {
			case 0:
				signer = []*ledger.Signer{nil, f.signers[2]}[random.IntN(2)]
			case 1:
				// A node that went back keeps its CA, or takes that of node 1.
				if signer != nil || !hasProven {
					issuer = f.authorities[random.IntN(2)]
				} else if random.IntN(2) == 0 {
					issuer = f.authorities[0]
				}
				member = f.createIdentity(2, issuer)
			case 2:
				f.restartNode()
			}
			member, hasProven = f.withSigner(member, signer), hasProven || signer != nil
			f.server.Store(member)
			if random.IntN(2) == 0 {
				require.NoError(t, f.checkCaller(2, f.getPresented(member)), "the member calls, %s", description)
			} else {
				require.NoError(t, f.checkServer(f.getPresented(member)), "the member answers, %s", description)
			}

			// The impostor sends no proof, that of another member, or a copy of the member's.
			impostorIssuer := f.authorities[random.IntN(3)]
			impostor := f.withSigner(f.createIdentity(2, impostorIssuer), []*ledger.Signer{nil, f.signers[3]}[random.IntN(2)])
			presented := append(f.getPresented(impostor), f.getPresented(member)[1:]...)
			isForeign := impostorIssuer == f.authorities[2]
			if random.IntN(2) == 0 {
				f.server.Store(nil)
			} else if isForeign && hasProven {
				f.server.Store(impostor)
				require.ErrorIs(t, f.checkServer(presented), ErrUnprovenMember, "the impostor answers, %s", description)
			}
			require.ErrorIs(t, f.checkCaller(2, presented), ErrUnprovenMember, "the impostor calls, %s", description)
			if isForeign || impostorIssuer == issuer {
				err := f.checkCaller(9, f.getPresented(f.createIdentity(9, impostorIssuer)))
				require.Equal(t, isForeign, err != nil, "an unknown node calls, %s: %v", description, err)
			}
		}
	}
}

func TestUnknownMemberIsAdmittedOnlyWithItsProof(t *testing.T) {
	f := newMemberFixture(t)
	member := f.getPresented(f.withSigner(f.createIdentity(3, f.authorities[1]), f.signers[3]))
	impostor := append(f.getPresented(f.createIdentity(3, f.authorities[2])), member[1:]...)
	require.ErrorIs(t, f.checkCaller(3, member), ErrUnprovenMember)
	require.ErrorIs(t, f.node.AdmitProvenMember(f.genesis.Members[2], impostor), ErrUnprovenMember)
	require.NoError(t, f.node.AdmitProvenMember(f.genesis.Members[2], member))
	require.NoError(t, f.checkCaller(3, member))
	require.ErrorIs(t, f.checkCaller(3, impostor), ErrUnprovenMember)
}

func TestPeerCertificateExpiresAtTheMajorityTime(t *testing.T) {
	f := newMemberFixture(t)
	presented := f.getPresented(f.withSigner(f.createIdentity(2, f.authorities[0]), f.signers[2]))
	require.NoError(t, cmp.Or(f.checkCaller(2, presented), f.checkServer(presented)))
	f.majorityTime = time.Now().Add(2 * time.Hour)
	require.ErrorContains(t, f.checkCaller(2, presented), "majority")
	require.ErrorContains(t, f.checkServer(presented), "majority")
	open := &Chain{identity: f.node, presented: presented, verify: (*material).verifyMemberChain}
	done := make(chan struct{})
	close(done)
	require.ErrorContains(t, open.WaitUntilUntrusted(done), "majority")
}

func TestClientPortBoundsTheParsedSizeOfAChain(t *testing.T) {
	verifyConnection := loadTestIdentity(t, createAuthority(t, "members", time.Hour)).NewClientPortConfig().VerifyConnection
	checkChain := func(certificateCount int, template x509.Certificate) error {
		pair, err := createKeyPair(&template, time.Hour, nil)
		require.NoError(t, err)
		presented, err := parseCertificates(pair.Certificate)
		require.NoError(t, err)
		return verifyConnection(tls.ConnectionState{PeerCertificates: slices.Repeat(presented, certificateCount)})
	}
	require.NoError(t, checkChain(10, *newLeafTemplate("gate", x509.ExtKeyUsageClientAuth)))
	require.NoError(t, checkChain(1, x509.Certificate{DNSNames: slices.Repeat([]string{"a"}, 1000)}))
	require.Error(t, checkChain(80, x509.Certificate{}))
	for _, template := range []x509.Certificate{
		{URIs: slices.Repeat([]*url.URL{{}}, 1000)},
		{DNSNames: slices.Repeat([]string{"a"}, 5000)},
		{OCSPServer: slices.Repeat([]string{"a"}, 2500)},
		{ExtKeyUsage: slices.Repeat([]x509.ExtKeyUsage{x509.ExtKeyUsageAny}, 5000)},
	} {
		require.ErrorContains(t, checkChain(1, template), "when parsed")
	}
	require.Error(t, CheckClientHello(&tls.ClientHelloInfo{SupportedProtos: make([]string, maxProtocolCount+1)}))
}

// endlessConnection fills every buffer until it is closed.
type endlessConnection struct {
	net.Conn
	isClosed bool
}

func (*endlessConnection) Read(buffer []byte) (int, error) { return len(buffer), nil }

func (c *endlessConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestLargeHandshakesCountAsSeveralConnections(t *testing.T) {
	const maxCount = 64
	var limit AdmissionLimit
	random, readBytes := mathrand.New(mathrand.NewPCG(1, 1)), map[*endlessConnection]int{}
	for range 500 {
		socket := new(endlessConnection)
		connection := limit.AdmitConnection(socket, maxCount)
		readBytes[socket], _ = connection.Read(make([]byte, random.IntN(maxHandshakeBytes)))
		require.False(t, socket.isClosed)
		if random.IntN(4) == 0 {
			require.NoError(t, connection.Close())
		}
		weight := 0
		for socket, byteCount := range readBytes {
			if !socket.isClosed && byteCount >= largeHandshakeBytes {
				weight += byteCount / weightUnitBytes
			} else if !socket.isClosed {
				weight++
			}
		}
		require.LessOrEqual(t, weight, maxCount, "weight of the open connections")
		require.Equal(t, weight, limit.weight)
	}
}
