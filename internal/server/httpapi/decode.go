package httpapi

import (
	"bytes"
	"slices"

	"github.com/go-faster/jx"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// The fields of a transaction.
const (
	fieldClientID = iota
	fieldRequestNumber
	fieldConditions
	fieldWrites
)

// The fields of a condition and of a write.
const (
	fieldKey = iota
	fieldValue
	fieldValueBase64
	fieldTransactionID
	fieldExists
	fieldDelete = fieldTransactionID
)

var (
	transactionFields = []string{fieldClientID: "client_id", fieldRequestNumber: "request_number", fieldConditions: "conditions", fieldWrites: "writes"}
	conditionFields   = []string{fieldKey: "key", fieldValue: "value", fieldValueBase64: "value_base64", fieldTransactionID: "transaction_id", fieldExists: "exists"}
	writeFields       = []string{fieldKey: "key", fieldValue: "value", fieldValueBase64: "value_base64", fieldDelete: "delete"}
	multiGetFields    = []string{"keys"}
)

// decoder decodes and validates request bodies. What it returns stays valid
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

func (d *decoder) decodeTransaction(body []byte) (transaction.Request, *apiError) {
	var request transaction.Request
	firstConditionIndex, firstWriteIndex := len(d.conditions), len(d.writes)
	d.operationCount = 0
	failure := d.readDocument(body, transactionFields, func(fieldIndex int) (failure *apiError) {
		switch fieldIndex {
		case fieldClientID:
			request.ClientID, failure = d.readCheckedString(checkClientID)
		case fieldRequestNumber:
			request.Number, failure = d.readRequestNumber()
		case fieldConditions:
			failure = d.readArray(d.readCondition)
		case fieldWrites:
			failure = d.readArray(d.readWrite)
		}
		return failure
	})
	if failure == nil {
		request.Conditions = slices.Clip(d.conditions[firstConditionIndex:])
		request.Writes = slices.Clip(d.writes[firstWriteIndex:])
		failure = d.checkTransaction(&request)
	}
	return request, failure
}

func (d *decoder) checkTransaction(request *transaction.Request) *apiError {
	if (len(request.ClientID) == 0) != (request.Number == 0) {
		return newError(codeInvalidRequest, "client_id and request_number must be given together")
	}
	if len(request.Writes) == 0 {
		return newError(codeInvalidRequest, "writes: a transaction needs at least one write")
	}
	sizeBytes := 0
	for _, condition := range request.Conditions {
		sizeBytes += len(condition.Key) + len(condition.Value)
	}
	d.keys = d.keys[:0]
	for _, write := range request.Writes {
		sizeBytes += len(write.Key) + len(write.Value)
		d.keys = append(d.keys, write.Key)
	}
	if sizeBytes > maxTransactionBytes {
		return newError(codeTooLarge, "the keys and values of the transaction have %d bytes, the limit is %d", sizeBytes, maxTransactionBytes)
	}
	slices.SortFunc(d.keys, bytes.Compare)
	for index := 1; index < len(d.keys); index++ {
		if bytes.Equal(d.keys[index-1], d.keys[index]) {
			return newError(codeInvalidRequest, "writes: key %.40q is written more than once", d.keys[index])
		}
	}
	return nil
}

func (d *decoder) readCondition() *apiError {
	var condition transaction.Condition
	predicateCount := 0
	failure := d.readOperation(conditionFields, &condition.Key, func(fieldIndex int) (failure *apiError) {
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
	if predicateCount != 1 {
		return newError(codeInvalidRequest, ": has %d of value, value_base64, transaction_id and exists, expected exactly one", predicateCount)
	}
	d.conditions = append(d.conditions, condition)
	return nil
}

func (d *decoder) readWrite() *apiError {
	var write transaction.Write
	actionCount := 0
	failure := d.readOperation(writeFields, &write.Key, func(fieldIndex int) (failure *apiError) {
		if fieldIndex != fieldDelete {
			write.Value, failure = d.readValue(fieldIndex)
			actionCount++
		} else if write.Delete, failure = d.readBool(); write.Delete {
			actionCount++
		}
		return failure
	})
	if failure != nil {
		return failure
	}
	if actionCount != 1 {
		return newError(codeInvalidRequest, ": has %d of value, value_base64 and delete:true, expected exactly one", actionCount)
	}
	d.writes = append(d.writes, write)
	return nil
}

// readOperation reads a condition or a write, and calls readField for each field but the key.
func (d *decoder) readOperation(fieldNames []string, key *[]byte, readField func(fieldIndex int) *apiError) *apiError {
	if d.operationCount++; d.operationCount > maxOperationCount {
		return newError(codeTooLarge, ": the limit is %d conditions plus writes", maxOperationCount)
	}
	fields, failure := d.readObject(fieldNames, func(fieldIndex int) (failure *apiError) {
		if fieldIndex != fieldKey {
			return readField(fieldIndex)
		}
		*key, failure = d.readCheckedString(checkKey)
		return failure
	})
	if failure == nil && !fields.hasField(fieldKey) {
		return newError(codeInvalidRequest, ".key: is required")
	}
	return failure
}

// decodeKeys returns the keys of a multi-get.
func (d *decoder) decodeKeys(body []byte) ([][]byte, *apiError) {
	hasKeys := false
	failure := d.readDocument(body, multiGetFields, func(int) *apiError {
		hasKeys = true
		return d.readArray(func() *apiError {
			if len(d.keys) == maxItemCount {
				return newError(codeTooLarge, ": the limit is %d keys", maxItemCount)
			}
			key, failure := d.readCheckedString(checkKey)
			d.keys = append(d.keys, key)
			return failure
		})
	})
	if failure == nil && !hasKeys {
		failure = newError(codeInvalidRequest, "keys: is required")
	}
	return d.keys, failure
}

func (d *decoder) readCheckedString(checkText func([]byte) *apiError) ([]byte, *apiError) {
	text, failure := d.readString()
	if failure != nil {
		return nil, failure
	}
	return text, checkText(text)
}

func (d *decoder) readValue(fieldIndex int) (value []byte, failure *apiError) {
	if fieldIndex == fieldValueBase64 {
		value, failure = d.readBase64()
	} else {
		value, failure = d.readString()
	}
	if failure != nil {
		return nil, failure
	}
	return value, checkSize(value, maxValueBytes)
}

func (d *decoder) readTransactionID() (ledger.TransactionID, *apiError) {
	text, failure := d.readString()
	if failure != nil {
		return ledger.TransactionID{}, failure
	}
	return parseTransactionID(text)
}

func (d *decoder) readRequestNumber() (uint64, *apiError) {
	literal, failure := d.readLiteral(jx.Number)
	if failure != nil {
		return 0, failure
	}
	return parseRequestNumber(literal)
}
