package httpapi

import (
	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

const (
	// initialPageBytes is the size limit of the first attempt to read a page.
	initialPageBytes = 32 << 10
	pageGrowthFactor = 8
)

func (s *Server) handleGet(e *exchange) *apiError {
	key, failure := e.decodePathKey()
	if failure != nil {
		return failure
	}
	if e.query.boundID != nil && e.query.hasMinID {
		return newError(codeInvalidRequest, "query parameter as_of selects the version, and excludes consistency=session")
	}
	if failure := s.authorizeKey(e, access.Read, key); failure != nil {
		return failure
	}
	page, err := s.getItem(e, key)
	if err != nil {
		return s.convertError(err)
	}
	if len(page.Items) == 0 {
		return &apiError{code: codeNotFound, message: "the key does not exist", readAt: new(page.ReadAt)}
	}
	item := page.Items[0]
	e.output.RawStr("{")
	if failure := e.writeItem(item); failure != nil {
		return failure
	}
	e.output.writeReadAt(page.ReadAt)

	// The header copies the ETag, so the end of the output serves as scratch space.
	bodyBytes := len(e.output.Buf)
	e.output.writeID(item.ID)
	e.Response.Header.SetBytesV(fasthttp.HeaderETag, e.output.Buf[bodyBytes:])
	e.output.Buf = e.output.Buf[:bodyBytes]
	return nil
}

func (s *Server) getItem(e *exchange, key []byte) (transaction.Page, error) {
	if e.query.boundID != nil {
		return s.getItemAsOf(key, *e.query.boundID, e.getDeadline())
	}
	e.decoder.keys = append(e.decoder.keys, key)
	return s.backend.GetItems(e.decoder.keys, maxPageBytes, e.query.consistency, e.getDeadline())
}

func (s *Server) handleMultiGet(e *exchange) *apiError {
	if failure := e.readBody(); failure != nil {
		return failure
	}
	keys, failure := e.decoder.decodeKeys(e.body)
	if failure != nil {
		return failure
	}
	if failure := s.authorizeKey(e, access.Read, keys...); failure != nil {
		return failure
	}
	deadline := e.getDeadline()
	page, failure := s.readPage(e, len(keys)+1, func(maxBytes int, consistency Consistency) (transaction.Page, error) {
		return s.backend.GetItems(keys, maxBytes, consistency, deadline)
	})
	if failure != nil {
		return failure
	}
	if page.HasMore {
		return newError(codeTooLarge, "keys: the items exceed the limit of %d bytes; request fewer keys", maxPageBytes)
	}
	if failure := e.writeItems(page.Items); failure != nil {
		return failure
	}
	e.output.writeReadAt(page.ReadAt)
	return nil
}

func (s *Server) handleScan(e *exchange) *apiError {
	if failure := s.authorizeKey(e, access.Read, e.query.prefix); failure != nil {
		return failure
	}
	deadline := e.getDeadline()
	page, failure := s.readPage(e, e.query.limit, func(maxBytes int, consistency Consistency) (transaction.Page, error) {
		scan := transaction.ScanRange{Prefix: e.query.prefix, StartAfter: e.query.startAfter, Limit: e.query.limit, MaxBytes: maxBytes}
		return s.backend.ScanItems(scan, consistency, deadline)
	})
	if failure != nil {
		return failure
	}
	if failure := e.writeItems(page.Items); failure != nil {
		return failure
	}
	e.output.RawStr(`,"has_more":`)
	e.output.Bool(page.HasMore)
	e.output.writeReadAt(page.ReadAt)
	return nil
}

// readPage repeats read with a growing size limit until the page is complete,
// has itemLimit items or has reached maxPageBytes. Memory is thus reserved
// before the backend allocates it, without reserving the maximum for every read.
func (s *Server) readPage(e *exchange, itemLimit int, read func(maxBytes int, consistency Consistency) (transaction.Page, error)) (transaction.Page, *apiError) {
	maxBytes, consistency := initialPageBytes, e.query.consistency
	for {
		page, err := read(maxBytes, consistency)
		if err != nil {
			return page, s.convertError(err)
		}
		if !page.HasMore || len(page.Items) >= itemLimit || maxBytes == maxPageBytes {
			return page, nil
		}
		maxBytes = min(maxBytes*pageGrowthFactor, maxPageBytes)
		if failure := e.reserveMemory(maxBytes); failure != nil {
			return page, failure
		}
		// Every later committed version satisfies the requested consistency too,
		// so the next attempt needs no round trip to the leader.
		consistency = Consistency{Session: true, MinID: page.ReadAt}
	}
}

// writeItems starts a body with the field items.
func (e *exchange) writeItems(items []transaction.Item) *apiError {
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

// writeItem writes the fields of item and reserves their memory.
func (e *exchange) writeItem(item transaction.Item) *apiError {
	e.output.writeItemFields(item)
	if getChargedBytes(len(e.body)+len(e.output.Buf)) <= e.memory.chargedBytes {
		return nil
	}
	return e.reserveMemory(0)
}

func (s *Server) handleTransactionStatus(e *exchange) *apiError {
	id, failure := parseTransactionID(e.argument)
	if failure != nil {
		return failure.addPrefix("path")
	}
	status, err := s.backend.GetTransactionStatus(id, e.getDeadline())
	if err != nil {
		return s.convertError(err)
	}
	e.output.writeStatus(id, status)
	return nil
}
