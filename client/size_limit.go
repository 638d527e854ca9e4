package client

import "hubbard.example/ledgerkv/internal/model/transaction"

// checkContentSize refuses keys and values of sizeBytes that are far beyond the
// cluster's limits, before encoding multiplies their memory. Nodes judge all
// others, so a stream reports every decoded transaction through its callback.
func checkContentSize(sizeBytes int) *Error {
	if sizeBytes <= maxTransactionJSONBytes {
		return nil
	}
	return newError(ErrTooLarge, "the keys and values have at least %d bytes; the limits are %d for a key, %d for a value and %d for a transaction",
		sizeBytes, transaction.MaxKeyBytes, transaction.MaxValueBytes, transaction.MaxContentBytes)
}

func (t *Transaction) countContentBytes() (sizeBytes int) {
	for index := range t.Conditions {
		sizeBytes += len(t.Conditions[index].key) + len(t.Conditions[index].value)
	}
	for index := range t.Writes {
		sizeBytes += len(t.Writes[index].Key) + len(t.Writes[index].Value)
	}
	return sizeBytes
}
