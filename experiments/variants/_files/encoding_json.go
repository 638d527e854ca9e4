package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
)

// jsonOperation has the fields that a handoff uses.
type jsonOperation struct {
	Key   string `json:"key"`
	Value []byte `json:"value_base64"`
}

type jsonTransaction struct {
	ClientID      string          `json:"client_id"`
	RequestNumber uint64          `json:"request_number"`
	Conditions    []jsonOperation `json:"conditions"`
	Writes        []jsonOperation `json:"writes"`
}

// unmarshalTransaction decodes a transaction of value conditions and puts with
// encoding/json. It leaves any other body, and so every error message, to
// decodeTransaction. Unlike that, it accepts duplicate and mixed-case fields.
func (d *decoder) unmarshalTransaction(body []byte) (transaction.Request, *service.Error) {
	var decoded jsonTransaction
	standardDecoder := json.NewDecoder(bytes.NewReader(body))
	standardDecoder.DisallowUnknownFields()
	if standardDecoder.Decode(&decoded) != nil || standardDecoder.InputOffset() != int64(len(bytes.TrimRight(body, " \t\r\n"))) {
		return d.decodeTransaction(body)
	}
	request := transaction.Request{ClientID: []byte(decoded.ClientID), Number: decoded.RequestNumber}
	isValid := service.CheckClientID(request.ClientID) == nil && len(decoded.Conditions)+len(decoded.Writes) <= maxOperationCount
	convertKey := func(operation jsonOperation) []byte {
		key := []byte(operation.Key)
		isValid = isValid && operation.Value != nil && cmp.Or(service.CheckKey(key), service.CheckSize(operation.Value, maxValueBytes)) == nil
		return key
	}
	for _, condition := range decoded.Conditions {
		request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.ValueEquals, Key: convertKey(condition), Value: condition.Value})
	}
	for _, write := range decoded.Writes {
		request.Writes = append(request.Writes, transaction.Write{Key: convertKey(write), Value: write.Value})
	}
	if !isValid {
		return d.decodeTransaction(body)
	}
	return request, nil
}
