package httpapi

import (
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
)

func (s *Server) handleScan(e *exchange) *service.Error {
	q := &e.query
	if q.isKeysOnly && q.isCountOnly {
		return service.NewError(service.CodeInvalidRequest, "query parameters keys_only and count_only exclude each other").SetPart(service.PartQuery)
	}
	if failure := s.resolveTimes(e, q.prefix); failure != nil {
		return failure
	}
	scan := transaction.ScanRange{Prefix: q.prefix, StartAfter: q.startAfter, EndBefore: q.endBefore, IsReverse: q.isReverse, Limit: q.limit}
	if q.isCountOnly && !q.hasLimit {
		scan.Limit = service.MaxItemCount
	}
	page, failure := s.service.ScanItems(e.call, scan, q.consistency, q.boundID)
	switch {
	case failure != nil:
	case q.isCountOnly:
		e.output.RawStr(`{"items":[],"count":`)
		e.output.Int(len(page.Items))
	case q.isKeysOnly:
		failure = e.writeKeys(page.Items)
	default:
		failure = e.writeItems(page.Items)
	}
	if failure != nil {
		return failure
	}
	e.output.RawStr(`,"has_more":`)
	e.output.Bool(page.HasMore)
	if page.HasMore && (q.boundID != nil || q.isCountOnly) {
		if q.boundID == nil {
			page.NextStartAfter = page.Items[len(page.Items)-1].Key
		}
		e.output.RawStr(`,"next_start_after":`)
		e.output.ByteStr(page.NextStartAfter)
	}
	e.output.writeReadAt(page.ReadAt)
	return nil
}

// writeKeys is writeItems without the values.
func (e *exchange) writeKeys(items []transaction.Item) *service.Error {
	e.output.RawStr(`{"items":[`)
	for index, item := range items {
		if failure := e.call.ReserveMemory(measureEncoding(item.Key)); failure != nil {
			return failure
		}
		if index > 0 {
			e.output.RawStr(",")
		}
		e.output.RawStr(`{"key":`)
		e.output.ByteStr(item.Key)
		e.output.RawStr(`,"transaction_id":`)
		e.output.writeID(item.ID)
		e.output.RawStr("}")
	}
	e.output.RawStr("]")
	return nil
}
