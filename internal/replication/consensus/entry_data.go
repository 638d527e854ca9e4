package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Protocol Buffers allows fields in any order. An envelope ends with the data of its
// last entry, so that neither the sender nor the receiver copies a batch.

var (
	entriesField = new(raftpb.Message).ProtoReflect().Descriptor().Fields().ByName("entries").Number()
	dataField    = new(raftpb.Entry).ProtoReflect().Descriptor().Fields().ByName("Data").Number()
)

// appendEntryHead appends an element of a message's entries, up to the bytes of entry.Data.
func appendEntryHead(encodedMessage []byte, entry *raftpb.Entry) []byte {
	const maxHeadBytes = 32
	// Integer fields cannot fail to encode.
	head, _ := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, maxHeadBytes), &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type})
	head = appendBytesHead(head, dataField, len(entry.Data))
	return append(appendBytesHead(encodedMessage, entriesField, len(head)+len(entry.Data)), head...)
}

func appendBytesHead(buffer []byte, field protowire.Number, sizeBytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(sizeBytes))
}

// unmarshalMessage is proto.Unmarshal, but the data of a sole entry aliases encoding if it ends it.
func unmarshalMessage(encoding []byte, message *raftpb.Message) error {
	messageHead, encodedEntry := cutFinalField(encoding, entriesField)
	entryHead, data := cutFinalField(encodedEntry, dataField)
	if len(data) == 0 {
		return proto.Unmarshal(encoding, message)
	}
	entry := &raftpb.Entry{}
	if err := proto.Unmarshal(entryHead, entry); err != nil {
		return err
	}
	err := proto.Unmarshal(messageHead, message)
	entry.Data, message.Entries = data, []*raftpb.Entry{entry}
	return err
}

// cutFinalField returns nil values unless the first occurrence of field is a byte string that ends encoding.
func cutFinalField(encoding []byte, field protowire.Number) (head, value []byte) {
	for offset := 0; offset < len(encoding); {
		number, wireType, fieldBytes := protowire.ConsumeField(encoding[offset:])
		if fieldBytes < 0 || number == field && (wireType != protowire.BytesType || offset+fieldBytes < len(encoding)) {
			break
		}
		if number == field {
			_, _, tagBytes := protowire.ConsumeTag(encoding[offset:])
			value, _ = protowire.ConsumeBytes(encoding[offset+tagBytes:])
			return encoding[:offset], value
		}
		offset += fieldBytes
	}
	return nil, nil
}
