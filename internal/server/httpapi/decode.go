package httpapi

import (
	"slices"
	"strconv"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// maxLabelBytes keeps the public ID of a session within the limit of a client ID.
const maxLabelBytes = transaction.MaxClientIDBytes - len(ledger.SessionMarker) - ledger.HashedIDDigits

// The fields of a transaction.
const (
	fieldClientID = iota
	fieldRequestNumber
	fieldConditions
	fieldWrites
	fieldSession
	fieldAfter
	fieldFirstLedger
	fieldLegacyOutbox
)

// The fields of a condition and of a write.
const (
	fieldKey = iota
	fieldValue
	fieldValueBase64
	fieldTransactionID
	fieldExists
	fieldPrefix
	fieldDelete = fieldTransactionID
	// firstAdditionField is the index of additionFields in writeFields.
	firstAdditionField = fieldDelete + 1
)

var (
	transactionFields = []string{
		fieldClientID: "client_id", fieldRequestNumber: "request_number", fieldConditions: "conditions", fieldWrites: "writes",
		fieldSession: "session", fieldAfter: "after", fieldFirstLedger: "first_ledger", fieldLegacyOutbox: "legacy_outbox",
	}
	conditionFields = []string{fieldKey: "key", fieldValue: "value", fieldValueBase64: "value_base64", fieldTransactionID: "transaction_id", fieldExists: "exists", fieldPrefix: "prefix"}
	writeFields     = append([]string{fieldKey: "key", fieldValue: "value", fieldValueBase64: "value_base64", fieldDelete: "delete"}, additionFields...)
	multiGetFields  = []string{"keys"}
)

// decoder decodes request bodies and checks each field. What it returns stays valid
// until resetBuffers, also across further calls.
type decoder struct {
	scanner
	conditions []transaction.Condition
	writes     []transaction.Write
	keys       [][]byte
	// operationCount counts the conditions and writes of the current transaction.
	operationCount int
}

// resetBuffers prepares d for reuse. It frees the buffers if the arena exceeds maxRetainedBytes.
func (d *decoder) resetBuffers(maxRetainedBytes int) {
	if cap(d.arena) > maxRetainedBytes {
		*d = decoder{}
		return
	}
	clear(d.conditions)
	clear(d.writes)
	clear(d.keys)
	d.arena, d.conditions, d.writes, d.keys = d.arena[:0], d.conditions[:0], d.writes[:0], d.keys[:0]
}

func (d *decoder) decodeTransaction(body []byte) (transaction.Request, *service.Error) {
	var request transaction.Request
	var secret []byte
	firstConditionIndex, firstWriteIndex := len(d.conditions), len(d.writes)
	d.operationCount = 0
	failure := d.readDocument(body, transactionFields, func(fieldIndex int) (failure *service.Error) {
		switch fieldIndex {
		case fieldClientID:
			request.ClientID, failure = d.readCheckedString(service.CheckClientID)
		case fieldRequestNumber:
			request.Number, failure = d.readRequestNumber()
		case fieldConditions:
			failure = d.readArray(d.readCondition)
		case fieldWrites:
			failure = d.readArray(d.readWrite)
		case fieldSession:
			secret, failure = d.readCheckedString(service.CheckSession)
		case fieldAfter:
			request.Order, failure = d.readOrder()
		case fieldLegacyOutbox:
			request.IsLegacyOutboxEntry, failure = d.readBool()
		case fieldFirstLedger:
			request.FirstLedger, failure = d.readCheckedString(service.CheckFirstLedger)
		}
		return failure
	})
	if failure == nil && secret != nil {
		request.ClientID, failure = d.buildSessionID(request.ClientID, secret)
	}
	if failure == nil {
		request.Conditions = slices.Clip(d.conditions[firstConditionIndex:])
		request.Writes = slices.Clip(d.writes[firstWriteIndex:])
	}
	return request, failure
}

// buildSessionID returns a slice of the arena. The secret goes no further than this.
func (d *decoder) buildSessionID(label, secret []byte) ([]byte, *service.Error) {
	if len(label) > maxLabelBytes {
		return nil, service.NewError(service.CodeInvalidRequest, "client_id: has %d bytes, expected at most %d with a session", len(label), maxLabelBytes)
	}
	startOffset := len(d.arena)
	d.arena = ledger.AppendHashedID(append(d.arena, label...), ledger.SessionMarker, secret)
	return slices.Clip(d.arena[startOffset:]), nil
}

func (d *decoder) readCondition() *service.Error {
	var condition transaction.Condition
	var prefix []byte
	predicateCount := 0
	failure := d.readOperation(conditionFields, &condition.Key, func(fieldIndex int) (failure *service.Error) {
		if fieldIndex == fieldPrefix {
			prefix, failure = d.readCheckedString(service.CheckKey)
			return failure
		}
		predicateCount++
		switch fieldIndex {
		case fieldValue, fieldValueBase64:
			condition.Kind = transaction.ValueEquals
			condition.Value, failure = d.readValue(fieldIndex)
		case fieldTransactionID:
			condition.Kind = transaction.IDEquals
			condition.ID, failure = d.readTransactionID()
		case fieldExists:
			var exists bool
			condition.Kind = transaction.KeyAbsent
			if exists, failure = d.readBool(); exists {
				condition.Kind = transaction.KeyExists
			}
		}
		return failure
	})
	if failure != nil {
		return failure
	}
	switch {
	case predicateCount != 1:
		return service.NewError(service.CodeInvalidRequest, ": has %d of value, value_base64, transaction_id and exists, expected exactly one", predicateCount)
	case prefix == nil:
	case condition.Key == nil && condition.Kind == transaction.KeyExists:
		condition = transaction.Condition{Kind: transaction.PrefixExists, Key: prefix}
	case condition.Key == nil && condition.Kind == transaction.KeyAbsent:
		condition = transaction.Condition{Kind: transaction.PrefixAbsent, Key: prefix}
	default:
		return service.NewError(service.CodeInvalidRequest, ": has prefix, expected exists as its only other field")
	}
	d.conditions = append(d.conditions, condition)
	return nil
}

func (d *decoder) readWrite() *service.Error {
	var write transaction.Write
	var addition additionBuilder
	actionCount := 0
	failure := d.readOperation(writeFields, &write.Key, func(fieldIndex int) (failure *service.Error) {
		if fieldIndex >= firstAdditionField {
			return addition.readField(&d.scanner, fieldIndex-firstAdditionField)
		}
		if fieldIndex != fieldDelete {
			write.Value, failure = d.readValue(fieldIndex)
			actionCount++
		} else if write.Delete, failure = d.readBool(); write.Delete {
			actionCount++
		}
		return failure
	})
	if failure == nil && addition.fields != 0 {
		write.Add, failure = addition.buildAddition()
		actionCount++
	}
	if failure != nil {
		return failure
	}
	if actionCount != 1 {
		return service.NewError(service.CodeInvalidRequest, ": has %d of value, value_base64, add and delete:true, expected exactly one", actionCount)
	}
	d.writes = append(d.writes, write)
	return nil
}

// readOperation reads a condition or a write, and calls readField for each field but the key.
func (d *decoder) readOperation(fieldNames []string, key *[]byte, readField func(fieldIndex int) *service.Error) *service.Error {
	if d.operationCount++; d.operationCount > maxOperationCount {
		return service.NewError(service.CodeTooLarge, ": the limit is %d conditions plus writes", maxOperationCount)
	}
	fields, failure := d.readObject(fieldNames, func(fieldIndex int) (failure *service.Error) {
		if fieldIndex != fieldKey {
			return readField(fieldIndex)
		}
		*key, failure = d.readCheckedString(service.CheckKey)
		return failure
	})
	hasPrefix := fields.hasField(fieldPrefix) && fieldNames[fieldPrefix] == conditionFields[fieldPrefix]
	if failure == nil && !fields.hasField(fieldKey) && !hasPrefix {
		return service.NewError(service.CodeInvalidRequest, ".key: is required")
	}
	return failure
}

// decodeKeys returns the keys of a multi-get.
func (d *decoder) decodeKeys(body []byte) ([][]byte, *service.Error) {
	hasKeys := false
	failure := d.readDocument(body, multiGetFields, func(int) *service.Error {
		hasKeys = true
		return d.readArray(func() *service.Error {
			if len(d.keys) == service.MaxItemCount {
				return service.NewError(service.CodeTooLarge, ": the limit is %d keys", service.MaxItemCount)
			}
			key, failure := d.readCheckedString(service.CheckKey)
			if len(d.keys) == cap(d.keys) {
				// The smaller steps of append would allocate five times the result.
				d.keys = slices.Grow(d.keys, min(3*len(d.keys), service.MaxItemCount-len(d.keys)))
			}
			d.keys = append(d.keys, key)
			return failure
		})
	})
	if failure == nil && !hasKeys {
		failure = service.NewError(service.CodeInvalidRequest, "keys: is required")
	}
	return d.keys, failure
}

func (d *decoder) readCheckedString(checkText func([]byte) *service.Error) ([]byte, *service.Error) {
	text, failure := d.readString()
	if failure != nil {
		return nil, failure
	}
	return text, checkText(text)
}

func (d *decoder) readValue(fieldIndex int) (value []byte, failure *service.Error) {
	if fieldIndex == fieldValueBase64 {
		value, failure = d.readBase64()
	} else {
		value, failure = d.readString()
	}
	if failure != nil {
		return nil, failure
	}
	return value, service.CheckSize(value, maxValueBytes)
}

func (d *decoder) readTransactionID() (ledger.TransactionID, *service.Error) {
	text, failure := d.readString()
	if failure != nil {
		return ledger.TransactionID{}, failure
	}
	return parseTransactionID(text)
}

func (d *decoder) readRequestNumber() (uint64, *service.Error) {
	text, failure := d.readIntegerText()
	if failure != nil {
		return 0, failure
	}
	return parseRequestNumber(text)
}

func (d *decoder) readOrder() (transaction.Order, *service.Error) {
	text, failure := d.readIntegerText()
	if failure != nil {
		return transaction.Order{}, failure
	}
	after, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return transaction.Order{}, service.NewError(service.CodeInvalidRequest, ": is %.40q, expected 0 or an earlier request number", text)
	}
	return transaction.Order{IsOrdered: true, After: after}, nil
}
