package forward

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// CorrelationID identifies one request to the node that forwarded it.
type CorrelationID struct {
	// Submission starts at a random number in each process, so a reply to an
	// earlier process matches nothing.
	Submission uint64
	Index      int
}

func appendCorrelationID(buffer []byte, correlationID CorrelationID) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, correlationID.Submission), correlationID.Index)
}

func readCorrelationID(decoder *codec.Decoder) CorrelationID {
	return CorrelationID{Submission: decoder.ReadUvarint(), Index: int(decoder.ReadUvarint())}
}

// Request is a client's request on its way to the leader. It always has a
// request ID: the client's, or a reserved one.
type Request struct {
	CorrelationID CorrelationID
	WaitAccepted  bool
	// Reserved is set if the entry node chose ClientID and Number. They then
	// stay out of the ledger.
	Reserved  bool
	Principal []byte
	// AuthorizedAt and Credential are those of transaction.Request.
	AuthorizedAt ledger.Version
	Credential   transaction.Credential
	ClientID     []byte
	Number       uint64
	Order        transaction.Order
	Origin       transaction.Origin
	CreateOnly   transaction.WriteSet
	// Content is the output of transaction.Request.AppendContent.
	Content []byte
	// Findings, unless empty, holds what the entry node has read for Content. Package lookup encodes it.
	Findings []byte
}

// AppendClientKey appends the request table's key for the client. That of a reserved ID starts with a byte that no principal has.
func (r *Request) AppendClientKey(buffer []byte, version ledger.ClusterVersion) []byte {
	if r.Reserved {
		return append(append(buffer, 0xff), r.ClientID...)
	}
	return transaction.AppendClientKey(buffer, version, r.Principal, r.ClientID)
}

// The first byte after the correlation ID. A leader below cluster version 3 accepts only flagWaitAccepted.
const (
	flagWaitAccepted = 1 << 0
	// flagOrdered adds Order.After to the end of the request.
	flagOrdered = 1 << 1
	originShift = 2
	originMask  = 3 << originShift
	// flagCredential adds Credential.CertificateSHA256, which may be empty, after that.
	flagCredential = 1 << 4
	// flagFindings adds Findings after that.
	flagFindings = 1 << 5
	// flagCreateOnly adds CreateOnly after that.
	flagCreateOnly = 1 << 6
	knownFlags     = flagCreateOnly | flagFindings | flagCredential | flagWaitAccepted | flagOrdered | originMask
)

func (r *Request) appendEncoding(buffer []byte) []byte {
	flags := byte(r.Origin) << originShift
	if r.WaitAccepted {
		flags |= flagWaitAccepted
	}
	if r.Order.IsOrdered {
		flags |= flagOrdered
	}
	if r.Credential.IsStated {
		flags |= flagCredential
	}
	if len(r.Findings) > 0 {
		flags |= flagFindings
	}
	if len(r.CreateOnly) > 0 {
		flags |= flagCreateOnly
	}
	buffer = codec.AppendBool(append(appendCorrelationID(buffer, r.CorrelationID), flags), r.Reserved)
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, r.Principal), r.ClientID)
	buffer = codec.AppendUvarint(buffer, r.AuthorizedAt)
	buffer = codec.AppendBytes(codec.AppendUvarint(buffer, r.Number), r.Content)
	if r.Order.IsOrdered {
		buffer = codec.AppendUvarint(buffer, r.Order.After)
	}
	if r.Credential.IsStated {
		buffer = codec.AppendBytes(buffer, r.Credential.CertificateSHA256)
	}
	if len(r.Findings) > 0 {
		buffer = codec.AppendBytes(buffer, r.Findings)
	}
	if len(r.CreateOnly) > 0 {
		buffer = codec.AppendBytes(buffer, []byte(r.CreateOnly))
	}
	return buffer
}

func readRequest(decoder *codec.Decoder) Request {
	correlationID, flags := readCorrelationID(decoder), decoder.ReadUint8()
	request := Request{
		CorrelationID: correlationID,
		WaitAccepted:  flags&flagWaitAccepted != 0,
		Origin:        transaction.Origin(flags & originMask >> originShift),
		Reserved:      decoder.ReadBool(),
		Principal:     decoder.ReadBytes(),
		ClientID:      decoder.ReadBytes(),
		AuthorizedAt:  ledger.Version(decoder.ReadUvarint()),
		Number:        decoder.ReadUvarint(),
		Content:       decoder.ReadBytes(),
	}
	if flags&^knownFlags != 0 || request.Origin > transaction.OriginEarlier {
		decoder.Fail("unknown request flags %#x", flags)
	}
	if flags&flagOrdered != 0 {
		request.Order = transaction.Order{IsOrdered: true, After: decoder.ReadUvarint()}
	}
	if flags&flagCredential != 0 {
		request.Credential = transaction.Credential{IsStated: true, CertificateSHA256: string(decoder.ReadBytes())}
	}
	if flags&flagFindings != 0 {
		if request.Findings = decoder.ReadBytes(); len(request.Findings) == 0 {
			decoder.Fail("findings are empty")
		}
	}
	if flags&flagCreateOnly != 0 {
		if request.CreateOnly = decoder.ReadBytes(); len(request.CreateOnly) == 0 {
			decoder.Fail("the set of create-only writes is empty")
		}
	}
	return request
}

