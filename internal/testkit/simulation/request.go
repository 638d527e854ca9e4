package simulation

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// RequestPart adds a condition or a write to a request.
type RequestPart func(*transaction.Request)

// NewRequest returns a request. An empty clientID and number 0 make it anonymous.
//
//	NewRequest("gate-17", 42, IfValue("container", "A"), Put("container", "B"))
func NewRequest(clientID string, number uint64, parts ...RequestPart) transaction.Request {
	request := transaction.Request{ClientID: []byte(clientID), Number: number}
	for _, addPart := range parts {
		addPart(&request)
	}
	return request
}

// Put writes value to key.
func Put(key, value string) RequestPart {
	return addWrite(transaction.Write{Key: []byte(key), Value: []byte(value)})
}

// Delete deletes key.
func Delete(key string) RequestPart {
	return addWrite(transaction.Write{Key: []byte(key), Delete: true})
}

// IfValue requires that key holds value.
func IfValue(key, value string) RequestPart {
	return addCondition(transaction.Condition{Kind: transaction.ValueEquals, Key: []byte(key), Value: []byte(value)})
}

// IfID requires that key holds the value that transaction id wrote.
func IfID(key string, id ledger.TransactionID) RequestPart {
	return addCondition(transaction.Condition{Kind: transaction.IDEquals, Key: []byte(key), ID: id})
}

// IfExists requires that key has a value.
func IfExists(key string) RequestPart {
	return addCondition(transaction.Condition{Kind: transaction.KeyExists, Key: []byte(key)})
}

// IfAbsent requires that key has no value.
func IfAbsent(key string) RequestPart {
	return addCondition(transaction.Condition{Kind: transaction.KeyAbsent, Key: []byte(key)})
}

// IfPrefixExists requires that some key begins with prefix.
func IfPrefixExists(prefix string) RequestPart {
	return addCondition(transaction.Condition{Kind: transaction.PrefixExists, Key: []byte(prefix)})
}

// IfPrefixAbsent requires that no key begins with prefix.
func IfPrefixAbsent(prefix string) RequestPart {
	return addCondition(transaction.Condition{Kind: transaction.PrefixAbsent, Key: []byte(prefix)})
}

func addWrite(write transaction.Write) RequestPart {
	return func(request *transaction.Request) { request.Writes = append(request.Writes, write) }
}

func addCondition(condition transaction.Condition) RequestPart {
	return func(request *transaction.Request) { request.Conditions = append(request.Conditions, condition) }
}
