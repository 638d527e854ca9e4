package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"
)

// The second round trip of a handshake is an activation, with little-endian integers:
//
//	kind      byte
//	sessionID uint64   unless kind is plainActivation
//
// and an acknowledgement, like all later bytes to the dialer:
//
//	received uint64   bytes of the session that the peer holds, or unknownSession
const (
	acknowledgementBytes = 8
	unknownSession       = math.MaxUint64
)

type activationKind byte

const (
	// plainActivation starts an exit connection, or a stream of release 0.2.0, which ends with its connection.
	plainActivation activationKind = 'A'
	startSession    activationKind = 'N'
	resumeSession   activationKind = 'R'
)

var errUnknownSession = errors.New("the peer no longer has the session")

type activation struct {
	kind      activationKind
	sessionID uint64
}

// requestActivation performs the second round trip, and returns the first acknowledgement.
func requestActivation(connection net.Conn, peer *peerState, request activation) (receivedBytes uint64, err error) {
	sentAt := time.Now()
	if err := connection.SetDeadline(sentAt.Add(peer.getTimeouts().handshake)); err != nil {
		return 0, err
	}
	encoding := []byte{byte(request.kind)}
	if request.kind != plainActivation {
		encoding = binary.LittleEndian.AppendUint64(encoding, request.sessionID)
	}
	if _, err := connection.Write(encoding); err != nil {
		return 0, err
	}
	if receivedBytes, err = readAcknowledgement(connection); err != nil {
		return 0, err
	}
	peer.meter.Lock()
	peer.meter.RecordHandshake(sentAt, time.Now())
	peer.lastAttemptAt = time.Time{}
	peer.meter.Unlock()
	peer.handshakeTimeoutCount.Store(0)
	if receivedBytes == unknownSession {
		return 0, errUnknownSession
	}
	return receivedBytes, connection.SetDeadline(time.Time{})
}

func readActivation(reader io.Reader) (activation, error) {
	var buffer [8]byte
	if _, err := io.ReadFull(reader, buffer[:1]); err != nil {
		return activation{}, err
	}
	switch kind := activationKind(buffer[0]); kind {
	case plainActivation:
		return activation{kind: kind}, nil
	case startSession, resumeSession:
		_, err := io.ReadFull(reader, buffer[:])
		return activation{kind, binary.LittleEndian.Uint64(buffer[:])}, err
	default:
		return activation{}, fmt.Errorf("activation byte is %#x, expected %#x, %#x or %#x", kind, plainActivation, startSession, resumeSession)
	}
}

func writeAcknowledgement(writer io.Writer, receivedBytes uint64) error {
	_, err := writer.Write(binary.LittleEndian.AppendUint64(nil, receivedBytes))
	return err
}

func readAcknowledgement(reader io.Reader) (receivedBytes uint64, err error) {
	var buffer [acknowledgementBytes]byte
	_, err = io.ReadFull(reader, buffer[:])
	return binary.LittleEndian.Uint64(buffer[:]), err
}