// DecodeRequests decodes the body of a message. The leader executes the
// requests of one message in order. They alias body.
func DecodeRequests(body []byte) ([]Request, error) {
	const minRequestBytes = 8
	decoder := codec.NewDecoder(body)
	requests := make([]Request, decoder.ReadCount(minRequestBytes))
	for index := range requests {
		requests[index] = readRequest(&decoder)
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode forwarded requests: %w", err)
	}
	return requests, nil
}

// EncodeRequests returns the message.
func EncodeRequests(requests []Request) []byte {
	const estimatedHeaderBytes = 32
	sizeBytes := estimatedHeaderBytes
	for index := range requests {
		sizeBytes += requests[index].GetSizeBytes() + estimatedHeaderBytes
	}
	buffer := codec.AppendUvarint(append(make([]byte, 0, sizeBytes), byte(cluster.RequestsMessage)), len(requests))
	for index := range requests {
		buffer = requests[index].appendEncoding(buffer)
	}
	return buffer
}

// GetSizeBytes returns the size of the request's variable-length fields.
func (r *Request) GetSizeBytes() int {
	return len(r.Principal) + len(r.ClientID) + len(r.Content) + len(r.Findings) + len(r.Credential.CertificateSHA256)
}

// Reply is the leader's answer to one Request.
type Reply struct {
	CorrelationID CorrelationID
	Result        transaction.Result
}

// hasSumsFlag is set in the code of a reply that ends with Sums. Only a node that sent an addition receives one.
const hasSumsFlag = 0x80

const estimatedReplyBytes = 24

// EncodeReplies returns the message.
func EncodeReplies(replies []Reply) []byte {
	return AppendReplies(append(make([]byte, 0, (len(replies)+1)*estimatedReplyBytes), byte(cluster.RepliesMessage)), replies)
}

// AppendReplies appends the input of DecodeReplies.
func AppendReplies(buffer []byte, replies []Reply) []byte {
	buffer = codec.AppendUvarint(buffer, len(replies))
	for _, reply := range replies {
		buffer = append(appendCorrelationID(buffer, reply.CorrelationID), byte(reply.Result.Code))
		codeOffset := len(buffer) - 1
		buffer = codec.AppendUvarint(transaction.AppendOutcomeID(buffer, reply.Result.ID, reply.Result.RefusedAt), reply.Result.ConditionIndex)
		if reply.Result.Sums != "" {
			buffer[codeOffset] |= hasSumsFlag
			buffer = codec.AppendBytes(buffer, reply.Result.Sums)
		}
		if reply.Result.Code == transaction.OutOfOrder {
			buffer = codec.AppendUvarint(buffer, reply.Result.LastNumber)
		}
	}
	return buffer
}

// DecodeReplies decodes the body of a message.
func DecodeReplies(body []byte) ([]Reply, error) {
	const minReplyBytes = 6
	decoder := codec.NewDecoder(body)
	replies := make([]Reply, decoder.ReadCount(minReplyBytes))
	for index := range replies {
		correlationID, code := readCorrelationID(&decoder), decoder.ReadUint8()
		id, refusedAt := transaction.ReadOutcomeID(&decoder)
		replies[index] = Reply{CorrelationID: correlationID, Result: transaction.Result{
			Code:           transaction.ResultCode(code &^ hasSumsFlag),
			ID:             id,
			RefusedAt:      refusedAt,
			ConditionIndex: uint32(decoder.ReadUvarint()),
		}}
		if code&hasSumsFlag != 0 {
			replies[index].Result.Sums = transaction.Sums(decoder.ReadBytes())
		}
		if replies[index].Result.Code == transaction.OutOfOrder {
			replies[index].Result.LastNumber = decoder.ReadUvarint()
		}
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode replies: %w", err)
	}
	return replies, nil
}

// EncodeCancellation returns the message that withdraws the unevaluated requests of submissions.
func EncodeCancellation(submissions []uint64) []byte {
	buffer := codec.AppendUvarint([]byte{byte(cluster.CancelMessage)}, len(submissions))
	for _, submission := range submissions {
		buffer = codec.AppendUvarint(buffer, submission)
	}
	return buffer
}

// DecodeCancellation decodes the body of a message.
func DecodeCancellation(body []byte) ([]uint64, error) {
	decoder := codec.NewDecoder(body)
	submissions := make([]uint64, decoder.ReadCount(1))
	for index := range submissions {
		submissions[index] = decoder.ReadUvarint()
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode cancellation: %w", err)
	}
	return submissions, nil
}
