package httpapi

import (
	"encoding/base64"

	"hubbard.example/ledgerkv/internal/base/bufferpool"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
)

func (s *Server) handleGet(e *exchange) *service.Error {
	key, failure := e.decodePathKey()
	if failure != nil {
		return failure
	}
	if failure := s.resolveTimes(e, key); failure != nil {
		return failure
	}
	item, readAt, failure := s.service.GetItem(e.call, key, e.query.consistency, e.query.boundID)
	if failure != nil {
		return failure
	}
	e.output.RawStr("{")
	if failure := e.writeItem(item); failure != nil {
		return failure
	}
	e.output.writeReadAt(readAt)
	e.entityTag = item.ID
	return nil
}

func (s *Server) handleMultiGet(e *exchange) *service.Error {
	var keys [][]byte
	if failure := e.decodeBody(func() (failure *service.Error) {
		keys, failure = e.decoder.decodeKeys(e.body)
		return failure
	}); failure != nil {
		return failure
	}
	if failure := s.resolveTimes(e, keys...); failure != nil {
		return failure
	}
	page, failure := s.service.GetItems(e.call, keys, e.query.consistency, e.query.boundID)
	if failure != nil {
		return failure
	}
	if failure := e.writeItems(page.Items); failure != nil {
		return failure
	}
	e.output.writeReadAt(page.ReadAt)
	return nil
}

// writeItems starts a body with the field items.
func (e *exchange) writeItems(items []transaction.Item) *service.Error {
	const itemSyntaxBytes = 80
	expectedBytes := itemSyntaxBytes
	for _, item := range items {
		expectedBytes += len(item.Key) + base64.StdEncoding.EncodedLen(len(item.Value)) + itemSyntaxBytes
	}
	if expectedBytes > cap(e.output.Buf) {
		e.pooledOutput = bufferpool.AcquireBuffer(expectedBytes)
		e.output.Buf = e.pooledOutput
	}
	e.output.RawStr(`{"items":[`)
	for index, item := range items {
		if index > 0 {
			e.output.RawStr(",")
		}
		e.output.RawStr("{")
		if failure := e.writeItem(item); failure != nil {
			return failure
		}
		e.output.RawStr("}")
	}
	e.output.RawStr("]")
	return nil
}

// writeItem reserves the memory of the fields of item, and then writes them.
func (e *exchange) writeItem(item transaction.Item) *service.Error {
	if failure := e.call.ReserveMemory(measureEncoding(item.Key) + measureEncoding(item.Value)); failure != nil {
		return failure
	}
	e.output.writeItemFields(item)
	return nil
}

func (s *Server) handleTransactionStatus(e *exchange) *service.Error {
	id, failure := parseTransactionID(e.argument)
	if failure != nil {
		return failure.AddPrefix("path")
	}
	status, failure := s.service.GetTransactionStatus(e.call, id)
	if failure != nil {
		return failure
	}
	e.output.writeStatus(id, status)
	return nil
}
